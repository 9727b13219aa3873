#include "ledger/overseer.hpp"

#include <spdlog/spdlog.h>

namespace seawall::ledger {
namespace {

using http::Response;

constexpr const char* kStoreKey = "ledger/retirements";
constexpr std::string_view kNotReady = "the leading controller is not ready";
constexpr Duration kPeriod = 1s;

std::set<std::string> names_in(const Retirements& retirements) {
  return {retirements.origins().begin(), retirements.origins().end()};
}

}  // namespace

Overseer::Overseer(node::Node& node, store::Store& store)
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
    retirements_.reset();
    tick();
  });
  node.add_status("ledger", [this] { return station_.status(); });
  node.api().add("GET", "/v1/ledger", [this](const http::Request&, const http::Respond& respond) {
    respond(retirements_ ? Response::json(describe()) : Response::error(503, kNotReady));
  });
  for (const bool retire : {true, false}) {
    node.api().add(
        "POST", retire ? "/v1/ledger/retire" : "/v1/ledger/reinstate",
        [this, retire](const auto& request, const auto& respond) { change(request, retire, respond); });
  }
}

void Overseer::tick() {
  if (!retirements_) return load();
  const std::string message = wrap(Kind::retirements, *retirements_);
  for (const config::Member* member : node_.config().members()) {
    if (member->role != config::Role::site && station_.reachable(member->id))
      station_.send(member->id, message);
  }
}

void Overseer::load() {
  if (!store_.term() || std::exchange(busy_, true)) return;
  store_.read(
      kStoreKey, [this, term = store_.term()](const std::optional<std::vector<store::Entry>>& entries) {
        busy_ = false;
        if (!entries || term != store_.term()) return;
        const auto stored = entries->empty() ? std::nullopt : unwrap(as_bytes(entries->front().value));
        retirements_ = stored ? mesh::decode<Retirements>(stored->body) : Retirements();
        // A store restored from a backup may be behind what the nodes were told.
        if (retirements_ && station_.retirements().version() > retirements_->version()) {
          retirements_ = station_.retirements();
        }
        if (retirements_) tick();
      });
}

bool Overseer::is_voting(NodeId id) const {
  const auto heard = heard_.find(id);
  return heard != heard_.end() && Clock::now() - heard->second.at < 3 * kPeriod &&
         heard->second.health.voting() &&
         heard->second.health.retirements_version() >= retirements_->version();
}

// If every other voter is voting, they hold every claim between them, and nothing is lost with this origin.
void Overseer::check_retirement(const std::string& origin, bool force) const {
  std::set<std::string> retired = names_in(*retirements_);
  const Layout layout(node_.config(), retired);
  if (!retired.insert(origin).second) return;
  if (Layout(node_.config(), retired).seat_count() == 0) throw InputError("{} is the last origin", origin);
  for (const NodeId id : layout.members()) {
    const config::Gateway* gateway = node_.config().find_gateway(id);
    if (force || is_voting(id) || (gateway != nullptr && gateway->origin == origin)) continue;
    throw InputError(
        "{} is not voting, so some keys may be known only to {}. Retiring it now needs force, and a retry "
        "with "
        "such a key would then run a second time",
        node_.config().find_member(id)->name, origin);
  }
}

void Overseer::change(const http::Request& request, bool retire, const http::Respond& respond) {
  const http::Json fields = request.json();
  const std::string origin = fields.at("origin");
  if (!retirements_ || !store_.term() || busy_) return respond(Response::error(503, kNotReady));
  std::set<std::string> retired = names_in(*retirements_);
  if (node_.config().find_origin(origin) == nullptr && !retired.contains(origin)) {
    throw InputError("the mesh has no origin called {}", origin);
  }
  if (retire) check_retirement(origin, fields.value("force", false));
  if (retire ? !retired.insert(origin).second : retired.erase(origin) == 0)
    return respond(Response::json(describe()));

  Retirements next;
  next.set_version(retirements_->version() + 1);
  for (const auto& [id, heard] : heard_)
    next.set_version(std::max(next.version(), heard.health.retirements_version() + 1));
  next.mutable_origins()->Add(retired.begin(), retired.end());
  spdlog::warn("{} {} {} in the ledger", request.user, retire ? "retires" : "reinstates", origin);
  busy_ = true;
  const store::Term term = *store_.term();
  store_.write(term, {.puts = {{kStoreKey, wrap(Kind::retirements, next)}}},
               [this, next, term, respond](bool committed) {
                 busy_ = false;
                 if (!committed || store_.term() != term) return respond(Response::error(503, kNotReady));
                 retirements_ = next;
                 tick();
                 respond(Response::json(describe()));
               });
}

http::Json Overseer::describe() const {
  const std::set<std::string> retired = names_in(*retirements_);
  const Layout layout(node_.config(), retired);
  http::Json voters = http::Json::array();
  for (const config::Member* member : node_.config().members()) {
    if (layout.members().contains(member->id))
      voters.push_back({{"name", member->name}, {"voting", is_voting(member->id)}});
  }
  return {{"seats", layout.seat_count()},
          {"majority", layout.majority()},
          {"retention_s", to_seconds(node_.config().ledger.retention)},
          {"retired", retired},
          {"voters", voters}};
}

}  // namespace seawall::ledger
