#include "rules/text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <limits>
#include <span>

#include "base/error.hpp"
#include "base/files.hpp"
#include "rules/request_match.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

using Names = std::span<const std::string_view>;
constexpr std::array<std::string_view, 4> kActions = {"allow", "drop", "limit", "count"};
constexpr std::array<std::string_view, 3> kFragments = {"any", "only", "never"};
constexpr std::array<std::string_view, 8> kFlags = {"fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr"};
constexpr std::array<std::pair<std::string_view, std::uint8_t>, 5> kProtocols = {
    {{"icmp", 1}, {"tcp", kTcp}, {"udp", kUdp}, {"gre", 47}, {"icmpv6", 58}}};
constexpr std::uint8_t kSyn = 0x02;

std::optional<size_t> find_word(Names names, std::string_view word) {
  const auto found = std::ranges::find_if(names, [&](auto name) { return is_word(word, name); });
  if (found == names.end()) return std::nullopt;
  return found - names.begin();
}

class Words {
 public:
  explicit Words(std::string_view line) : rest_(line) {}

  /// Empty at the end.
  std::string_view take() {
    const auto* start = std::ranges::find_if_not(rest_, absl::ascii_isspace);
    const auto* end = std::find_if(start, rest_.end(), absl::ascii_isspace);
    rest_ = {end, rest_.end()};
    return {start, end};
  }
  [[nodiscard]] std::string_view peek() const { return Words(*this).take(); }
  [[nodiscard]] std::string_view rest() const { return rest_; }

 private:
  std::string_view rest_;
};

template <class Number>
Number parse_number(std::string_view text, std::string_view what, std::uint32_t min = 0) {
  constexpr std::uint64_t kMax = std::numeric_limits<Number>::max();
  std::uint64_t number = 0;
  if (!absl::SimpleAtoi(view(text), &number) || number < min || number > kMax) {
    throw InputError("{} needs a number from {} to {}, not {}", what, min, kMax, quote(text));
  }
  return number;
}

template <class Number>
void parse_range(std::string_view text, std::string_view what, Range<Number>& range) {
  const size_t dash = text.find('-');
  range.low = parse_number<Number>(text.substr(0, dash), what);
  range.high = dash == std::string_view::npos ? range.low : parse_number<Number>(text.substr(dash + 1), what);
  if (range.low > range.high) throw InputError("{} {} runs backwards", what, quote(text));
}

void parse_protocol(std::string_view text, Range<std::uint8_t>& range) {
  for (const auto& [name, number] : kProtocols) {
    if (!is_word(text, name)) continue;
    range = {number, number};
    return;
  }
  parse_range(text, "proto, unless tcp, udp, icmp, icmpv6 or gre,", range);
}

void parse_flags(std::string_view text, Conditions& conditions) {
  for (absl::string_view flag : absl::StrSplit(view(text), ',')) {
    const bool clear = absl::ConsumePrefix(&flag, "!");
    const auto bit = find_word(kFlags, {flag.data(), flag.size()});
    if (!bit) throw InputError("flags needs a list such as syn,!ack, not {}", quote(text));
    if (conditions.tcp_flags_mask & (1U << *bit)) throw InputError("flags {} names one twice", quote(text));
    conditions.tcp_flags_mask |= 1U << *bit;
    if (!clear) conditions.tcp_flags |= 1U << *bit;
  }
}

void parse_option(std::string_view word, std::string_view value, Record& record) {
  Conditions& conditions = record.rule.match.conditions;
  if (is_word(word, "proto")) {
    parse_protocol(value, conditions.protocol);
  } else if (is_word(word, "sport")) {
    parse_range(value, "sport", conditions.source_port);
  } else if (is_word(word, "dport")) {
    parse_range(value, "dport", conditions.destination_port);
  } else if (is_word(word, "length")) {
    parse_range(value, "length", conditions.length);
  } else if (is_word(word, "ttl")) {
    parse_range(value, "ttl", conditions.ttl);
  } else if (is_word(word, "flags")) {
    parse_flags(value, conditions);
  } else if (is_word(word, "fragments")) {
    const auto choice = find_word(kFragments, value);
    if (!choice) throw InputError("fragments needs 'only' or 'never', not {}", quote(value));
    conditions.fragments = static_cast<Fragments>(*choice);
  } else if (is_word(word, "for")) {
    record.expires = parse_lifetime(value);
  } else {
    throw InputError("{} is not one of proto, sport, dport, flags, length, ttl, fragments and for",
                     quote(word));
  }
}

void parse_options(Words& words, Record& record) {
  std::vector<std::string_view> seen;
  for (auto word = words.take(); !word.empty(); word = words.take()) {
    if (find_word(seen, word)) throw InputError("{} is given twice; write two rules", quote(word));
    seen.push_back(word);
    parse_option(word, words.take(), record);
  }
  const Conditions& conditions = record.rule.match.conditions;
  const bool has_ports = !conditions.source_port.is_any() || !conditions.destination_port.is_any();
  if (conditions.protocol.contains(kTcp)) return;
  if (conditions.tcp_flags_mask != 0) throw InputError("only TCP has flags");
  if (has_ports && !conditions.protocol.contains(kUdp)) throw InputError("only TCP and UDP have ports");
}

Record parse_action(Words& words) {
  Record record;
  const std::string_view word = words.peek();
  const auto action = find_word(kActions, word);
  record.remove = !action && is_word(word, "remove");
  if (action || record.remove) words.take();
  if (action) record.rule.action = static_cast<Action>(*action);
  if (record.rule.action == Action::limit) {
    const std::string_view rate = words.take();
    record.rule.rate_pps = parse_number<std::uint32_t>(
        rate, is_word(words.peek(), "requests") ? "limit" : "limit, in packets a second,", 1);
  }
  return record;
}

template <class Number>
void print_range(std::string& out, std::string_view word, Range<Number> range) {
  if (range.is_any()) return;
  out += fmt::format(" {} {}", word, range.low);
  if (range.high != range.low) out += fmt::format("-{}", range.high);
}

void print_protocol(std::string& out, Range<std::uint8_t> range) {
  const auto* named = std::ranges::find(kProtocols, range.low, [](const auto& pair) { return pair.second; });
  if (named != kProtocols.end() && range.low == range.high) {
    out += fmt::format(" proto {}", named->first);
  } else {
    print_range(out, "proto", range);
  }
}

void print_flags(std::string& out, const Conditions& conditions) {
  std::string_view separator = " flags ";
  for (size_t bit = 0; bit < kFlags.size(); ++bit) {
    if (!(conditions.tcp_flags_mask & (1U << bit))) continue;
    out += fmt::format("{}{}{}", separator, (conditions.tcp_flags & (1U << bit)) ? "" : "!", kFlags[bit]);
    separator = ",";
  }
}

void parse_request_rule(std::string_view text, Record& record) {
  const RequestMatch match = RequestMatch::parse(text);
  if ((match.per || match.period_s != 1) && !record.remove && record.rule.action != Action::limit)
    throw InputError("only a limit takes 'per' and 'every'");
  record.request = match.key();
  record.expires = match.lifetime_s;
}

std::string action_of(const Change& change) {
  if (change.remove) return "remove";
  if (change.rule.action == Action::limit) return fmt::format("limit {}", change.rule.rate_pps);
  return std::string(to_string(change.rule.action));
}

}  // namespace

Record parse_change(std::string_view line) {
  Words words(line);
  Record record = parse_action(words);
  const std::string_view subject = words.rest();
  const std::string_view source = words.take();
  if (is_word(source, "requests")) {
    parse_request_rule(subject, record);
    return record;
  }
  if (source.empty()) throw InputError("an address or prefix is missing");
  const auto prefix = Prefix::parse(source);
  if (!prefix) throw InputError("{} is not an action, an address or a prefix", quote(source));
  record.rule.match.source = unmapped(*prefix);
  parse_options(words, record);
  return record;
}

std::vector<Record> parse_changes(std::string_view text) {
  std::vector<Record> records;
  size_t number = 0;
  for (const absl::string_view whole : absl::StrSplit(with_line_feeds(plain_text(text)), '\n')) {
    ++number;
    const std::string_view line = without_comment({whole.data(), whole.size()});
    if (std::ranges::all_of(line, absl::ascii_isspace)) continue;
    try {
      records.push_back(parse_change(line));
    } catch (const InputError& error) {
      throw InputError("line {}: {}", number, error.what());
    }
  }
  return records;
}

Record parse_template(std::string_view words) {
  Words rest(words);
  Record record = parse_action(rest);
  if (record.remove) throw InputError("a list's action is allow, drop, limit or count");
  parse_options(rest, record);
  return record;
}

PacketFacts parse_packet(std::string_view line, std::uint16_t default_port) {
  const Match match = parse_change(line).rule.match;
  if (match.source.length() != match.source.address().bit_count()) {
    throw InputError("{} is a prefix; give one address", match.source.to_string());
  }
  const auto value = []<class Number>(Range<Number> range, std::type_identity_t<Number> fallback) {
    if (range.is_any()) return fallback;
    if (range.low != range.high) throw InputError("a packet has one value for each field, not a range");
    return range.low;
  };
  const Conditions& given = match.conditions;
  return {.source = match.source.address(),
          .protocol = value(given.protocol, kTcp),
          .source_port = value(given.source_port, 49152),
          .destination_port = value(given.destination_port, default_port),
          .tcp_flags = given.tcp_flags_mask != 0 ? given.tcp_flags : kSyn,
          .length = value(given.length, 60),
          .ttl = value(given.ttl, 52),
          .is_fragment = given.fragments == Fragments::only};
}

Prefix unmapped(const Prefix& source) {
  static const Prefix kMapped = Prefix::parse("::ffff:0:0/96").value();
  // Lists of bogons hold that whole range, and do not mean every client.
  if (!kMapped.contains(source) || source == kMapped) return source;
  return {IpAddress::from_bytes(source.address().bytes().last(4)), source.length() - kMapped.length()};
}

LogTime parse_lifetime(std::string_view text) {
  std::string lower = absl::AsciiStrToLower(view(text));
  const bool in_days = lower.ends_with('d');
  if (in_days) lower.back() = 'h';
  absl::Duration lifetime;
  const bool parsed =
      absl::ParseDuration(lower, &lifetime) && (!in_days || lower.find_first_of("hms") + 1 == lower.size());
  if (in_days) lifetime *= 24;
  if (!parsed || lifetime < absl::Seconds(1) || lifetime > absl::Seconds(kLongestLifetime)) {
    throw InputError("{} is not a time from 1s to 3650d, such as 90s, 1h30m or 7d", quote(text));
  }
  return absl::ToInt64Seconds(lifetime);
}

std::string_view to_string(Action action) {
  return kActions[static_cast<size_t>(action)];
}

std::string to_string(const Change& change) {
  const auto& [source, conditions] = change.rule.match;
  std::string out = action_of(change) + " " + source.to_string();
  print_protocol(out, conditions.protocol);
  print_range(out, "sport", conditions.source_port);
  print_range(out, "dport", conditions.destination_port);
  print_flags(out, conditions);
  print_range(out, "length", conditions.length);
  print_range(out, "ttl", conditions.ttl);
  if (conditions.fragments != Fragments::any) {
    out += fmt::format(" fragments {}", kFragments[static_cast<size_t>(conditions.fragments)]);
  }
  return out;
}

std::string to_string(const Record& record) {
  if (record.request) return fmt::format("{} {}", action_of(record), record.request.text());
  return to_string(static_cast<const Change&>(record));
}

std::string quote(std::string_view text) {
  constexpr size_t kLongest = 60;
  return fmt::format("'{}{}'", absl::CHexEscape(view(text.substr(0, kLongest))),
                     text.size() > kLongest ? "..." : "");
}

std::string_view plain_text(std::string_view file) {
  if (file.starts_with("\x1f\x8b")) throw InputError("the file is compressed; unpack it with gunzip");
  if (file.find('\0') != std::string_view::npos)
    throw InputError("the file is binary or UTF-16; save it as UTF-8");
  return without_bom(file);
}

}  // namespace seawall::rules
