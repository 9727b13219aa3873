#include "proxy/hiding/base64_frames.hpp"

#include <absl/strings/escaping.h>

#include <utility>

#include "base/bytes.hpp"

namespace seawall::proxy {

std::uint64_t message_length(std::string_view header) {
  std::uint64_t length = 0;
  for (const std::uint8_t byte : as_bytes(header).subspan(1)) length = length << 8 | byte;
  return length;
}

// Group by group, since a server may pad wherever it flushes.
bool Base64Frames::follow(std::string_view part) {
  constexpr size_t kGroupLetters = 4;
  for (std::string bytes; is_base64_ && !part.empty(); part.remove_prefix(1)) {
    group_ += part.front();
    if (group_.size() < kGroupLetters) continue;
    is_base64_ = absl::Base64Unescape(std::exchange(group_, {}), &bytes);
    take(bytes);
  }
  return is_base64_ && group_.empty() && header_.empty() && unread_ == 0;
}

void Base64Frames::take(std::string_view bytes) {
  for (const char byte : bytes) {
    if (unread_ > 0) {
      --unread_;
    } else {
      header_ += byte;
      if (header_.size() == kMessageHeaderBytes) unread_ = message_length(std::exchange(header_, {}));
    }
  }
}

}  // namespace seawall::proxy
