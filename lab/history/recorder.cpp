#include "lab/history/recorder.hpp"

#include <fmt/format.h>
#include <pthread.h>

#include <utility>

namespace seawall::lab::history {

Recorder::Recorder(const Path& directory, std::string_view name, Writing writing)
    : writing_(writing),
      file_(directory / "history" / fmt::format("{}{}", name, kFileExtension), writing == Writing::resumable),
      writer_([this] { write_until_sealed(); }) {}

Recorder::~Recorder() {
  seal();
}

void Recorder::add(std::span<const Record> records) {
  const std::scoped_lock lock(mutex_);
  if (sealed_) return;
  for (const Record& record : records) queued_.add(record);
  if (writing_ == Writing::resumable) file_.write(std::exchange(queued_, {}));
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
  ::pthread_setname_np(::pthread_self(), "lab-recorder");
  Batch batch;
  for (bool last = false; !last;) {
    {
      std::unique_lock lock(mutex_);
      last = sealing_.wait_for(lock, 200ms, [this] { return sealed_; });
      std::swap(batch, queued_);
    }
    file_.write(batch);
    batch.clear();
  }
  file_.seal();
}

}  // namespace seawall::lab::history
