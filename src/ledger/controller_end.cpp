#include "ledger/controller_end.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "identity/profile.hpp"
#include "ledger/membership/retention.hpp"

namespace seawall::ledger {
namespace {

using http::Response;

constexpr const char* kStoreKey = "ledger/roster";
constexpr std::string_view kNotReady = "the leading controller is not ready";
constexpr Duration kPeriod = 50ms;
/// A node is down once the mesh cannot reach it, or it has not reported for this long.
constexpr Duration kReportLifetime = 3s;
/// A controller that has just started gives the nodes this long to report, and to tell it of a newer roster.
constexpr Duration kSettling = 2s;

/// Versions may count time: each roster takes two, and one roster in this long fits a term's number until
/// 2057.
constexpr std::chrono::milliseconds kRosterTime = 500ms;

std::uint64_t version_at(std::uint64_t unix_ms) {
  constexpr std::uint64_t kStartUnixMs = 1'767'225'600'000;
  constexpr std::uint64_t kHighest = 4'000'000'000;
  return std::min((std::max(unix_ms, kStartUnixMs) - kStartUnixMs) / kRosterTime.count() * 2, kHighest);
}

/// A store that was lost may have written rosters that only absent nodes have. Counting on from the time at
/// which this one started outranks them.
std::uint64_t least_version_of(const store::Store& store) {
  return version_at(store.first_term().value);
}

/// As PlacementInputs::replaced_ms. A roster of 0.4.0 records no check. If its version has been raised past
/// the founding, it already outranks any that was missed, so there is nothing left to wait for.
std::uint64_t replacement_of(const store::Epoch& epoch, const Roster& roster) {
  const bool is_past = roster.checked_start() == 0 && roster.version() > version_at(epoch.founded_ms);
  return epoch.replaces_another() && !is_past ? epoch.founded_ms : 0;
}

void require_next(const Placement& placement, const Roster& roster) {
  if (placement.next) return;
  throw InputError("the ledger {}: {}", roster.histories().empty() ? "has not begun" : "is waiting",
                   placement.obstacle);
}

http::Json fields_of(const http::Request& request) {
  return request.body.empty() ? http::Json::object() : request.json();
}

}  // namespace

ControllerEnd::ControllerEnd(node::Node& node, store::Store& store)
    : node_(node),
      store_(store),
      station_(node, {.on_message = std::bind_front(&ControllerEnd::receive, this),
                      .on_session = [this](NodeId peer) { heard_.erase(peer); }}),
      ticker_(node.loop(), kPeriod, [this](Instant now) { tick(now); }) {
  note_ledgers(station_.keeper()->all());
  store.on_leadership([this](std::optional<store::Term>) { is_loaded_ = false; });
  node.add_needs([this] {
    std::vector<std::string> needs;
    if (is_loaded_ && !last_.obstacle.empty()) needs.push_back("the ledger's next voters: " + last_.obstacle);
    return needs;
  });
  node.add_status("ledger", [this] { return station_.status(); });
  node.api().add("GET", "/v1/ledger", [this](const http::Request&, const http::Respond& respond) {
    respond(is_loaded_ ? Response::json(describe()) : Response::error(503, kNotReady));
  });
  for (const bool retired : {true, false}) {
    node.api().add(
        "POST", retired ? "/v1/ledger/retire" : "/v1/ledger/reinstate",
        [this, retired](const auto& request, const auto& respond) { retire(request, retired, respond); });
  }
  node.api().add("POST", "/v1/ledger/force-change", std::bind_front(&ControllerEnd::force_change, this));
  node.api().add("POST", "/v1/ledger/force-keys", std::bind_front(&ControllerEnd::force_keys, this));
}

void ControllerEnd::receive(const mesh::Peer& from, const Envelope& envelope) {
  if (const auto kept = envelope.kind == Kind::reaches ? parse<Reaches>(envelope.body) : std::nullopt) {
    note_ledgers(*kept);
    kept_since_ms_[from.id] = kept->kept_since_ms();
    last_inputs_.clear();
  }
  if (envelope.kind != Kind::health) return;
  if (auto health = parse<Health>(envelope.body)) heard_[from.id] = {std::move(*health), Clock::now()};
}

void ControllerEnd::note_ledgers(const Reaches& kept) {
  const auto note = [this](const Reach& reach) {
    if (reach.ledger() != 0 && reach.end() > 0 && reach.unix_s() > ledgers_[reach.ledger()].unix_s())
      ledgers_[reach.ledger()] = reach;
    TermNumber& last = last_terms_[reach.ledger()][{reach.voter()}];
    last = std::max(last, TermNumber{reach.last_term()});
  };
  for (const Reach& reach : kept.reaches()) {
    note(reach);
    std::ranges::for_each(reach.other_logs(), note);
  }
}

void ControllerEnd::tick(Instant now) {
  if (!is_loaded_) return load();
  if (!is_ready()) return;
  has_lost_rosters_ |= stored_version_ < station_.roster().version();
  absences_.note(station_.roster(), last_.stuck_ranges == 0, now);
  PlacementInputs known = inputs();
  const size_t nodes = node_.config().gateways().size() + node_.config().controllers.size();
  if (now - started_ < kSettling && known.healths.size() < nodes) return;

  std::string summary = fmt::format("{} {} {} {} {}", station_.roster().version(), hash_of(known.wish),
                                    known.expired.count(), known.ledgers.size(), known.deleted_sites.size());
  known.key_record = registrar_.review(
      station_.roster().key_record(), key_uses_in(known.healths, station_.roster()), retention(known.healths),
      last_.stuck_ranges == 0, now, marked_uses_in(known.healths));
  summary += known.key_record->SerializeAsString();
  for (const auto& [site, kept_since_ms] : known.sites) summary += site + ' ';
  for (const auto& [node, health] : known.healths)
    summary += std::to_string(node.value) + health.SerializeAsString();
  if (std::exchange(last_inputs_, summary) == summary) return;

  const std::string earlier = std::exchange(last_, place_ranges(station_.roster(), known)).obstacle;
  losses_.note(station_.roster(), last_.lost, now);
  if (!last_.obstacle.empty() && last_.obstacle != earlier && station_.roster().version() > 0)
    spdlog::warn("the ledger is waiting: {}", last_.obstacle);
  if (last_.next) commit(last_, [](const Response&) {});
}

// Versions must not run ahead of the clock, or the next store would not outrank them.
bool ControllerEnd::is_ready() const {
  const std::uint64_t reached = version_at(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  const bool is_early = station_.roster().version() + 2 > reached && Clock::now() < committed_ + kRosterTime;
  return is_loaded_ && store_.term() && !is_busy_ && !is_early;
}

void ControllerEnd::load() {
  if (!store_.term() || std::exchange(is_busy_, true)) return;
  store_.read(kStoreKey,
              [this, term = store_.term()](const std::optional<std::vector<store::Entry>>& entries) {
                is_busy_ = false;
                if (!entries || term != store_.term()) return;
                const auto stored = entries->empty() ? Roster() : decode_stored(entries->front().value);
                if (!stored) return;
                stored_version_ = stored->version();
                station_.follow(*stored);
                is_loaded_ = true;
                last_inputs_.clear();
              });
}

PlacementInputs ControllerEnd::inputs() const {
  PlacementInputs inputs{.wish = roster_of(node_.config()),
                         .new_ledger = secret_number() | 1,
                         .absences = absences_.absences(),
                         .least_version = has_lost_rosters_ ? least_version_of(store_) : 0,
                         .replaced_ms = replacement_of(store_.epoch(), station_.roster()),
                         .resumed_ms = store_.epoch().resumed_ms,
                         .deleted_sites = node_.profile().deleted_sites};
  for (const auto& [node, heard] : heard_) {
    if (station_.reachable(node) && Clock::now() - heard.at < kReportLifetime)
      inputs.healths[node] = heard.health;
  }
  inputs.expired = losses_.expired(station_.roster(), retention(inputs.healths), Clock::now());
  for (const config::Member* site : node_.config().members()) {
    if (site->role != config::Role::site) continue;
    const auto kept = kept_since_ms_.find(site->id);
    inputs.sites[site->name] = kept == kept_since_ms_.end() ? std::nullopt : std::optional(kept->second);
  }
  for (const auto& [ledger, reach] : ledgers_) {
    if (is_recent(reach, retention(inputs.healths))) inputs.ledgers.insert(ledger);
  }
  if (const auto kept = last_terms_.find(station_.roster().ledger()); kept != last_terms_.end())
    inputs.last_terms = kept->second;
  // The store that this one replaces may have had a ledger, of which no disk is left.
  if (station_.roster().histories().empty() && store_.epoch().replaces_another())
    inputs.ledgers.insert(store_.epoch().resumed_ms);  // Any id but zero will do.
  return inputs;
}

Duration ControllerEnd::retention(const Healths& healths) const {
  return std::max<Duration>(node_.config().ledger.retention,
                            longest_retention_s(station_.roster(), healths) * 1s);
}

// The store may have gone back unnoticed, to just the roster that the nodes which are up have.
PlacementInputs ControllerEnd::inputs_for_order() const {
  PlacementInputs order = inputs();
  order.least_version = least_version_of(store_);
  return order;
}

Roster ControllerEnd::in_force() const {
  return station_.roster().version() > 0 ? station_.roster() : roster_of(node_.config());
}

void ControllerEnd::retire(const http::Request& request, bool retired, const http::Respond& respond) {
  const http::Json fields = request.json();
  const std::string name = fields.at("origin");
  if (!is_ready()) return respond(Response::error(503, kNotReady));
  Roster roster = in_force();
  const Roster::Origin* origin = find_origin(roster, name);
  if (origin == nullptr) throw InputError("the ledger has no origin called {}", name);
  if (origin->retired() == retired) return respond(Response::json(describe()));
  if (retired && std::ranges::count(roster.origins(), false, &Roster::Origin::retired) == 1)
    throw InputError("{} is the last origin", name);

  PlacementInputs change = inputs_for_order();
  change.retirements[name] = retired;
  change.force = retired && fields.value("force", false);
  Placement placement = place_ranges(station_.roster(), change);
  if (retired && !change.force && placement.stuck_ranges > 0 && !station_.roster().histories().empty()) {
    throw InputError(
        "{}. Retiring {} now needs force, and a retry with such a key would then run a second time",
        placement.obstacle, name);
  }
  require_next(placement, station_.roster());
  spdlog::warn("{} {} {} in the ledger", request.user, retired ? "retires" : "reinstates", name);
  commit(std::move(placement), respond);
}

void ControllerEnd::force_change(const http::Request& request, const http::Respond& respond) {
  if (!is_ready()) return respond(Response::error(503, kNotReady));
  if (last_.obstacle.empty() && last_.moving_ranges == 0)
    throw InputError("the ledger's voters are already those of mesh.toml");
  const std::string obstacle = last_.obstacle.empty() ? "voters are still copying" : last_.obstacle;
  PlacementInputs change = inputs_for_order();
  change.force = true;
  Placement placement = place_ranges(station_.roster(), change);
  if (!placement.next)
    throw InputError("force would not help: {}", placement.obstacle.empty() ? obstacle : placement.obstacle);
  // Vouching for a disk loses nothing, and the operator may mean no more than that.
  if (placement.has_unchecked_disks &&
      !std::ranges::includes(fields_of(request).value("without", std::set<std::string>()),
                             placement.given_up)) {
    throw InputError(
        "some keys may be known only to {}, and their retries would run again. Start those nodes, or give "
        "their keys up with --without {}",
        fmt::join(placement.given_up, " and "), fmt::join(placement.given_up, " "));
  }
  spdlog::warn("{} forces a change of the ledger's voters, although {}", request.user, obstacle);
  commit(std::move(placement), respond);
}

void ControllerEnd::force_keys(const http::Request& request, const http::Respond& respond) {
  if (!is_ready()) return respond(Response::error(503, kNotReady));
  PlacementInputs change = inputs_for_order();
  const Registrar::Forced forced =
      Registrar::force(station_.roster().key_record(), key_uses_in(change.healths, station_.roster(), true),
                       fields_of(request).value("service", ""));
  change.key_record = forced.record;
  Placement placement = place_ranges(station_.roster(), change);
  require_next(placement, station_.roster());
  spdlog::warn("{} gives up the keys of {}", request.user, forced.given_up);
  commit(std::move(placement), [this, respond, given_up = forced.given_up](const Response& response) {
    if (response.status != 200) return respond(response);
    http::Json ledger = describe();
    ledger["given_up"] = given_up;
    respond(Response::json(ledger));
  });
}

// Nobody hears of a roster until it is stored, so no two rosters have one version.
void ControllerEnd::commit(Placement placement, const http::Respond& respond) {
  is_busy_ = true;
  committed_ = Clock::now();
  const store::Term term = *store_.term();
  const std::string stored = encode_stored(*placement.next);
  store_.write(term, {.puts = {{kStoreKey, stored}}}, [this, placement, term, respond](bool committed) {
    is_busy_ = false;
    is_loaded_ &= committed && store_.term() == term;
    if (!is_loaded_) return respond(Response::error(503, kNotReady));
    if (placement.waived_ranges > 0) {
      spdlog::error("{} of the ledger's {} ranges go on without keys that they may have had",
                    placement.waived_ranges, kRangeCount);
    }
    last_ = placement;
    stored_version_ = placement.next->version();
    station_.follow(*placement.next);
    respond(Response::json(describe()));
  });
}

http::Json ControllerEnd::describe() const {
  const Roster roster = in_force();
  const Seats seats(roster);
  const Layout layout(roster);
  const PlacementInputs known = inputs();
  const Healths& healths = known.healths;
  const Placement placement = place_ranges(station_.roster(), known);
  std::set<NodeId> nodes = seats.nodes();
  nodes.insert(layout.all_voters().begin(), layout.all_voters().end());
  std::map<std::string, bool> voting;
  for (const NodeId id : nodes) {
    const auto health = healths.find(id);
    voting[name_in(roster, id)] =
        health != healths.end() && layout.ranges_of({id, health->second.run()}).any();
  }

  http::Json ledger{{"seats", seats.count()},
                    {"majority", seats.majority()},
                    {"retention_s", to_seconds(retention(healths))},
                    {"roster_version", roster.version()},
                    {"ranges", kRangeCount},
                    {"moving_ranges", placement.moving_ranges},
                    {"stuck_ranges", placement.stuck_ranges},
                    {"retired", http::Json::array()}};
  for (const auto& [name, votes] : voting) ledger["voters"].push_back({{"name", name}, {"voting", votes}});
  for (const Roster::Origin& origin : roster.origins()) {
    if (origin.retired()) ledger["retired"].push_back(origin.name());
  }
  if (!placement.obstacle.empty()) ledger["change_held_back"] = placement.obstacle;
  return ledger;
}

}  // namespace seawall::ledger
