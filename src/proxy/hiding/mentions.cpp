#include "proxy/hiding/mentions.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>

#include <array>
#include <bit>
#include <charconv>
#include <optional>

#include "proxy/hiding/lanes.hpp"
#include "proxy/hiding/neighbours.hpp"
#include "proxy/hiding/spelling.hpp"
#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

using Text = std::string_view;
using Wanted = absl::FunctionRef<bool(const Mention&)>;

/// Each of these readers gets the text before a place and the text from there on.
std::optional<Mention> read_quad(Text before, Text from) {
  const bool may_be_padded = from[0] == '0';  // an amount pads every group but its first
  Text rest = from;
  std::uint32_t value = 0;
  char separator = 0;
  for (int i = 0; i < 4; ++i) {
    if (i > 0) {
      const char next = take_mark(rest);
      if (next == 0 || next == ':' || (i > 1 && next != separator)) return std::nullopt;
      separator = next;
    }
    const size_t digits = run_length(rest.substr(0, 4), absl::ascii_isdigit);
    if (digits == 0 || digits > 3 || (digits > 1 && rest[0] == '0' && !may_be_padded)) return std::nullopt;
    std::uint32_t octet = 0;
    for (const char digit : rest.substr(0, digits)) octet = octet * 10 + (digit - '0');
    if (octet > 255) return std::nullopt;
    value = value << 8 | octet;
    rest.remove_prefix(digits);
  }
  const Reading reading = read_neighbours({before, rest, value, separator});
  if (reading == Reading::something_else) return std::nullopt;
  if (starts_ignoring_case(rest, ".in-addr")) value = __builtin_bswap32(value);
  return Mention{before.size(), from.size() - rest.size(), IpAddress::from_v4(value),
                 separator == '-' ? "0-0-0-0" : "0.0.0.0", reading == Reading::address_or_identifier};
}

/// A URL's host may be one number, or be written in hex or octal.
std::optional<Mention> read_numeric_host(Text before, Text from) {
  const auto belongs = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-'; };
  const std::string host(from.substr(0, run_length(from.substr(0, 24), belongs)));
  in_addr address{};
  if (!before.ends_with("://") || inet_aton(host.c_str(), &address) == 0) return std::nullopt;
  return Mention{before.size(), host.size(), IpAddress::from_v4(ntohl(address.s_addr)),
                 host.size() < 7 ? "0" : "0.0.0.0"};
}

/// "ADDRESS.PORT.0000", with both numbers in the wrong byte order. `from` begins at the last dot.
std::optional<Mention> read_big_ip_cookie(Text before, Text from) {
  if (!from.starts_with(".0000")) return std::nullopt;
  const auto last_digits = [&] { return final_run_length(last_bytes(before, 11), absl::ascii_isdigit); };
  before.remove_suffix(last_digits());
  if (!before.ends_with('.')) return std::nullopt;
  before.remove_suffix(1);
  const size_t digits = last_digits();
  std::uint32_t value = 0;
  if (std::from_chars(before.end() - digits, before.end(), value).ec != std::errc()) return std::nullopt;
  return Mention{before.size() - digits, digits, IpAddress::from_v4(__builtin_bswap32(value)), "0"};
}

/// The two groups of hex that follow "::ffff:" where a URL parser has written an IPv4 address.
std::optional<Mention> read_mapped(Text before, Text from) {
  Text lead = before;
  if (!same_ignoring_case(drop_word(lead, ':'), "ffff")) return std::nullopt;
  const Text zero = drop_word(lead, ':');
  if (zero.find_first_not_of('0') != Text::npos || !drop_mark(lead, ':'))
    return std::nullopt;  // "::" or ":0:"
  std::uint16_t high = 0;
  std::uint16_t low = 0;
  const auto first = std::from_chars(from.begin(), from.end(), high, 16);
  Text rest(first.ptr, from.end());
  if (first.ec != std::errc() || take_mark(rest) != ':') return std::nullopt;
  const auto second = std::from_chars(rest.begin(), rest.end(), low, 16);
  if (second.ec != std::errc()) return std::nullopt;
  return Mention{before.size(), static_cast<size_t>(second.ptr - from.begin()),
                 IpAddress::from_v4(std::uint32_t{high} << 16 | low), "0:0"};
}

constexpr size_t kNibbles = 32;

std::optional<IpAddress> from_nibbles(Text nibbles) {
  if (nibbles.size() != kNibbles || !std::ranges::all_of(nibbles, absl::ascii_isxdigit)) return std::nullopt;
  constexpr Text kMapped = "00000000000000000000ffff";
  if (starts_ignoring_case(nibbles, kMapped)) nibbles.remove_prefix(kMapped.size());
  return IpAddress::from_bytes(as_bytes(absl::HexStringToBytes(std::string(nibbles))));
}

/// BIG-IP writes "vi" before an IPv6 address, or "rd5o" before any in a route domain.
std::optional<Mention> read_long_big_ip_cookie(Text before, Text from) {
  const auto address = from_nibbles(from.substr(0, kNibbles));
  static constexpr Text kMask = "00000000000000000000000000000000";
  return address ? std::optional(Mention{before.size(), kNibbles, *address, kMask}) : std::nullopt;
}

/// `from` begins at ".ip6.arpa".
std::optional<Mention> read_reverse_ipv6(Text before, Text /*from*/) {
  static constexpr Text kMask = "0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0";
  const Text name = last_bytes(before, kMask.size());
  std::string nibbles(name.rbegin(), name.rend());
  std::erase(nibbles, '.');
  const auto address = from_nibbles(nibbles);
  return address ? std::optional(Mention{before.size() - name.size(), name.size(), *address, kMask})
                 : std::nullopt;
}

/// `mark` is a colon, or the dash that stands for it in a host's name.
std::optional<Mention> read_ipv6(Text before, Text from, char mark, Wanted is_wanted) {
  constexpr size_t kLongest = 52;
  std::string plain;
  std::array<size_t, kLongest + 1> ends{};  // in `from`, of each start of `plain`
  for (Text rest = from; !rest.empty() && plain.size() < kLongest;
       ends[plain.size()] = from.size() - rest.size()) {
    if (absl::ascii_isxdigit(rest[0])) {
      plain += rest[0];
      rest.remove_prefix(1);
    } else if (const char next = take_mark(rest); next == mark || next == '.') {
      plain += next == mark ? ':' : '.';
    } else {
      break;
    }
  }
  const auto read = [&](Text word) -> std::optional<Mention> {
    if (word.find("::") == Text::npos && std::ranges::count(word, ':') < 6) return std::nullopt;
    const auto address = IpAddress::parse(word);
    if (!address || continues_ipv6(before, mark)) return std::nullopt;
    const Mention mention{before.size(), ends[word.size()], *address, mark == ':' ? "::" : "0--0"};
    return mention.length >= mention.mask.size() && is_wanted(mention) ? std::optional(mention)
                                                                       : std::nullopt;
  };
  const size_t dot = plain.find('.');
  if (dot != Text::npos) {  // the last two groups may be written as IPv4 is
    const Text word = Text(plain).substr(0, plain.find_first_not_of("0123456789.", dot));
    if (const auto mention = read(word.substr(0, word.find_last_not_of('.') + 1))) return mention;
  }
  // The last group may be a port. Behind it may be the colon that ends a phrase, or the start of a word.
  Text word = Text(plain).substr(0, dot);
  const Text behind = from.substr(ends[word.size()]);
  const bool ends_in_no_group = word.ends_with(':') || (!behind.empty() && absl::ascii_isalpha(behind[0])) ||
                                word.size() - word.rfind(':') > 5;
  for (int attempts = ends_in_no_group ? 3 : 2; attempts > 0;
       --attempts, word = word.substr(0, word.rfind(':'))) {
    if (const auto mention = read(word)) return mention;
  }
  return std::nullopt;
}

/// `anchor` is the last byte of what may be an address's first group, or stands just before or at its end.
std::optional<Mention> read_at(Text text, size_t anchor, bool with_ipv6, Wanted is_wanted) {
  const auto read = [&](auto reader, size_t start) {
    const std::optional<Mention> mention = reader(text.substr(0, start), text.substr(start));
    return mention && is_wanted(*mention) ? mention : std::nullopt;
  };
  if (text[anchor] == '/') return read(read_numeric_host, anchor + 2);
  Text behind = text.substr(anchor + 1);
  if (behind.starts_with('i') || behind.starts_with('o')) return read(read_long_big_ip_cookie, anchor + 2);
  if (with_ipv6 && starts_ignoring_case(behind, ".ip6")) return read(read_reverse_ipv6, anchor + 1);
  const char mark = take_mark(behind);
  if (mark == 0) return std::nullopt;
  if (mark == ':') {
    if (const auto mention = read(read_mapped, text.size() - behind.size())) return mention;
  }
  const auto read_group = [&](bool is_ipv6) -> std::optional<Mention> {
    const auto in_group = is_ipv6 ? absl::ascii_isxdigit : absl::ascii_isdigit;
    const size_t longest = is_ipv6 ? 4 : 3;
    const size_t size = final_run_length(last_bytes(text.substr(0, anchor + 1), longest + 1), in_group);
    for (size_t taken = 1; taken <= std::min(size, longest); ++taken) {
      const size_t start = anchor + 1 - taken;
      // An IPv6 group is full at four digits, so a word such as "node" may run into it.
      const Text before = text.substr(0, start);
      // Quoted-printable's escape counts only before digits that cannot all be one group.
      const bool is_quoted = size > longest && last_bytes(before, 3).starts_with('=');
      if (taken < size && taken < 4 && !is_quoted && !ends_in_escape(before)) continue;
      const auto mention =
          is_ipv6 ? read_ipv6(before, text.substr(start), mark, is_wanted) : read(read_quad, start);
      if (mention) return mention;
    }
    return std::nullopt;
  };
  if (with_ipv6 && mark != '.') {
    if (const auto mention = read_group(true)) return mention;
  }
  if (mark == ':' || !absl::ascii_isdigit(text[anchor])) return std::nullopt;
  if (const auto mention = read_group(false)) return mention;
  return read(read_big_ip_cookie, anchor + 1);
}

constexpr size_t kPlacesPerStep = Lanes::kCount - 9;  // the rest is what the last of them looks at

}  // namespace

/// Classifies 64 bytes at once, and rules out nearly every place: amounts, dates and times among the rest.
/// Returns a bit for each anchor. Clang 19 cannot link its clones if it is in the unnamed namespace.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] std::uint64_t find_anchors(Text text,
                                                                                       bool with_ipv6) {
  const Lanes lanes(text);
  const auto within = [&](std::uint8_t first, std::uint8_t last) { return lanes.within(first, last); };
  const auto is = [&](std::uint8_t byte) { return lanes.is(byte); };
  const std::uint64_t digit = within('0', '9');
  const std::uint64_t zero = is('0');
  const std::uint64_t separator = within('-', '.');
  const std::uint64_t escape = within('%', '&') | within('[', '\\');
  const std::uint64_t slash = is('/');
  const std::uint64_t colon = is(':');
  // A group has one to three digits, and a dotted address has two more separators after its first.
  const auto a_group_later = [](std::uint64_t bits) { return bits >> 2 | bits >> 3 | bits >> 4; };
  const std::uint64_t two_more = a_group_later((separator & a_group_later(separator | escape)) | escape) >> 1;
  const std::uint64_t ends_cookie = zero >> 2 & zero >> 5;
  const std::uint64_t route_domain = digit & is('o') >> 1;
  std::uint64_t found = digit & ((separator >> 1 & digit >> 2 & (two_more | ends_cookie)) | escape >> 1);
  found |= ((slash & slash >> 1) | route_domain) & digit >> 2;
  found |= (is('f') | is('F')) & (colon | escape) >> 1;
  if (with_ipv6) {
    const std::uint64_t hex = digit | within('a', 'f') | within('A', 'F');
    const std::uint64_t mark = colon | is('-');
    found |= hex & ((mark >> 1 & (hex | mark) >> 2) | escape >> 1 | (is('.') >> 1 & is('6') >> 4));
    found |= ((is('v') & is('i') >> 1) | route_domain) & hex >> 2 & hex >> 3;
  }
  return found & ((std::uint64_t{1} << kPlacesPerStep) - 1);
}

std::vector<Mention> find_mentions(std::string_view text, bool with_ipv6, Wanted is_wanted) {
  std::vector<Mention> mentions;
  size_t taken = 0;
  for (size_t at = 0; at < text.size(); at += kPlacesPerStep) {
    for (std::uint64_t bits = find_anchors(text.substr(at), with_ipv6); bits != 0; bits &= bits - 1) {
      const size_t anchor = at + std::countr_zero(bits);
      const auto mention = anchor < taken ? std::nullopt : read_at(text, anchor, with_ipv6, is_wanted);
      if (!mention || mention->offset < taken) continue;
      mentions.push_back(*mention);
      taken = mention->offset + mention->length;
    }
  }
  return mentions;
}

size_t undecided_tail(std::string_view text, bool with_ipv6) {
  const auto in_word = [](char c) {
    return absl::ascii_isalnum(c) || c == '\0' || Text(".-_:/\\%&#;[]").find(c) != Text::npos;
  };
  text = last_bytes(text, kMentionReach);
  const Text word = text.substr(text.size() - final_run_length(text, in_word));
  std::string letters(word);
  std::erase(letters, '\0');
  const auto begins = [&](Text scheme) {
    while (!scheme.empty() && !ends_ignoring_case(letters, scheme)) scheme.remove_suffix(1);
    return !scheme.empty();
  };
  const bool may_begin_url = begins("https") || begins("wss") || letters.find(':') != Text::npos;
  return may_begin_url || std::ranges::any_of(letters, with_ipv6 ? absl::ascii_isxdigit : absl::ascii_isdigit)
             ? word.size()
             : 0;
}

}  // namespace seawall::proxy
