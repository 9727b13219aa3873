#include "proxy/request/access_log.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/unique_fd.hpp"
#include "ledger/storage/log_store.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kMostWaitingBytes = size_t{32} << 20;
/// Enough for any valid key or host, and to tell paths apart.
constexpr size_t kMostTextBytes = 261;

UniqueFd open_log(const Path& path) {
  return UniqueFd(check_errno(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640),
                              "open the access log " + path.string()));
}

/// Any client can make the log grow, and the ledger may share its disk. So it leaves as much free as it has
/// taken, beyond the room in which the ledger begins to delete responses.
bool has_room(const UniqueFd& file, size_t bytes) {
  struct stat status{};
  struct statvfs disk{};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) || fstatvfs(file.get(), &disk) != 0)
    return true;
  const std::uint64_t reserve = 2 * ledger::storage::LogStore::reserve_bytes(disk.f_blocks * disk.f_frsize);
  return disk.f_bavail * disk.f_frsize > reserve + status.st_size + bytes;
}

std::string to_ascii(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace

struct AccessLog::Writer {
  UniqueFd file;  // the thread's, like the next two
  bool is_full = false;
  bool is_within_line = false;
  std::atomic<size_t> waiting_bytes = 0;
  std::atomic<std::uint64_t> lost_lines = 0;
  boost::asio::thread_pool thread{1};

  /// Returns how many bytes the file took.
  size_t append(std::string_view lines) {
    // Half a line must not spoil the next.
    if (is_within_line) is_within_line = write(file.get(), "\n", 1) != 1;
    const size_t written = std::max<ssize_t>(write(file.get(), lines.data(), lines.size()), 0);
    if (written > 0) is_within_line = lines[written - 1] != '\n';
    return written;
  }
};

AccessLog::AccessLog() = default;

AccessLog::~AccessLog() {
  flush();
  if (writer_) writer_->thread.join();
}

void AccessLog::check(const Path& path) {
  if (::access(path.c_str(), W_OK) != 0 || std::filesystem::is_directory(path)) open_log(path);
}

std::string AccessLog::spell(std::string_view field, std::string_view text) {
  return to_ascii(field) + ":" + to_ascii(text);
}

void AccessLog::open(const Path& path) {
  flush();
  is_on_ = !path.empty();
  if (is_on_ && !writer_) writer_ = std::make_unique<Writer>();
  if (!writer_) return;
  boost::asio::post(writer_->thread, [&file = writer_->file, path] {
    file.reset();
    try {
      if (!path.empty()) file = open_log(path);
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
  });
}

void AccessLog::add(const Entry& entry) {
  const auto now = std::chrono::system_clock::now();
  const auto millisecond = now.time_since_epoch() / 1ms % 1000;
  nlohmann::ordered_json line = {
      {"time",
       fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)), millisecond)},
      {"service", entry.service},
      {"client", entry.client.to_string()},
      {"method", entry.method.substr(0, kMostTextBytes)},
      {"path", entry.target.substr(0, std::min(entry.target.find_first_of("?;#"), kMostTextBytes))},
      {"status", entry.status},
      {"outcome", entry.outcome},
      {"sent_bytes", entry.sent_bytes},
      {"took_us", entry.took / 1us}};
  const std::string application = entry.application ? entry.application->to_string() : "";
  for (const auto& [name, text] : {std::pair<const char*, std::string_view>("id", entry.id),
                                   {"host", entry.host},
                                   {"key", entry.key},
                                   {"account", entry.account},
                                   {"key_account", entry.key_account},
                                   {"traceparent", entry.traceparent},
                                   {"site", entry.site},
                                   {"application", application}}) {
    if (!text.empty()) line[name] = text.substr(0, kMostTextBytes);
  }
  for (const auto& [name, time] : {std::pair("read_us", entry.read),
                                   {"decided_us", entry.decided},
                                   {"sent_us", entry.sent},
                                   {"responded_us", entry.responded}}) {
    if (time) line[name] = *time / 1us;
  }
  lines_ += to_ascii(line);
  lines_ += '\n';
  if (lines_.size() > 65536) flush();
}

std::uint64_t AccessLog::take_lost_lines() {
  return writer_ ? writer_->lost_lines.exchange(0) : 0;
}

void AccessLog::flush() {
  if (lines_.empty()) return;
  std::string lines = std::exchange(lines_, {});
  if (writer_->waiting_bytes > kMostWaitingBytes) {
    writer_->lost_lines += std::ranges::count(lines, '\n');
    if (!std::exchange(is_losing_, true))
      spdlog::warn("the access log is losing lines: its file takes them too slowly");
    return;
  }
  is_losing_ &= writer_->waiting_bytes > 0;
  writer_->waiting_bytes += lines.size();
  boost::asio::post(writer_->thread, [&writer = *writer_, lines = std::move(lines)] {
    const size_t written = has_room(writer.file, lines.size()) ? writer.append(lines) : 0;
    writer.lost_lines += std::ranges::count(std::string_view(lines).substr(written), '\n');
    const bool was_full = std::exchange(writer.is_full, written < lines.size());
    if (writer.is_full && !was_full)
      spdlog::warn("the access log is losing lines: its disk is short of room, so rotate or shorten it");
    writer.waiting_bytes -= lines.size();
  });
}

}  // namespace seawall::proxy
