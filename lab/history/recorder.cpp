#include "lab/history/recorder.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace seawall::lab::history {

Recorder::Recorder(const Path& directory, std::string_view name, Writing writing) : writing_(writing) {
  const Path path = directory / "history" / fmt::format("{}.jsonl", name);
  std::filesystem::create_directories(path.parent_path());
  const bool resumes = writing == Writing::resumable && std::filesystem::exists(path);
  if (resumes) written_ = std::ranges::count(read_file(path), '\n') - 1;
  file_.open(path, resumes ? std::ios::app : std::ios::out);
  if (!file_) throw Error("cannot write {}", path.string());
  if (!resumes) file_ << fmt::format("{{\"format\":{}}}\n", kFormatVersion) << std::flush;
  writer_ = std::thread([this] { write_until_sealed(); });
}

Recorder::~Recorder() {
  seal();
}

void Recorder::add(Record record) {
  const std::scoped_lock lock(mutex_);
  if (sealed_) return;
  if (writing_ == Writing::resumable) return write({&record, 1});
  queued_.push_back(std::move(record));
}

void Recorder::seal() {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(sealed_, true)) return;
  }
  sealing_.notify_one();
  writer_.join();
}

void Recorder::write(std::span<const Record> records) {
  for (const Record& record : records) file_ << to_line(record) << '\n';
  written_ += records.size();
  file_.flush();
}

void Recorder::write_until_sealed() {
  for (bool last = false; !last;) {
    std::vector<Record> batch;
    {
      std::unique_lock lock(mutex_);
      last = sealing_.wait_for(lock, 200ms, [this] { return sealed_; });
      batch.swap(queued_);
    }
    if (!batch.empty()) write(batch);
  }
  file_ << fmt::format("{{\"sealed\":{}}}\n", written_);
  file_.close();
}

}  // namespace seawall::lab::history
