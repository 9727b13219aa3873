#include "steering/state.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"

namespace seawall::steering {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Decision::Change, link, from, to, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FloodSize, before_bps, peak_bps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stamp, term, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Figures, missed_share, utilisation)
NLOHMANN_JSON_SERIALIZE_ENUM(Enforcement, {{Enforcement::unknown, "unknown"},
                                           {Enforcement::enforces, "enforces"},
                                           {Enforcement::ignores, "ignores"}})

namespace {

constexpr int kFormat = 1;

double age_of(Instant time, Instant now) {
  return std::round(10 * to_seconds(now - time)) / 10;
}

double read_number(const json& value, double max) {
  const auto number = value.get<double>();
  if (number < 0 || number > max) throw InputError("{} is out of range in a plan", number);
  return number;
}

Instant read_age(const json& age_s, Instant now) {
  return now - from_seconds(read_number(age_s, 1e9));
}

/// Only the links that are not plainly announced.
json write_actions(const ExportActions& actions, const Layout& layout) {
  json written = json::object();
  for (size_t link = 0; link < actions.size(); ++link) {
    if (actions[link] != ExportAction::announce) written[layout.link_name(link)] = to_string(actions[link]);
  }
  return written;
}

/// Calls `take` for each member of the object that names a link of the layout.
template <class Take>
void for_each_link(const json& by_name, const Layout& layout, Take take) {
  for (const auto& [name, value] : by_name.get_ref<const json::object_t&>()) {
    if (const auto link = layout.find_link(name)) take(*link, value);
  }
}

ExportActions read_actions(const json& written, const Layout& layout) {
  ExportActions actions(layout.links.size());
  for_each_link(written, layout, [&](LinkIndex link, const json& action) {
    actions[link] = parse_action(action.get<std::string>());
  });
  return actions;
}

json write_epochs(const std::deque<Epoch>& epochs, const Layout& layout, Instant now) {
  json written = json::array();
  for (const Epoch& epoch : epochs)
    written.push_back(
        {{"age_s", age_of(epoch.began, now)}, {"levers", write_actions(epoch.actions, layout)}});
  return written;
}

std::deque<Epoch> read_epochs(const json& written, const Layout& layout, Instant now) {
  if (written.size() > kMaxSentEpochs)
    throw InputError("a plan holds at most {} sent epochs", kMaxSentEpochs);
  std::deque<Epoch> epochs;
  for (const json& epoch : written)
    epochs.push_back({read_age(epoch.at("age_s"), now), read_actions(epoch.at("levers"), layout)});
  return epochs;
}

Prefix read_prefix(const json& text) {
  const auto prefix = Prefix::parse(text.get<std::string>());
  if (!prefix) throw InputError("a plan has a bad client prefix");
  return *prefix;
}

json write_filters(const Upstream& upstream, const Layout& layout) {
  json written = json::object();
  for (size_t link = 0; link < upstream.filters.size(); ++link) {
    const UpstreamFilter& filter = upstream.filters[link];
    if (filter == UpstreamFilter{}) continue;
    json& entry = written[layout.link_name(link)] = {{"drop_junk", filter.drop_junk},
                                                     {"enforcement", upstream.enforcement[link]}};
    if (filter.rest_bps) entry["rest_bps"] = *filter.rest_bps;
    for (const Prefix& prefix : filter.known_clients) entry["known_clients"].push_back(prefix.to_string());
  }
  return written;
}

void read_filters(const json& written, Upstream& upstream, const Layout& layout) {
  for_each_link(written, layout, [&](LinkIndex link, const json& entry) {
    UpstreamFilter& filter = upstream.filters[link];
    filter.drop_junk = entry.at("drop_junk");
    if (entry.contains("rest_bps")) filter.rest_bps = entry.at("rest_bps").get<double>();
    for (const json& prefix : entry.value("known_clients", json::array()))
      filter.known_clients.push_back(read_prefix(prefix));
    upstream.enforcement[link] = entry.at("enforcement");
  });
}

/// A network is [source, activity, [first epoch, last epoch, link]...], with links numbered as in "links".
json write_learnt(const State& state, const Layout& layout, Instant now) {
  json learnt{{"links", json::array()}, {"penalties", json::object()}, {"networks", json::array()}};
  for (size_t link = 0; link < layout.links.size(); ++link) {
    learnt["links"].push_back(layout.link_name(link));
    const auto [cisco, junos] = state.history.penalties[link].at(now);
    if (junos < 0.5) continue;
    learnt["penalties"][layout.link_name(link)] = std::round(cisco);
    learnt["junos_penalties"][layout.link_name(link)] = std::round(junos);
  }
  learnt["epochs"] = write_epochs(state.history.epochs, layout, now);
  learnt["sent"] = write_epochs(state.history.sent, layout, now);
  for (const auto& [prefix, seen] : state.upstream.clients.seen)
    learnt["prefixes"].push_back({prefix.to_string(), std::round(100 * seen.activity) / 100, seen.link});
  const EpochNumber oldest = state.history.oldest;
  for (const auto& [source, network] : state.clients.networks) {
    json row{source, std::round(100 * network.activity) / 100};
    for (const Sighting& seen : network.sightings) {
      if (seen.first >= oldest) row.push_back({seen.first - oldest, seen.last - oldest, seen.link});
    }
    learnt["networks"].push_back(std::move(row));
  }
  return learnt;
}

void read_learnt(const json& learnt, State& state, const Layout& layout, Instant now) {
  const json& epochs = learnt.at("epochs");
  if (epochs.empty() || epochs.size() > kMaxEpochs || learnt.at("networks").size() > Clients::kMaxNetworks) {
    throw InputError("a plan holds 1 to {} epochs and at most {} networks", kMaxEpochs,
                     Clients::kMaxNetworks);
  }
  state.history.epochs = read_epochs(epochs, layout, now);
  state.history.sent = read_epochs(learnt.value("sent", epochs), layout, now);
  const json junos_penalties = learnt.value("junos_penalties", json::object());
  for_each_link(learnt.at("penalties"), layout, [&](LinkIndex link, const json& penalty) {
    // Where a state has only Cisco's, all of it may be from withdrawals, for which Junos charges twice.
    const double cisco = read_number(penalty, 1e9);
    const json junos = junos_penalties.value(layout.link_name(link), json(std::min(2 * cisco, 1e9)));
    state.history.penalties[link].add({cisco, read_number(junos, 1e9)}, now);
  });
  std::vector<std::optional<LinkIndex>> links;
  for (const json& name : learnt.at("links")) links.push_back(layout.find_link(name.get<std::string>()));
  // A link that has been added since was never announced, so its first announcement is no flap.
  std::vector<bool> is_old(layout.links.size());
  for (const auto link : links) {
    if (link) is_old[*link] = true;
  }
  for (Epoch& epoch : state.history.epochs) {
    for (size_t link = 0; link < is_old.size(); ++link) {
      if (!is_old[link]) epoch.actions[link] = ExportAction::withdraw;
    }
  }
  for (const json& row : learnt.value("prefixes", json::array())) {
    const auto link = row.at(2).get<size_t>();
    if (link >= links.size() || state.upstream.clients.seen.size() >= ClientPrefixes::kMaxPrefixes)
      throw InputError("a plan has a bad client prefix, or too many");
    if (links[link])
      state.upstream.clients.seen[read_prefix(row.at(0))] = {read_number(row.at(1), 1e15), *links[link]};
  }
  for (const json& row : learnt.at("networks")) {
    ClientNetwork& network = state.clients.networks[row.at(0).get<SourceId>()];
    network.activity = read_number(row.at(1), 1e15);
    for (size_t column = 2; column < std::min(row.size(), 2 + kMaxEpochs); ++column) {
      const auto [first, last, link] = row[column].get<std::array<std::uint32_t, 3>>();
      if (first > last || last >= epochs.size() || link >= links.size())
        throw InputError("a plan has a bad sighting");
      if (links[link]) network.sightings.push_back({first, last, *links[link]});
    }
  }
}

/// What the operator has set. The mode is left out while it is that of the config.
void write_overrides(json& document, const State& state, const Layout& layout) {
  if (state.mode) document["mode"] = config::to_string(*state.mode);
  document["pins"] = json::object();
  for (size_t link = 0; link < state.pins.size(); ++link) {
    if (state.pins[link]) document["pins"][layout.link_name(link)] = to_string(*state.pins[link]);
  }
  document["drained"] = json::array();
  for (size_t site = 0; site < state.drained.size(); ++site) {
    if (state.drained[site]) document["drained"].push_back(layout.sites[site].name);
  }
  document["stamps"] = state.stamps;
}

void read_overrides(const json& document, State& state, const Layout& layout) {
  if (document.contains("mode"))
    state.mode = config::parse_steering_mode(document.at("mode").get<std::string>());
  for (const auto& [name, text] : document.value("pins", json::object_t{})) {
    const ExportAction action = parse_action(text.get<std::string>());
    if (const auto link = layout.find_link(name)) {
      state.pins[*link] = action;
    } else {
      state.other_pins[name] = action;
    }
  }
  for (const std::string& name : document.value("drained", std::vector<std::string>{})) {
    if (const auto site = layout.find_site(name)) {
      state.drained[*site] = true;
    } else {
      state.other_drains.insert(name);
    }
  }
  state.stamps = document.value("stamps", state.stamps);
}

/// The links and sites that this mesh had when it exported the plan. None if it is no export of this mesh.
std::set<std::string> former_names(const json& exported, const Layout& layout) {
  const auto links = exported.value("learnt", json::object()).value("links", std::set<std::string>{});
  std::set<std::string> names = links;
  for (const std::string& link : links) names.insert(link.substr(0, link.find('/')));
  const bool is_ours =
      std::ranges::any_of(layout.sites, [&](const auto& site) { return names.contains(site.name); });
  return is_ours ? names : std::set<std::string>{};
}

void check_keys(const json& exported) {
  constexpr std::array kKeys = {"format",
                                "plan",
                                "posture",
                                "mode",
                                "pins",
                                "drained",
                                "stamps",
                                "learnt",
                                "shaping_tries_left",
                                kDrainedMachinesKey};
  for (const auto& [key, value] : exported.items()) {
    if (std::ranges::count(kKeys, key) == 0)
      throw InputError("a plan has no key \"{}\"; its keys are {}", key, fmt::join(kKeys, ", "));
  }
}

void check_names(const json& exported, const Layout& layout) {
  const std::set<std::string> former = former_names(exported, layout);
  for (const char* part : {"plan", "posture", "pins"}) {
    for (const auto& [name, action] : exported.value(part, json::object_t{})) {
      if (!layout.find_link(name) && !former.contains(name))
        throw InputError("the plan names \"{}\", which is no SITE/NEIGHBOUR of this mesh", name);
    }
  }
  for (const std::string& name : exported.value("drained", std::vector<std::string>{})) {
    if (!layout.find_site(name) && !former.contains(name))
      throw InputError("the plan drains \"{}\", which is no site of this mesh", name);
  }
}

/// 0.2.0 stamped no commands. Its store's rank below any of a later release, and its exports' below those.
constexpr Stamp kOldExport{0, 1};
constexpr Stamp kOldStore{0, 2};

void stamp_old_commands(State& state, const Layout& layout, Stamp stamp) {
  state.stamp_changes(State(layout, {}), layout, 0);
  for (auto& [site, stamps] : state.stamps) {
    for (auto& [subject, last] : stamps) last = stamp;
  }
}

State read_plan(const json& document, const Layout& layout, Instant now) {
  if (!document.is_object() || document.value("format", 0) != kFormat || !document.contains("plan")) {
    throw InputError("this is not a steering plan of format {}", kFormat);
  }
  State state(layout, now);
  state.plan = read_actions(document.at("plan"), layout);
  state.baseline = read_actions(document.value("posture", document.at("plan")), layout);
  state.shaping_tries_left = std::clamp(document.value("shaping_tries_left", 0), 0, kShapingTries);
  if (document.contains("learnt")) read_learnt(document.at("learnt"), state, layout, now);
  read_overrides(document, state, layout);
  return state;
}

Decision read_decision(const json& written, Instant now) {
  const auto figures = [&](const char* key) {
    return written.contains(key) ? std::optional(written.at(key).get<Figures>()) : std::nullopt;
  };
  return {
      read_age(written.at("age_s"), now), written.at("cause"), written.at("advice"), written.at("changes"),
      figures("without_changes"),         figures("forecast"), figures("outcome")};
}

}  // namespace

State::State(const Layout& layout, Instant now)
    : plan(layout.links.size()),
      baseline(plan),
      pins(layout.links.size()),
      drained(layout.sites.size()),
      history(ExportActions(layout.links.size(), ExportAction::withdraw), now),
      upstream(layout.links.size()) {
  for (size_t link = 0; link < layout.links.size(); ++link)
    history.penalties[link] = FlapPenalty(layout.links[link].shuts_down_gracefully);
}

void State::stamp(const std::string& site, const std::string& subject, std::uint64_t term) {
  Stamp& last = stamps[site][subject];
  last = {std::max(last.term, term), last.count + 1};
}

void State::stamp_changes(const State& before, const Layout& layout, std::uint64_t term) {
  for (size_t site = 0; site < layout.sites.size(); ++site) {
    const std::string& name = layout.sites[site].name;
    if (drained[site] != before.drained[site]) stamp(name, kDrain, term);
    for (const LinkIndex link : layout.sites[site].links) {
      if (pins[link] != before.pins[link]) stamp(name, layout.links[link].name, term);
    }
  }
}

ExportActions State::orders(const Layout& layout) const {
  ExportActions actions = plan;
  for (size_t link = 0; link < actions.size(); ++link) {
    actions[link] =
        drained[layout.links[link].site] ? ExportAction::withdraw : pins[link].value_or(plan[link]);
  }
  return actions;
}

json export_plan(const State& state, const Layout& layout, Instant now) {
  json exported{{"format", kFormat},
                {"plan", write_actions(state.plan, layout)},
                {"posture", write_actions(state.baseline, layout)},
                {"shaping_tries_left", state.shaping_tries_left},
                {"learnt", write_learnt(state, layout, now)}};
  write_overrides(exported, state, layout);
  return exported;
}

State read_exported_plan(const json& exported, const Layout& layout, Instant now) {
  try {
    State state = read_plan(exported, layout, now);
    check_keys(exported);
    check_names(exported, layout);
    // A plan that was written by hand has learnt nothing, and its commands are new.
    if (exported.contains("learnt") && !exported.contains("stamps"))
      stamp_old_commands(state, layout, kOldExport);
    return state;
  } catch (const json::exception& error) {
    throw InputError("this is not a steering plan: {}", error.what());
  }
}

json save_state(const State& state, const Layout& layout, Instant now) {
  json saved = export_plan(state, layout, now);
  for (const auto& [name, action] : state.other_pins) saved["pins"][name] = to_string(action);
  for (const std::string& name : state.other_drains) saved["drained"].push_back(name);
  saved["held_back"] = state.held_back;
  saved["common_gateways"] = state.common_gateways;
  saved["reluctance"] = state.change_penalty;
  saved[kDrainedMachinesKey] = state.drained_machines;
  if (state.overloaded_at) saved["overload_age_s"] = age_of(*state.overloaded_at, now);
  if (state.flood) saved["flood"] = *state.flood;
  saved["hold_down_s"] = to_seconds(state.hold_down);
  if (state.restored_at) saved["restore_age_s"] = age_of(*state.restored_at, now);
  saved["filters"] = write_filters(state.upstream, layout);
  saved["decisions"] = json::array();
  for (const Decision& decision : state.decisions) saved["decisions"].push_back(describe(decision, now));
  return saved;
}

std::string dump_within(json saved, size_t max_bytes) {
  if (std::string text = saved.dump(); text.size() <= max_bytes) return text;
  saved["decisions"] = json::array();
  if (std::string text = saved.dump(); text.size() <= max_bytes) return text;
  json& learnt = saved["learnt"];
  learnt["networks"] = learnt["prefixes"] = json::array();
  learnt["epochs"] = learnt["sent"] = json::array({learnt["epochs"].back()});
  return saved.dump();
}

State load_state(const json& saved, const Layout& layout, Instant now) {
  State state = read_plan(saved, layout, now);
  if (!saved.contains("stamps")) stamp_old_commands(state, layout, kOldStore);
  state.held_back = saved.value("held_back", state.held_back);
  state.common_gateways = saved.value("common_gateways", state.common_gateways);
  state.change_penalty = saved.at("reluctance");
  state.drained_machines = saved.value(kDrainedMachinesKey, MachineNames());
  if (saved.contains("overload_age_s")) state.overloaded_at = read_age(saved.at("overload_age_s"), now);
  if (saved.contains("flood")) state.flood = saved.at("flood").get<FloodSize>();
  state.hold_down = from_seconds(saved.at("hold_down_s"));
  if (saved.contains("restore_age_s")) state.restored_at = read_age(saved.at("restore_age_s"), now);
  read_filters(saved.value("filters", json::object()), state.upstream, layout);
  for (const json& decision : saved.at("decisions")) state.decisions.push_back(read_decision(decision, now));
  return state;
}

json describe(const Decision& decision, Instant now) {
  json described{{"age_s", age_of(decision.at, now)},
                 {"cause", decision.cause},
                 {"advice", decision.advice},
                 {"changes", decision.changes}};
  if (decision.without_changes) described["without_changes"] = *decision.without_changes;
  if (decision.forecast) described["forecast"] = *decision.forecast;
  if (decision.outcome) described["outcome"] = *decision.outcome;
  return described;
}

}  // namespace seawall::steering
