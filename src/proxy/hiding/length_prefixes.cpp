#include "proxy/hiding/length_prefixes.hpp"

#include <absl/strings/ascii.h>

#include "proxy/hiding/spelling.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kShortest = 7;  // as 1.2.3.4
constexpr size_t kLongest = 100;

struct Prefix {
  size_t length = 0;
  bool is_sure = false;  // text would hardly have these bytes by chance
};

Prefix read_prefix(std::uint8_t before, std::uint8_t byte, Format format) {
  if (before == 0) return {byte, byte < ' '};  // a letter may as well begin a string of C
  if (format == Format::message_pack && before == 0xd9) return {byte, true};
  if (format == Format::message_pack && byte >> 5 == 5) return {byte & 0x1fU, before < 0x80};  // unless UTF-8
  if (format == Format::cbor && before == 0x78) return {byte};
  if (format == Format::cbor && byte >= 0x60 && byte < 0x78) return {byte & 0x1fU};
  if (format == Format::avro && byte % 2 == 0 && (byte < ' ' || (byte != '.' && before != '.')))
    return {byte / 2U};
  const auto is_binary = [](char c) { return find_binary({&c, 1}) == 0; };
  return byte < ' ' && (is_binary(static_cast<char>(byte)) || is_binary(static_cast<char>(before)))
             ? Prefix{byte}
             : Prefix();
}

}  // namespace

void find_prefixed_strings(std::string_view bytes, std::uint64_t offset, Format format,
                           std::vector<Edge>& edges) {
  for (size_t start = 1; start < bytes.size(); ++start) {
    if (!absl::ascii_isalnum(bytes[start])) continue;
    const Prefix prefix = read_prefix(start > 1 ? bytes[start - 2] : '\n', bytes[start - 1], format);
    if (prefix.length < kShortest || prefix.length > kLongest) continue;
    const std::string_view string = bytes.substr(start, prefix.length);
    if (!std::ranges::all_of(string.substr(0, kShortest), absl::ascii_isprint)) continue;
    edges.push_back({offset + start});
    if (string.size() == prefix.length && std::ranges::all_of(string, absl::ascii_isprint))
      edges.push_back({offset + start + prefix.length, prefix.is_sure});
  }
}

}  // namespace seawall::proxy
