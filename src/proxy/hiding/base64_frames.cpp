#include "proxy/hiding/base64_frames.hpp"

#include "base/bytes.hpp"
#include "proxy/coding/base64_letters.hpp"

namespace seawall::proxy {

using namespace base64;

std::uint64_t message_length(std::string_view header) {
  std::uint64_t length = 0;
  for (const std::uint8_t byte : as_bytes(header).subspan(1)) length = length << 8 | byte;
  return length;
}

// The flags of a message, of a compressed one, and of the trailers.
bool Base64Frames::begins_frame(std::string_view letters) {
  return letters.starts_with("AA") || letters.starts_with("AQ") || letters.starts_with("gA") ||
         letters.starts_with("gQ");
}

// A server may pad wherever it flushes.
bool Base64Frames::decode(std::string& part) {
  letters_ += part;
  std::string bytes;
  for (const char letter : part) {
    if (letter == '=') place_ = 0;
    if (letter == '=' || absl::ascii_isspace(letter)) continue;
    if (value_of(letter) == kNoLetter) return false;
    bits_ = bits_ << 6 | value_of(letter);
    if (place_ > 0) bytes += static_cast<char>(bits_ >> (6 - 2 * place_));
    place_ = (place_ + 1) % kGroup;
  }
  part = std::move(bytes);
  return true;
}

// Group by group. Only a letter whose value changes is written anew.
void Base64Frames::encode(std::string& part, bool is_last) {
  masked_ += part;
  ByteView bytes = as_bytes(masked_);
  std::array<char*, kGroup> group{};
  size_t count = 0;
  size_t done = 0;
  const auto write_group = [&] {
    const size_t size = count * 6 / 8;
    if (size > bytes.size()) return false;
    std::uint32_t bits = 0;
    for (size_t i = 0; i < count; ++i) bits = bits << 6 | value_of(*group[i]);
    const size_t spare_bits = count * 6 % 8;
    std::uint32_t masked = 0;
    for (const std::uint8_t byte : bytes.first(size)) masked = masked << 8 | byte;
    masked = masked << spare_bits | (bits & ((1U << spare_bits) - 1));
    for (; count > 0; masked >>= 6) {
      char& letter = *group[--count];
      const size_t value = masked & 0x3f;
      if (value != value_of(letter))
        letter = value < kAlphanumerics.size() ? kAlphanumerics[value] : "+/"[value & 1];
    }
    bytes = bytes.subspan(size);
    return true;
  };
  for (size_t at = 0; at < letters_.size(); ++at) {
    if (value_of(letters_[at]) != kNoLetter) group[count++] = &letters_[at];
    if ((count == kGroup || letters_[at] == '=') && !write_group()) break;
    if (count == 0) done = at + 1;
  }
  if (is_last && write_group()) done = letters_.size();
  masked_.erase(0, masked_.size() - bytes.size());
  part.assign(letters_, 0, done);
  letters_.erase(0, done);
}

}  // namespace seawall::proxy
