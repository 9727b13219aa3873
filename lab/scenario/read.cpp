// From TOML to a Scenario: each key against its limits, then the keys against each other.
#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "config/toml_table.hpp"
#include "lab/scenario/keys.hpp"
#include "lab/scenario/override.hpp"
#include "lab/scenario/target.hpp"
#include "lab/scenario/words.hpp"

namespace seawall::scenario {
namespace {

using config::TomlTable;
using config::TomlValue;

constexpr size_t kMaxFileBytes = size_t{1} << 20;
constexpr Range kPacketBytes{28, 1540};

class KeyReader {
 public:
  KeyReader(TomlTable& table, const Scenario& scenario) : table_(table), scenario_(scenario) {}

  template <class Field>
  void operator()(std::string_view key, Field& field, Range limits = {}) {
    limits_ = limits;
    if (const auto value = table_.find(key)) read(*value, field);
  }

 private:
  static void read(const TomlValue& value, std::string& out) { out = value.text(); }
  static void read(const TomlValue& value, bool& out) { out = value.boolean(); }
  void read(const TomlValue& value, double& out) const { out = value.number(limits_.min, limits_.max); }
  void read(const TomlValue& value, Target& out) const { out = read_target(value, scenario_); }

  template <std::integral Whole>
  void read(const TomlValue& value, Whole& out) const {
    const auto max = limits_.max < 0x1p63 ? static_cast<std::int64_t>(limits_.max) : INT64_MAX;
    out = static_cast<Whole>(value.integer(static_cast<std::int64_t>(limits_.min), max));
  }

  template <class Enum>
    requires std::is_enum_v<Enum>
  static void read(const TomlValue& value, Enum& out) {
    out = static_cast<Enum>(value.one_of(kWords<Enum>));
  }

  template <class Element>
  void read(const TomlValue& value, std::vector<Element>& out) const {
    out.clear();
    for (const TomlValue& element : value.list()) read(element, out.emplace_back());
  }

  template <class Value>
  void read(const TomlValue& value, std::optional<Value>& out) const {
    read(value, out.emplace());
  }

  /// One number stands for both.
  [[nodiscard]] Range read_rising_pair(const TomlValue& value, std::string_view form) const {
    std::vector<double> numbers;
    read(value, numbers);
    if (numbers.empty() || numbers.size() > 2 || numbers.front() > numbers.back()) {
      value.fail(fmt::format("must be {}, the smaller number first", form));
    }
    return {numbers.front(), numbers.back()};
  }

  void read(const TomlValue& value, Range& out) const { out = read_rising_pair(value, "[least, most]"); }

  void read(const TomlValue& value, Spread& out) const {
    const auto [median, p99] = read_rising_pair(value, "[median, 99th percentile]");
    out = {median, p99};
  }

  void read(const TomlValue& value, std::optional<Pulse>& out) const {
    std::vector<double> numbers;
    read(value, numbers);
    if (numbers.empty()) return;
    if (numbers.size() != 2) value.fail("must be [on, off], or [] for a steady flood");
    out = Pulse{numbers[0], numbers[1]};
  }

  static void read(const TomlValue& value, std::array<double, kVectorCount>& shares) {
    constexpr double kRounding = 0.0201;  // lets 0.33 + 0.33 + 0.33 pass
    TomlTable table(value);
    shares = {};
    for (size_t i = 0; i < kVectorCount; ++i) table.read(kWords<Vector>[i], shares[i], 0, 1);
    table.finish();
    const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
    if (std::abs(sum - 1) > kRounding) value.fail(fmt::format("must add up to 1, not {:g}", sum));
    if (std::abs(sum - 1) < 1e-9) return;
    for (double& share : shares) share /= sum;
  }

  TomlTable& table_;
  const Scenario& scenario_;
  Range limits_;
};

void read_keys(TomlTable& table, auto& section, const Scenario& scenario) {
  KeyReader reader(table, scenario);
  visit_keys(section, reader);
  table.finish();
}

/// Names the line of the first of these keys that the table has.
[[noreturn]] void fail_at(TomlTable& table, std::initializer_list<std::string_view> keys,
                          std::string_view problem) {
  for (const std::string_view key : keys) {
    if (const auto value = table.find(key)) value->fail(problem);
  }
  table.fail(problem);
}

void check_flood_rates(TomlTable& table, Attack& attack) {
  if (attack.gbps == 0 && !table.find("mpps")) attack.mpps = 0;
  if (attack.mpps == 0 && !table.find("gbps")) attack.gbps = 0;
  if (attack.gbps == 0 && attack.mpps == 0) return;
  const double packet_bytes = attack.gbps * 1000 / 8 / attack.mpps;
  if (packet_bytes < kPacketBytes.min || packet_bytes > kPacketBytes.max) {
    fail_at(table, {"gbps", "mpps"},
            fmt::format("is impossible: {} Gbps in {} Mpps makes packets of {:.0f} bytes, not {} to {}",
                        attack.gbps, attack.mpps, packet_bytes, kPacketBytes.min, kPacketBytes.max));
  }
}

/// Defaults give way to what the file says; two stated values that disagree are an error.
void check_attack_networks(TomlTable& table, Attack& attack, const Internet& internet) {
  if (attack.networks > internet.networks && table.find("networks")) {
    fail_at(table, {"networks"}, fmt::format("must be at most internet.networks, {}", internet.networks));
  }
  attack.networks = std::min(attack.networks, internet.networks);
  const double even_share = 1.0 / attack.networks;
  if (attack.max_network_share < even_share && table.find("max_network_share")) {
    fail_at(table, {"max_network_share"},
            fmt::format("must be at least {:g} for {} networks to send it all", even_share, attack.networks));
  }
  attack.max_network_share = std::max(attack.max_network_share, even_share);
}

Attack read_attack(TomlTable table, Attack attack, const Scenario& scenario) {
  read_keys(table, attack, scenario);
  if (attack.end_s <= attack.start_s) {
    fail_at(table, {"end_s", "start_s"},
            fmt::format("makes the attack start at {} s and end at {} s", attack.start_s, attack.end_s));
  }
  check_flood_rates(table, attack);
  check_attack_networks(table, attack, scenario.internet);
  return attack;
}

void require_either(TomlTable& table, std::string_view one, std::string_view other) {
  if (!table.find(one) && !table.find(other)) table.fail(fmt::format("needs the key {} or {}", one, other));
}

Event read_event(TomlTable table, const Scenario& scenario) {
  Event event;
  table.require("do");
  read_keys(table, event, scenario);
  table.require("at_s");
  if (event.action == Action::shift) {
    table.require("share");
  } else if (event.action == Action::demand) {
    require_either(table, "rps", "connections");
  } else if (event.targets.empty()) {
    table.require("target").fail("must name a node");
  }
  if (event.action == Action::degrade) require_either(table, "loss", "delay_ms");
  if (event.action == Action::clock) table.require("offset_s");
  if (event.action == Action::slow_disk) table.require("delay_ms");
  const auto all_are = [&](NodeKind kind) {
    return std::ranges::all_of(event.targets, [&](const Target& target) { return target.kind == kind; });
  };
  if (event.action == Action::slow) {
    table.require("service_ms");
    if (!all_are(NodeKind::origin)) fail_at(table, {"target"}, "must be an origin");
  }
  if ((event.action == Action::remove || event.action == Action::restart) && !all_are(NodeKind::gateway)) {
    fail_at(table, {"target"}, "must be a gateway");
  }
  return event;
}

toml::table overridden(toml::table root, const Overrides& overrides) {
  for (const std::string& assignment : overrides) apply_override(root, assignment);
  return root;
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::string& origin, const Overrides& overrides) {
  if (text.size() > kMaxFileBytes) throw InputError("{}: a scenario may hold at most 1 MiB", origin);
  const toml::table root = overridden(config::parse_toml(text, origin), overrides);
  TomlTable file(root);
  Scenario scenario;
  visit_sections(scenario, [&](std::string_view name, auto& section) {
    const auto value = file.find(name);
    if (!value) return;
    TomlTable table(*value);
    read_keys(table, section, scenario);
    if (scenario.origins.regions.empty()) fail_at(table, {"regions"}, "must name at least one region");
    if (scenario.clients.http2_share > 0 && !scenario.clients.tls)
      fail_at(table, {"http2_share"}, "needs tls, in which clients choose HTTP/2");
  });
  for (const TomlValue& entry : file.list("merchants")) {
    TomlTable table(entry);
    read_keys(table, scenario.merchants.emplace_back(), scenario);
  }
  for (const TomlValue& entry : file.list("attack")) {
    scenario.attacks.push_back(read_attack(TomlTable(entry), {}, scenario));
  }
  for (const TomlValue& entry : file.list("event")) {
    const Event event = read_event(TomlTable(entry), scenario);
    scenario.events.insert(std::ranges::upper_bound(scenario.events, event.at_s, {}, &Event::at_s), event);
  }
  read_keys(file, scenario, scenario);
  return scenario;
}

Scenario load_scenario(const Path& file, const Overrides& overrides) {
  return parse_scenario(read_file(file), file.string(), overrides);
}

Event parse_event(const std::vector<std::string>& words, const Scenario& scenario) {
  if (words.empty()) throw InputError("name an action: one of {}", fmt::join(kWords<Action>, ", "));
  Overrides assignments = words;
  assignments[0].insert(0, "do=");
  // "site:region=eu" is a target, and "from=site:0" is not.
  if (words.size() > 1 && words[1].find(':') <= words[1].find('=')) assignments[1].insert(0, "target=");
  for (std::string& assignment : assignments) assignment.insert(0, "event.");
  const toml::table root = overridden(config::parse_toml("event.at_s = 0", "the command line"), assignments);
  return read_event(TomlTable(TomlTable(root).require("event")), scenario);
}

Attack parse_attack(const std::vector<std::string>& words, const Scenario& scenario) {
  Attack from_now;
  from_now.end_s -= std::exchange(from_now.start_s, 0);
  const toml::table root = overridden({}, words);
  return read_attack(TomlTable(root), from_now, scenario);
}

}  // namespace seawall::scenario
