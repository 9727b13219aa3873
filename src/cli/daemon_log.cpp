#include "cli/daemon_log.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "base/unique_fd.hpp"

namespace seawall::cli {
namespace {

class DroppingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // A pipe is opened anew, since other processes share the flags of the inherited descriptor.
  explicit DroppingSink(bool is_socket)
      : is_socket_(is_socket),
        own_pipe_(is_socket ? -1 : open("/proc/self/fd/2", O_WRONLY | O_NONBLOCK | O_CLOEXEC)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_ > 0 && offer({"", spdlog::level::warn,
                               fmt::format("{} lines were dropped while nothing read the log", dropped_)}))
      dropped_ = 0;
    if (dropped_ > 0 || !offer(message)) ++dropped_;
  }
  void flush_() override {}

  bool offer(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
      const ssize_t written = write_some(rest.substr(0, PIPE_BUF));
      if (written <= 0) return false;
      rest.remove_prefix(written);
    }
    return true;
  }

  [[nodiscard]] ssize_t write_some(std::string_view bytes) const {
    if (is_socket_) return send(STDERR_FILENO, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (own_pipe_) return write(own_pipe_.get(), bytes.data(), bytes.size());
    pollfd pipe{.fd = STDERR_FILENO, .events = POLLOUT};  // another user's
    return poll(&pipe, 1, 0) == 1 ? write(STDERR_FILENO, bytes.data(), bytes.size()) : 0;
  }

  bool is_socket_;
  UniqueFd own_pipe_;
  size_t dropped_ = 0;
};

}  // namespace

void log_without_waiting() {
  struct stat log{};
  if (fstat(STDERR_FILENO, &log) == 0 && (S_ISFIFO(log.st_mode) || S_ISSOCK(log.st_mode)))
    spdlog::set_default_logger(spdlog::create<DroppingSink>("daemon", S_ISSOCK(log.st_mode)));
}

}  // namespace seawall::cli
