#include "proxy/hiding/message_pack_edges.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

namespace seawall::proxy {
namespace {

constexpr std::uint8_t kShortString = 0xa0;
constexpr std::uint8_t kNil = 0xc0;
constexpr std::uint8_t kUnused = 0xc1;
constexpr std::uint8_t kNegative = 0xe0;

/// How many bytes follow each first byte from kNil on. Negative if they are the length of a string.
constexpr std::array<int, 32> kFollowing = {0, 0, 0, 0, -1, -2, -4, -1, -2, -4, 4,  8,  1, 2, 4, 8,
                                            1, 2, 4, 8, 2,  3,  5,  9,  17, -1, -2, -4, 2, 4, 2, 4};

bool is_extension_with_length(std::uint8_t byte) {
  return byte >= 0xc7 && byte <= 0xc9;
}

}  // namespace

void MessagePackEdges::read(std::string_view bytes, std::vector<Edge>& edges) {
  if (at_ == 0 && !bytes.empty()) is_plausible_ = !absl::ascii_isascii(bytes[0]);
  const std::uint64_t start = at_;
  const std::uint64_t end = start + bytes.size();
  while (at_ < end && is_plausible_) {
    if (at_ < skip_to_) {
      at_ = std::min(skip_to_, end);
    } else if (const std::uint8_t byte = bytes[at_++ - start]; length_bytes_ == 0) {
      begin_item(byte, edges);
    } else {
      length_ = length_ << 8 | byte;
      if (--length_bytes_ == 0) begin_string(edges);
    }
    if (at_ == skip_to_ && std::exchange(is_in_string_, false)) edges.push_back({at_, true});
  }
  at_ = end;
}

// The items of an array or a map follow it like any others.
void MessagePackEdges::begin_item(std::uint8_t byte, std::vector<Edge>& edges) {
  is_plausible_ = byte != kUnused;
  if (byte < kShortString || byte >= kNegative) return;
  has_type_ = is_extension_with_length(byte);
  length_ = byte < kNil ? byte - kShortString : 0;
  if (byte < kNil) return begin_string(edges);
  const int following = kFollowing[byte - kNil];
  length_bytes_ = std::max(-following, 0);
  skip_to_ = at_ + std::max(following, 0);
}

void MessagePackEdges::begin_string(std::vector<Edge>& edges) {
  const std::uint64_t first = at_ + (has_type_ ? 1 : 0);
  skip_to_ = first + length_;
  is_in_string_ = length_ > 0;
  if (is_in_string_) edges.push_back({first, true});
}

}  // namespace seawall::proxy
