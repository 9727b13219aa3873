#include "proxy/hiding/length_prefixes.hpp"

#include <absl/strings/ascii.h>

#include "base/bytes.hpp"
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
  if (before == 0) return {byte, byte < ' '};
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

/// A letter behind a null byte may as well begin a string of C, which seldom ends where that length says.
bool is_string_of_c(std::string_view text, size_t length) {
  constexpr char kFirstTagOfJava = 'p';
  const size_t size = run_length(text.substr(0, length + 1), absl::ascii_isprint);
  return size > length ? text[length] < kFirstTagOfJava
                       : size < length && text.substr(size).starts_with('\0');
}

}  // namespace

void find_prefixed_strings(std::string_view bytes, std::uint64_t offset, Format format,
                           std::vector<Edge>& edges) {
  for (size_t start = 1; start < bytes.size(); ++start) {
    if (!absl::ascii_isalnum(bytes[start])) continue;
    // In Avro every even digit could be a length. One of an address's groups is not.
    const size_t digits = final_run_length(last_bytes(bytes.substr(0, start), 3), absl::ascii_isdigit);
    if (digits > 0 && bytes.substr(0, start - digits).ends_with('.')) continue;
    const Prefix prefix = read_prefix(start > 1 ? bytes[start - 2] : '\n', bytes[start - 1], format);
    if (prefix.length < kShortest || prefix.length > kLongest) continue;
    const std::string_view string = bytes.substr(start, prefix.length);
    if (!std::ranges::all_of(string.substr(0, kShortest), absl::ascii_isprint)) continue;
    const bool follows_null = start > 1 && bytes[start - 2] == 0;
    if (follows_null && !prefix.is_sure && is_string_of_c(bytes.substr(start), prefix.length)) continue;
    edges.push_back({offset + start});
    if (string.size() == prefix.length && std::ranges::all_of(string, absl::ascii_isprint))
      edges.push_back({offset + start + prefix.length, prefix.is_sure});
  }
}

// Avro writes twice the length. The lengths of the other two are bytes that text has too.
std::vector<std::string_view> undeclared_strings(std::string_view bytes) {
  constexpr size_t kLongestQuad = 15;
  constexpr int kMessagePackString = 5;
  constexpr int kCborString = 3;
  const auto in_quad = [](char c) { return absl::ascii_isdigit(c) || c == '.'; };
  std::vector<std::string_view> strings;
  for (size_t start = 1; start < bytes.size(); ++start) {
    const size_t prefix = as_bytes(bytes)[start - 1];
    const bool is_avro = prefix < ' ' && prefix % 2 == 0;
    const size_t length = is_avro ? prefix / 2 : prefix & 0x1f;
    if (start + length >= bytes.size() || !absl::ascii_isdigit(bytes[start + length])) continue;
    if (length < kShortest || length > kLongestQuad) continue;
    if (!is_avro && prefix >> 5 != kMessagePackString && prefix >> 5 != kCborString) continue;
    const std::string_view string = bytes.substr(start, length);
    if (is_avro ? std::ranges::all_of(string, absl::ascii_isprint) : std::ranges::all_of(string, in_quad))
      strings.push_back(string);
  }
  return strings;
}

bool is_first_digit(std::string_view before, std::string_view from, bool is_all) {
  if (before.empty() || !absl::ascii_isdigit(before.back()) || ends_in_escape(before)) return false;
  const size_t length = as_bytes(before).back();
  return (is_all && from.size() < length) || from.substr(0, length).find('\0') != std::string_view::npos;
}

bool ends_short_string(std::string_view bytes) {
  const size_t length = final_run_length(last_bytes(bytes, ' '), absl::ascii_isprint);
  return length >= kShortest && length < bytes.size() && as_bytes(bytes)[bytes.size() - length - 1] == length;
}

}  // namespace seawall::proxy
