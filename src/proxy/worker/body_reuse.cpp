#include "proxy/worker/body_reuse.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace seawall::proxy {
namespace {

/// Enough to replace one connection by the next, and too little to replace a server.
constexpr Duration kLongestGap = 10ms;
constexpr Duration kRenewAfter = 10s;
constexpr Duration kExpireAfter = 60s;
/// A trial takes requests from the cap, so a little traffic goes without it, and without reuse.
constexpr int kBodiesPerTrial = 20;

/// Python also splits a line at control characters, and at two bytes beyond ASCII.
bool may_be_blank(char byte) {
  return absl::ascii_isgraph(static_cast<unsigned char>(byte)) == 0;
}

}  // namespace

// A log's lines and JSON's strings go on behind the version, with a quotation mark or an escape.
bool may_pass_for_request(std::string_view body) {
  const std::string_view text(std::ranges::find_if_not(body, may_be_blank), body.end());
  if (text.size() > 3 && text.starts_with("GET") && may_be_blank(text[3])) return true;  // of HTTP/0.9
  constexpr std::string_view kProtocol = "HTTP/";
  for (size_t at = body.find(kProtocol); at != std::string_view::npos; at = body.find(kProtocol, at)) {
    at += kProtocol.size();
    while (at < body.size() && body[at] != '\n' && body[at] != '\r' && body[at] != '"' &&
           !absl::ascii_isalpha(static_cast<unsigned char>(body[at])))
      ++at;
    if (at == body.size() || body[at] == '\n' || body[at] == '\r') return true;
  }
  return false;
}

// A proxy passes the trial for the server behind it. Python's http.server skips no body, and stays open
// whatever the request said if its handler says keep-alive.
void BodyReuse::on_answer(const Head& answer) {
  const std::string* server = answer.find("Server");
  skips_none_ = server != nullptr && (server->starts_with("BaseHTTP/") || server->starts_with("SimpleHTTP/"));
  ignores_close_ = skips_none_ && (ignores_close_ || answer.has_item("Connection", "keep-alive"));
}

// A server that skipped the trial's body may expect no GET to have one.
BodyGuard BodyReuse::guard_for(std::string_view method, std::string_view start_of_body, bool is_long) const {
  if (skips_bodies() && method != "GET" && method != "HEAD") return BodyGuard::none;
  if (may_pass_for_request(start_of_body)) return ignores_close_ ? BodyGuard::refuse : BodyGuard::close;
  return is_long && skips_none_ ? BodyGuard::close : BodyGuard::none;
}

void BodyReuse::on_alive(Instant opened, Instant now) {
  if (opened > last_alive_ + kLongestGap) {
    run_began_ = opened;
    if (passed_at_) bodies_ = 0;  // a run that short would gain nothing from another pass
  }
  last_alive_ = now;
}

bool BodyReuse::count_body(Instant now) {
  if (is_allowed(now) && now < *passed_at_ + kRenewAfter) return false;
  bodies_ = (bodies_ + 1) % kBodiesPerTrial;
  return bodies_ == 0;
}

bool BodyReuse::wants_sign_of_life(Instant now) const {
  return now > last_alive_ + kLongestGap / 10;
}

bool BodyReuse::is_allowed(Instant now) const {
  return passed_at_ && *passed_at_ >= run_began_ && now < *passed_at_ + kExpireAfter;
}

}  // namespace seawall::proxy
