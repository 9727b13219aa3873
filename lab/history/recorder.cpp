#include "lab/history/recorder.hpp"

#include "base/error.hpp"

namespace seawall::lab::history {

Recorder::Recorder(const Path& directory, std::string_view name) {
  const Path path = directory / "history" / fmt::format("{}.jsonl", name);
  std::filesystem::create_directories(path.parent_path());
  file_.open(path);
  if (!file_) throw Error("cannot write {}", path.string());
  file_ << fmt::format("{{\"format\":{}}}\n", kFormatVersion) << std::flush;
  writer_ = std::thread([this] { write_until_sealed(); });
}

Recorder::~Recorder() {
  seal();
}

void Recorder::add(Record record) {
  const std::scoped_lock lock(mutex_);
  if (!sealed_) queued_.push_back(std::move(record));
}

void Recorder::seal() {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(sealed_, true)) return;
  }
  sealing_.notify_one();
  writer_.join();
}

void Recorder::write_until_sealed() {
  size_t written = 0;
  for (bool last = false; !last;) {
    std::vector<Record> batch;
    {
      std::unique_lock lock(mutex_);
      last = sealing_.wait_for(lock, 200ms, [this] { return sealed_; });
      batch.swap(queued_);
    }
    for (const Record& record : batch) file_ << to_line(record) << '\n';
    written += batch.size();
    file_.flush();
  }
  file_ << fmt::format("{{\"sealed\":{}}}\n", written);
  file_.close();
}

}  // namespace seawall::lab::history
