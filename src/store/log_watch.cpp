#include "store/log_watch.hpp"

#include <sys/inotify.h>

#include "base/error.hpp"

namespace seawall::store {

LogWatch::LogWatch(Loop& loop, const Path& data_directory, std::function<void(LogPosition)> on_advance)
    : changes_(check_errno(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "watch etcd's log")),
      tail_(data_directory),
      on_advance_(std::move(on_advance)),
      thread_(loop, 1),
      watch_(loop, changes_.get(), [this] {
        std::array<char, 4096> events;
        while (::read(changes_.get(), events.data(), events.size()) > 0) has_changed_ = true;
        read();
      }) {
  check_errno(inotify_add_watch(changes_.get(), log_folder(data_directory).c_str(), IN_MODIFY),
              "watch etcd's log");
}

void LogWatch::read() {
  if (is_reading_ || !std::exchange(has_changed_, false)) return;
  is_reading_ = true;
  thread_.run([this] { return tail_.sync(); },
              [this](const Outcome<LogPosition>& end) {
                is_reading_ = false;
                if (end.value && std::exchange(told_, *end.value) != *end.value) on_advance_(told_);
                read();
              });
}

}  // namespace seawall::store
