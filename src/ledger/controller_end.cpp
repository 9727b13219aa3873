#include "ledger/controller_end.hpp"

#include <spdlog/spdlog.h>

#include "ledger/roster.hpp"

namespace seawall::ledger {
namespace {

using http::Response;

constexpr const char* kStoreKey = "ledger/roster";
constexpr std::string_view kNotReady = "the leading controller is not ready";
constexpr Duration kPeriod = 1s;

}  // namespace

ControllerEnd::ControllerEnd(node::Node& node, store::Store& store)
    : node_(node),
      store_(store),
      station_(node, {.on_message =
                          [this](NodeId from, const Envelope& envelope) {
                            const auto health = mesh::decode<Health>(envelope.body);
                            if (envelope.kind == Kind::health && health)
                              heard_[from] = {*health, Clock::now()};
                          }}),
      ticker_(node.loop(), kPeriod, [this](Instant) { tick(); }) {
  store.on_leadership([this](std::optional<store::Term>) {
    roster_.reset();
    tick();
  });
  node.add_status("ledger", [this] { return station_.status(); });
  node.api().add("GET", "/v1/ledger", [this](const http::Request&, const http::Respond& respond) {
    respond(roster_ ? Response::json(describe()) : Response::error(503, kNotReady));
  });
  for (const bool retired : {true, false}) {
    node.api().add(
        "POST", retired ? "/v1/ledger/retire" : "/v1/ledger/reinstate",
        [this, retired](const auto& request, const auto& respond) { retire(request, retired, respond); });
  }
  node.api().add("POST", "/v1/ledger/force-change", std::bind_front(&ControllerEnd::force_change, this));
}

void ControllerEnd::tick() {
  if (!roster_) return load();
  const std::string message = wrap(Kind::roster, *roster_);
  for (const config::Member* member : node_.config().members()) {
    if (member->role != config::Role::site && station_.reachable(member->id))
      station_.send(member->id, message);
  }
  if (is_ready()) follow_config();
}

void ControllerEnd::load() {
  if (!store_.term() || std::exchange(busy_, true)) return;
  store_.read(
      kStoreKey, [this, term = store_.term()](const std::optional<std::vector<store::Entry>>& entries) {
        busy_ = false;
        if (!entries || term != store_.term()) return;
        const auto stored = entries->empty() ? std::nullopt : unwrap(as_bytes(entries->front().value));
        roster_ = stored ? mesh::decode<Roster>(stored->body) : Roster();
        // A store restored from a backup may be behind what the nodes were told.
        if (roster_ && station_.roster().version() > roster_->version()) {
          roster_ = station_.roster();
        }
        if (roster_) tick();
      });
}

Roster ControllerEnd::in_force() const {
  return roster_->version() > 0 ? *roster_ : roster_of(node_.config());
}

std::optional<Health> ControllerEnd::health_of(NodeId id) const {
  const auto heard = heard_.find(id);
  const bool current = heard != heard_.end() && Clock::now() - heard->second.at < 3 * kPeriod &&
                       heard->second.health.roster_version() >= roster_->version();
  return current ? std::optional(heard->second.health) : std::nullopt;
}

void ControllerEnd::follow_config() {
  const Roster wish = roster_of(node_.config());
  const std::optional<Roster> next = roster_->version() > 0 ? step_toward(*roster_, wish) : wish;
  const std::string earlier = std::exchange(obstacle_, next ? obstacle(*next) : "");
  if (!obstacle_.empty() && obstacle_ != earlier && roster_->version() > 0)
    spdlog::warn("the ledger's voters stay as they are, though mesh.toml has changed: {}", obstacle_);
  if (next && obstacle_.empty()) commit(*next, [](const Response&) {});
}

// Keyed requests stop until every voter has merged, so a change waits until they all can. The first roster
// waits for that merge too: until then a mistake in the file can simply be mended.
std::string ControllerEnd::obstacle(const Roster& next) const {
  const bool is_first = roster_->version() == 0;
  const Layout layout(next);
  if (!is_first && layout.id() == Layout(*roster_).id()) return {};
  if (std::string danger = obstacle_to(in_force(), next, std::bind_front(&ControllerEnd::health_of, this));
      !danger.empty())
    return danger;
  const std::uint64_t wish = wish_of(node_.config());
  for (const NodeId id : layout.members()) {
    const std::optional<Health> health = health_of(id);
    if (!health || (is_first && !health->voting())) return fmt::format("{} is not up", name_in(next, id));
    if (health->wish() != wish) return fmt::format("{} has another mesh.toml", name_in(next, id));
  }
  return {};
}

// If every other voter is voting, they hold every claim between them, and nothing is lost with this origin.
void ControllerEnd::check_retirement(const Roster::Origin& origin, bool force) const {
  const Roster roster = in_force();
  if (std::ranges::count(roster.origins(), false, &Roster::Origin::retired) == 1)
    throw InputError("{} is the last origin", origin.name());
  const Layout layout(roster);
  for (const NodeId id : layout.members()) {
    if (force || is_voting(id) || std::ranges::count(origin.gateways(), id.value, &Roster::Node::id) > 0)
      continue;
    throw InputError(
        "{} is not voting, so some keys may be known only to {}. Retiring it now needs force, and a retry "
        "with such a key would then run a second time",
        name_in(roster, id), origin.name());
  }
}

void ControllerEnd::retire(const http::Request& request, bool retired, const http::Respond& respond) {
  const http::Json fields = request.json();
  const std::string name = fields.at("origin");
  if (!is_ready()) return respond(Response::error(503, kNotReady));
  Roster next = in_force();
  Roster::Origin* origin = find_origin(next, name);
  if (origin == nullptr || (!retired && node_.config().find_origin(name) == nullptr))
    throw InputError("the ledger has no origin called {}", name);
  if (origin->retired() == retired) return respond(Response::json(describe()));
  if (retired) check_retirement(*origin, fields.value("force", false));
  origin->set_retired(retired);
  note_leaving_controllers(in_force(), next);
  spdlog::warn("{} {} {} in the ledger", request.user, retired ? "retires" : "reinstates", name);
  commit(std::move(next), respond);
}

void ControllerEnd::force_change(const http::Request& request, const http::Respond& respond) {
  if (!is_ready()) return respond(Response::error(503, kNotReady));
  const std::optional<Roster> next = step_toward(in_force(), roster_of(node_.config()));
  if (!next) throw InputError("the ledger's voters are already those of mesh.toml");
  spdlog::warn("{} forces a change of the ledger's voters, although {}", request.user, obstacle_);
  commit(*next, respond);
}

void ControllerEnd::commit(Roster next, const http::Respond& respond) {
  next.set_version(roster_->version() + 1);
  for (const auto& [id, heard] : heard_)
    next.set_version(std::max(next.version(), heard.health.roster_version() + 1));
  busy_ = true;
  const store::Term term = *store_.term();
  store_.write(term, {.puts = {{kStoreKey, wrap(Kind::roster, next)}}},
               [this, next, term, respond](bool committed) {
                 busy_ = false;
                 if (!committed || store_.term() != term) return respond(Response::error(503, kNotReady));
                 roster_ = next;
                 obstacle_.clear();
                 tick();
                 respond(Response::json(describe()));
               });
}

http::Json ControllerEnd::describe() const {
  const Roster roster = in_force();
  const Layout layout(roster);
  std::map<std::string, bool> voting;
  for (const NodeId id : layout.members()) voting[name_in(roster, id)] = is_voting(id);
  http::Json ledger{{"seats", layout.seat_count()},
                    {"majority", layout.majority()},
                    {"retention_s", to_seconds(node_.config().ledger.retention)},
                    {"roster_version", roster.version()},
                    {"retired", http::Json::array()}};
  for (const auto& [name, votes] : voting) ledger["voters"].push_back({{"name", name}, {"voting", votes}});
  for (const Roster::Origin& origin : roster.origins()) {
    if (origin.retired()) ledger["retired"].push_back(origin.name());
  }
  if (!obstacle_.empty() && roster.version() > 0) ledger["change_held_back"] = obstacle_;
  return ledger;
}

}  // namespace seawall::ledger
