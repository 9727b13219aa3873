#include "proxy/hiding/length_prefixes.hpp"

#include <absl/strings/ascii.h>

#include <optional>

#include "base/bytes.hpp"
#include "proxy/hiding/spelling.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kShortest = 7;  // as 1.2.3.4

struct Prefix {
  size_t length = 0;
  bool is_sure = false;  // text would hardly have these bytes by chance
  size_t size = 1;
};

/// Whether that byte can stand there in UTF-8.
bool is_text_at(std::string_view bytes, size_t at) {
  const ByteView all = as_bytes(bytes);
  if (all[at] < 0x80) return absl::ascii_isprint(all[at]) || absl::ascii_isspace(all[at]);
  if (all[at] < 0xc0) return at > 0 && all[at - 1] >= 0x80;
  return at + 1 == all.size() || all[at + 1] >> 6 == 2;
}

/// A length in one, two or four bytes, behind `marker` or one of the two that follow it.
std::optional<Prefix> read_marked(ByteView before, std::uint8_t marker) {
  for (const int kind : {2, 1, 0}) {
    const size_t size = size_t{1} << kind;
    if (before.size() <= size || before[before.size() - size - 1] != marker + kind) continue;
    if (kind > 0 && before[before.size() - size] >= (kind == 1 ? 0x80 : 1)) continue;
    size_t length = 0;
    for (const std::uint8_t byte : before.last(size)) length = length << 8 | byte;
    return Prefix{.length = length, .size = size + 1};
  }
  return std::nullopt;
}

std::optional<Prefix> read_varint(ByteView before, size_t size) {
  if (before.size() < size) return std::nullopt;
  size_t length = 0;
  for (size_t i = 1; i <= size; ++i) {
    const std::uint8_t byte = before[before.size() - i];
    if ((byte >= 0x80) != (i > 1)) return std::nullopt;
    length = length << 7 | (byte & 0x7fU);
  }
  return Prefix{.length = length, .size = size};
}

/// Each length that this format may have written at the end of `text`. The last sure string ended at `chain`.
void read_declared(std::string_view text, Format format, size_t chain, auto on_prefix) {
  const ByteView before = as_bytes(text);
  const std::uint8_t byte = before.back();
  const auto offer = [&](std::optional<Prefix> prefix) {
    if (!prefix) return;
    const size_t first = text.size() - prefix->size;
    prefix->is_sure = first == chain;
    for (size_t at = first - std::min<size_t>(first, 1); at < text.size(); ++at)
      prefix->is_sure |= !is_text_at(text, at);
    on_prefix(*prefix);
  };
  if (format == Format::message_pack) {
    if (const auto prefix = read_marked(before, 0xd9)) on_prefix({prefix->length, true, prefix->size});
    if (byte >> 5 == 5) offer(Prefix{byte & 0x1fU});
  } else if (format == Format::cbor) {
    offer(read_marked(before, 0x78));
    if (byte >= 0x60 && byte < 0x78) offer(Prefix{byte & 0x1fU});
  } else {
    for (size_t size = 1; size <= 3; ++size) {
      const std::optional<Prefix> number = read_varint(before, size);
      if (!number) break;
      const size_t first = text.size() - size;
      if (format == Format::avro) {
        if (number->length % 2 == 0 &&
            (byte < ' ' || first == chain || last_bytes(text, 2).find('.') == std::string_view::npos))
          offer(Prefix{.length = number->length / 2, .size = size});
      } else if (first == chain && chain > 0) {  // in a list or a map
        offer(number);
      } else if (first > 0 && (before[first - 1] & 0x0f) == 8) {  // the type of a string
        offer(Prefix{.length = number->length, .size = size + 1});
      }
    }
  }
}

/// A length as any format might write it.
Prefix read_prefix(std::string_view text, Format format) {
  const std::uint8_t byte = text.back();
  const std::uint8_t before = text.size() > 1 ? text[text.size() - 2] : '\n';
  if (format == Format::avro) return {};
  if (before == 0) return {byte, byte < ' '};
  if (text.substr(0, text.size() - 1).ends_with("!\xfe")) return {byte, true};  // a comment in a GIF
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

Evidence evidence_for(const std::vector<Edge>& edges, Span span) {
  Evidence best = Evidence::none;
  for (auto edge = std::ranges::lower_bound(edges, span.end, {}, &Edge::offset);
       edge != edges.end() && edge->offset <= span.end + kLongestGuess; ++edge) {
    if (edge->offset - edge->length <= span.begin)
      best = std::max(best, edge->is_sure ? Evidence::sure : Evidence::doubtful);
  }
  return best;
}

void find_prefixed_strings(std::string_view bytes, std::uint64_t offset, Format format,
                           std::vector<Edge>& edges) {
  size_t chain = offset == 0 ? 0 : SIZE_MAX;
  size_t text_end = 0;
  for (size_t start = 1, next = 0; start < bytes.size(); start = std::max(start + 1, next)) {
    const std::string_view before = bytes.substr(0, start);
    // In Avro every even digit could be a length. One of an address's groups is not.
    const size_t digits = final_run_length(last_bytes(before, 3), absl::ascii_isdigit);
    if (digits > 0 && start - 1 != chain && bytes.substr(0, start - digits).ends_with('.')) continue;
    if (declares_lengths(format)) {
      for (text_end = std::max(text_end, start); text_end < bytes.size() && is_text_at(bytes, text_end);)
        ++text_end;
      if (text_end == start) continue;
      read_declared(before, format, chain, [&](const Prefix& prefix) {
        const size_t end = start + prefix.length;
        const bool is_long = prefix.length > kLongestGuess;
        if (std::min(start + std::min(prefix.length, kShortest), bytes.size()) > text_end) return;
        if (prefix.length >= kShortest && absl::ascii_isalnum(bytes[start]))
          edges.push_back({offset + start});
        if (std::min(end, bytes.size()) > text_end || (end > bytes.size() && !(is_long && prefix.is_sure)))
          return;
        if (prefix.is_sure) chain = end;
        if (prefix.length >= kShortest) edges.push_back({offset + end, prefix.is_sure, prefix.length});
        if (prefix.is_sure && prefix.size > 1 && end <= bytes.size())
          next = end;  // its letters are no lengths
      });
    }
    if (!absl::ascii_isalnum(bytes[start])) continue;
    const Prefix prefix = read_prefix(before, format);
    if (prefix.length < kShortest || prefix.length > kLongestGuess) continue;
    const std::string_view string = bytes.substr(start, prefix.length);
    if (!std::ranges::all_of(string.substr(0, kShortest), absl::ascii_isprint)) continue;
    const bool follows_null = start > 1 && bytes[start - 2] == 0;
    if (follows_null && !prefix.is_sure && is_string_of_c(bytes.substr(start), prefix.length)) continue;
    edges.push_back({offset + start});
    if (string.size() == prefix.length && std::ranges::all_of(string, absl::ascii_isprint))
      edges.push_back({offset + start + prefix.length, prefix.is_sure, prefix.length});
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

bool is_first_digit(std::string_view before, std::string_view from, bool is_all, Format format) {
  if (before.empty() || !absl::ascii_isdigit(before.back()) || ends_in_escape(before)) return false;
  const size_t length = as_bytes(before).back() / (format == Format::avro ? 2 : 1);
  return (is_all && from.size() < length) || from.substr(0, length).find('\0') != std::string_view::npos;
}

bool ends_short_string(std::string_view bytes) {
  const size_t length = final_run_length(last_bytes(bytes, ' '), absl::ascii_isprint);
  return length >= kShortest && length < bytes.size() && as_bytes(bytes)[bytes.size() - length - 1] == length;
}

}  // namespace seawall::proxy
