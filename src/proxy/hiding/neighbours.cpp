#include "proxy/hiding/neighbours.hpp"

#include <array>

#include "proxy/hiding/spelling.hpp"
#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

using Text = std::string_view;

bool is_number(Text word, size_t most_digits = Text::npos) {
  return !word.empty() && word.size() <= most_digits && std::ranges::all_of(word, absl::ascii_isdigit);
}

bool is_year(Text word) {
  return word.size() == 4 && is_number(word) && (word.starts_with("19") || word.starts_with("20"));
}

/// Whether its groups could be those of a date and a time.
bool is_clock_like(std::uint32_t value) {
  return std::ranges::all_of(std::array{0, 8, 16, 24}, [&](int shift) {
    const std::uint32_t group = value >> shift & 0xff;
    return group >= 10 && group < 60;
  });
}

bool is_file_ending(Text word) {
  static constexpr std::array<Text, 22> kEndings = {
      "bak", "csv", "dat", "docx", "gz",  "html", "jar", "jpg", "json", "jsonl", "log",
      "pdf", "png", "sql", "tar",  "tgz", "tsv",  "txt", "xls", "xlsx", "xml",   "zip"};
  return std::ranges::any_of(kEndings, [&](Text ending) { return same_ignoring_case(word, ending); });
}

/// As in ip-10-1-2-3 and hostIP-10-1-2-3, but not trip-10-1-2-3.
bool announces_host(Text word) {
  return same_ignoring_case(word, "ip") || word == "ec2" || word == "eip" || word == "vip" ||
         (word.size() > 2 && (word.ends_with("IP") || word.ends_with("Ip")) &&
          absl::ascii_islower(word.end()[-3]));
}

/// tcpdump and netstat write a port as a fifth group. Most small numbers there are not one.
bool is_short_port(Text number) {
  return number == "22" || number == "80" || (number.size() == 3 && number > "255");
}

/// Whether it ends in something as long as a session's id, which may end in "-7" by chance.
bool ends_in_token(Text text) {
  constexpr size_t kShortest = 20;
  const auto belongs = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  const Text end = last_bytes(text, kShortest);
  return final_run_length(end, belongs) == kShortest && std::ranges::any_of(end, absl::ascii_isupper);
}

}  // namespace

Reading read_neighbours(const Quad& quad) {
  Text before = quad.before;
  const Text previous = drop_word(before, quad.mark);
  const Text earlier = drop_word(before, quad.mark);
  Text after = quad.after;
  const Text next = take_word(after, quad.mark);
  const Text later = take_word(after, quad.mark);
  const Text label = take_word(after = quad.after, '.');
  const bool has_port = is_number(take_word(after = quad.after, ':'));
  const bool is_file = is_file_ending(label);
  const bool has_domain = !label.empty() && absl::ascii_isalpha(label[0]) && !is_file;
  const bool is_time = is_clock_like(quad.value);
  const bool is_url_host = quad.before.ends_with("//") || quad.before.ends_with("\\/\\/");

  if (quad.mark == '-') {
    if (announces_host(previous) || is_url_host) return Reading::address;
    if (is_year(previous) && (is_time || !has_domain)) return Reading::something_else;
    if (has_domain) return Reading::address;
    if (is_number(next, 3) || (is_number(previous) && is_number(earlier))) {
      // A host's name may have a port or a number at one end.
      const bool is_row =
          is_time || is_file || (is_number(previous) && (is_number(next) || is_year(earlier)));
      return is_row ? Reading::something_else : Reading::address_or_identifier;
    }
    if (is_time && (is_file || (is_number(previous) && previous.size() > 1))) return Reading::something_else;
    return is_file || has_port ? Reading::address : Reading::address_or_identifier;
  }
  // A longer row of groups is an amount, a version, a date or an OID.
  if (is_number(next, 3) && (!is_short_port(next) || is_number(later))) return Reading::something_else;
  const auto is_group = [](Text word) { return is_number(word.substr(word.starts_with('v') ? 1 : 0), 4); };
  if ((is_number(previous) && is_group(earlier)) || (is_year(previous) && is_time))
    return Reading::something_else;
  const bool is_host = has_domain || has_port;
  return is_group(previous) && !is_host && !ends_in_token(quad.before.substr(0, quad.before.size() - 1))
             ? Reading::something_else
             : Reading::address;
}

// A label such as "db:", a time or a line number may look like a group, but no address begins with it.
bool continues_ipv6(Text before, char mark) {
  constexpr int kMostGroups = 7;
  for (int i = 0; i < kMostGroups; ++i) {
    const Text group = drop_word(before, mark);
    if (group.size() > 4 || !std::ranges::all_of(group, absl::ascii_isxdigit)) return false;
    if (group.size() == 4 && (group[0] == '2' || starts_ignoring_case(group, "fc") ||
                              starts_ignoring_case(group, "fd") || starts_ignoring_case(group, "fe8")))
      return true;
  }
  return false;
}

}  // namespace seawall::proxy
