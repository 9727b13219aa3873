#include "proxy/worker/access_log.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace seawall::proxy {

void AccessLog::open(const Path& path) {
  flush();
  file_.reset();
  if (path.empty()) return;
  file_.reset(check_errno(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640),
                          "open the access log " + path.string()));
}

void AccessLog::add(const Entry& entry) {
  const auto now = std::chrono::system_clock::now();
  const auto millisecond = now.time_since_epoch() / 1ms % 1000;
  const nlohmann::ordered_json line = {
      {"time",
       fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)), millisecond)},
      {"service", entry.service},
      {"client", entry.client.to_string()},
      {"method", entry.method},
      {"path", entry.target.substr(0, entry.target.find_first_of("?;#"))},
      {"status", entry.status},
      {"outcome", entry.outcome},
      {"sent_bytes", entry.sent_bytes},
      {"took_us", entry.took / 1us}};
  lines_ += line.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  lines_ += '\n';
  if (lines_.size() > 65536) flush();
}

void AccessLog::flush() {
  if (lines_.empty()) return;
  std::ignore = write(file_.get(), lines_.data(), lines_.size());
  lines_.clear();
}

}  // namespace seawall::proxy
