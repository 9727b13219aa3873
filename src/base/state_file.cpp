#include "base/state_file.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace seawall {
namespace {

constexpr Duration kRestAfterFailure = 250ms;
constexpr Duration kPatience = 2s;

}  // namespace

StateFile::StateFile(Loop& loop, Path path, mode_t mode)
    : path_(std::move(path)),
      mode_(mode),
      retry_(loop, [this](Instant) { write_next(); }),
      disk_(std::in_place, loop, 1) {}

void StateFile::save(std::string content, std::function<void()> on_saved) {
  waiting_ = {std::move(content), std::move(on_saved)};
  if (!has_failed_) write_next();
}

void StateFile::finish() {
  disk_.reset();  // which drops a write that has not begun
  try {
    if (waiting_ || writing_) write_file(path_, waiting_ ? waiting_->content : writing_->content, mode_);
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

bool StateFile::is_stuck() const {
  return has_failed_ || (writing_since_ && Clock::now() - *writing_since_ > kPatience);
}

void StateFile::write_next() {
  if (writing_since_ || !waiting_) return;
  writing_since_ = Clock::now();
  const auto write = std::make_shared<Write>(*std::exchange(waiting_, std::nullopt));
  writing_ = write;
  disk_->run(
      [path = path_, mode = mode_, write] {
        write_file(path, write->content, mode);
        return true;
      },
      [this, write](const Outcome<bool>& outcome) {
        writing_.reset();
        writing_since_.reset();
        const bool had_failed = std::exchange(has_failed_, !outcome.value);
        if (outcome.value) {
          write->on_saved();
          return write_next();
        }
        if (!had_failed) spdlog::warn("{}; trying again until it works", outcome.error);
        if (!waiting_) waiting_ = *write;
        retry_.set(Clock::now() + kRestAfterFailure);
      });
}

}  // namespace seawall
