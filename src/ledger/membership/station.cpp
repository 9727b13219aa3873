#include "ledger/membership/station.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/udp.hpp>

#include "base/asio_address.hpp"
#include "ledger/health.hpp"
#include "ledger/membership/roster.hpp"

namespace seawall::ledger {
namespace {

using config::Role;

constexpr const char* kNoKeeper =
    "a controller or a site that can store how far its ledger has got, so its votes for new keys do not "
    "count";

Path roster_file(const node::Node& node) {
  return node.directories().state / "ledger-roster";
}

/// It begins with a hash of the rest and of the mesh's authority.
std::string encode_for_disk(const Roster& roster, std::uint64_t authority) {
  const std::string stored = encode_stored(roster);
  std::string bytes;
  put(bytes, stable_hash(stored) ^ authority);
  return bytes + stored;
}

std::optional<Roster> decode_from_disk(std::string_view bytes, std::uint64_t authority) {
  const auto hash = take<std::uint64_t>(bytes);
  return hash == (stable_hash(bytes) ^ authority) ? decode_stored(bytes) : std::nullopt;
}

std::optional<Duration> round_trip_to(const mesh::Peer* peer) {
  if (peer == nullptr) return std::nullopt;
  return peer->reachable ? peer->round_trip : Duration::max();
}

/// Unlike getifaddrs(), this never waits for the kernel's routing lock.
bool is_on_this_host(const IpAddress& address) {
  const auto endpoint = to_asio<asio::ip::udp::endpoint>({address, 0});
  const UniqueFd probe(::socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return probe && ::bind(probe.get(), endpoint.data(), endpoint.size()) == 0;
}

Receipts::Nodes nodes_in(const config::MeshConfig& mesh) {
  Receipts::Nodes nodes;
  for (const config::Member* member : mesh.members()) {
    if (member->role == Role::controller) nodes.controllers.insert(member->id);
    if (member->role == Role::site) nodes.sites.insert(member->id);
    if (is_on_this_host(member->address)) nodes.local.insert(member->id);
  }
  return nodes;
}

std::string_view state_of(const VoterThread::Status& voter) {
  if (!voter.disk_error.empty()) return "disk failed";
  if (voter.is_opening) return "opening";
  if (voter.full) return "full";
  if (voter.ranges.none()) return "not voting";
  return voter.lacking_keys.any() ? "merging" : "voting";
}

}  // namespace

Station::Station(node::Node& node, Handlers handlers)
    : node_(node),
      handlers_(std::move(handlers)),
      authority_(node.authority()),
      receipts_(node.self().id, secret_number(),
                {.round_trip = [&node](NodeId id) { return round_trip_to(node.mesh().find_peer(id)); },
                 .send = std::bind_front(&Station::send_for_voter, this)}),
      reporter_(node.loop(), 100ms, [this](Instant now) { report(now); }) {
  load_roster();
  if (node.self().role == Role::controller) keeper_.emplace(node);
  node.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    const auto envelope = unwrap(as_text(bytes));
    const bool is_from_keeper = from.role == Role::site && envelope &&
                                (envelope->kind == Kind::reaches || envelope->kind == Kind::receipt);
    if (from.role == Role::gateway || from.role == Role::controller || is_from_keeper)
      receive(from, as_text(bytes));
  });
  node.mesh().on_session([this](const mesh::Peer& peer) { handle_session(peer); });
  node.add_need("its part of the ledger", [this] {
    const http::Json voter = status();
    return voter["voter"] == "no seat" || (voter["voter"] == "voting" && voter["has_all_answers"]);
  });
  node.add_need(kNoKeeper, [this] { return !receipts_.is_overdue(Clock::now()); });
  node.on_reload([this] { seat_voter(); });
  // Its ranges then move while it still votes.
  node.on_shutdown([this](const std::function<void()>& done) {
    is_stopping_ = true;
    report(Clock::now());
    done();
  });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
  seat_voter();
}

// The voters are safe without it. It lets them put right a controller whose store has gone back in time. So
// would one that is damaged, or that another mesh has left on this disk, if it were believed.
void Station::load_roster() {
  const Path file = roster_file(node_);
  const std::string bytes = std::filesystem::exists(file) ? read_file(file) : "";
  roster_ = decode_from_disk(bytes, authority_).value_or(Roster());
  unproven_ = decode_stored(bytes).value_or(Roster());
  if (Layout(roster_).all_voters().contains(node_.self().id)) receipts_.expect_reach();
}

bool Station::reachable(NodeId id) const {
  const mesh::Peer* peer = node_.mesh().find_peer(id);
  return id == node_.self().id || (peer != nullptr && peer->reachable);
}

void Station::send(mesh::Address to, std::string_view bytes) {
  const mesh::Peer self{.id = node_.self().id, .role = node_.self().role};
  if (to == self.address()) return receive(self, bytes);
  node_.mesh().send_message(to, mesh::Topic::ledger, as_bytes(bytes));
}

void Station::send_for_voter(NodeId to, std::string_view bytes) {
  unwrap(bytes)->kind == Kind::reach ? send(to, bytes) : voter_->release({to, std::string(bytes)});
}

void Station::receive(const mesh::Peer& from, std::string_view bytes) {
  const auto envelope = unwrap(bytes);
  if (!envelope) return;
  const Kind kind = envelope->kind;
  if (kind == Kind::reaches) {
    if (voter_) voter_->deliver_reaches(from.id, bytes);
    if (!voter_) early_reaches_[from.id] = bytes;
    if (keeper_) handlers_.on_message(from, *envelope);
  } else if (kind == Kind::reach) {
    if (keeper_) keeper_->receive(from.id, envelope->body);
  } else if (kind == Kind::receipt) {
    receipts_.handle_receipt(from.id, envelope->body);
  } else if (is_roster(kind)) {
    if (const auto roster = read_roster(*envelope, roster_.version()).news) follow(*roster);
  } else if (handlers_.on_message) {
    handlers_.on_message(from, *envelope);
  }
}

void Station::handle_session(const mesh::Peer& peer) {
  if (keeper_ && peer.role != Role::site) send(peer.id, keeper_->message());
  receipts_.handle_session(peer.id);
  if (peer.role == Role::site) return;
  send(peer.id, RosterMessage(roster_).for_peer(peer));
  next_report_ = {};
  if (handlers_.on_session) handlers_.on_session(peer.id);
}

// Everyone hands it on, so a controller that dies in mid-announcement splits nobody.
void Station::follow(const Roster& roster) {
  if (roster.version() <= roster_.version()) return;
  const bool is_outdated =
      roster.ledger() != 0 && roster.ledger() == unproven_.ledger() && roster.version() < unproven_.version();
  roster_ = is_outdated ? unproven_ : roster;
  const RosterMessage message(roster_);
  for (const Role role : {Role::gateway, Role::controller}) {
    for (const mesh::Peer& peer : node_.mesh().peers(role)) send(peer.id, message.for_peer(peer));
  }
  seat_voter();
  if (handlers_.on_roster) handlers_.on_roster();
  const auto save = [file = roster_file(node_), bytes = encode_for_disk(roster_, authority_)] {
    write_file(file, bytes);
    return true;
  };
  saver_.run(save, [](const Outcome<bool>& saved) {
    if (!saved.value) spdlog::warn("{}", saved.error);
  });
}

// A voter that is no longer needed runs on, so that its keys expire.
void Station::seat_voter() {
  const NodeId self = node_.self().id;
  const Roster wish = roster_of(node_.config());
  wish_ = hash_of(wish);
  const bool is_needed = node_.self().role == Role::gateway || roster_.controllers_leaving() ||
                         Seats(with_nodes_of(wish, roster_)).nodes().contains(self) ||
                         Seats(roster_).nodes().contains(self) || Layout(roster_).all_voters().contains(self);
  if (is_needed && !voter_) start_voter();
  if (!voter_) return;
  receipts_.configure(nodes_in(node_.config()), Layout(roster_));
  voter_->configure(node_.config().ledger, {receipts_.are_needed(), roster_.version()});
  voter_->follow(roster_);
}

void Station::start_voter() {
  const auto on_loop = [this](auto handler) {
    return [&loop = node_.loop(), guarded = lifetime_.guard(handler)](auto value) {
      seawall::post(loop, [call = guarded, value = std::move(value)]() mutable { call(std::move(value)); });
    };
  };
  VoterLane::Handlers handlers{
      .on_roster = on_loop([this](const Roster& roster) { follow(roster); }),
      .on_reach = on_loop([this](Letters letters) { receipts_.send(std::move(letters), Clock::now()); })};
  const bool has_copies = Seats(roster_.version() > 0 ? roster_ : unproven_).count() > 1;
  BookmarkFile bookmark(node_.directories().runtime / "ledger-bookmark");
  // With an older roster, that run could vote in a term that it has been seen to leave.
  if (bookmark.last().roster_version > roster_.version()) bookmark.write({});
  voter_.emplace(node_.lanes().open_lane(mesh::kVoterLane), node_.directories().state / "ledger", has_copies,
                 node_.config().ledger, std::move(handlers), roster_, std::move(bookmark));
  if (keeper_) voter_->deliver_reaches(node_.self().id, keeper_->message());
  for (const auto& [keeper, reaches] : std::exchange(early_reaches_, {}))
    voter_->deliver_reaches(keeper, reaches);
}

void Station::watch_disk(const VoterThread::Status& voter, Instant now) {
  if (voter.is_opening || !disk_.begin_trial(voter.published, now)) return;
  const auto write = [file = node_.directories().state / "ledger" / "trial"] {
    write_file(file, "trial\n");
    return std::filesystem::remove(file);
  };
  disk_trials_.run(write, [this](const Outcome<bool>&) { disk_.end_trial(Clock::now()); });
}

void Station::report(Instant now) {
  const VoterThread::Status voter = voter_status().value_or(VoterThread::Status());
  receipts_.tick(voter, now);
  watch_disk(voter, now);
  // Like one that is stopping, a slow voter is seated only where there is no majority without it.
  Health fields = health_of(voter, wish_, is_stopping_ || disk_.is_slow(now));
  for (const NodeId keeper : receipts_.awaited(voter)) {
    if (voter.kept.contains(keeper) && receipts_.is_forgotten(voter)) continue;
    const config::Member* member = node_.config().find_member(keeper);
    const std::string name = member != nullptr ? member->name : "a deleted site";
    fields.add_awaited_keepers(voter.kept.contains(keeper) ? "the lost disk of " + name : name);
  }
  if (fields.awaited_keepers().empty() && receipts_.is_forgotten(voter))
    fields.add_awaited_keepers("a controller or site that remembers it");
  if (has_resigned_) fields.clear_is_stopping();
  if (handlers_.on_report) handlers_.on_report(fields);
  std::string health = wrap(Kind::health, fields);
  if (health == reported_ && now < next_report_) return;
  reported_ = std::move(health);
  next_report_ = now + 1s;
  for (const config::Controller& controller : node_.config().controllers) {
    if (reachable(controller.id)) send(controller.id, reported_);
  }
}

std::optional<VoterThread::Status> Station::voter_status() const {
  return voter_ ? std::optional(voter_->status()) : std::nullopt;
}

http::Json Station::status() const {
  const bool has_seat = roster_.version() == 0 || Seats(roster_).nodes().contains(node_.self().id);
  if (!voter_ || !has_seat) return {{"voter", "no seat"}};
  const VoterThread::Status voter = voter_->status();
  http::Json status{{"voter", state_of(voter)},
                    {"bytes", voter.size_bytes},
                    {"ranges", voter.ranges.count()},
                    {"has_all_answers", voter.run != 0 && voter.lacking_answers.none()}};
  if (receipts_.is_overdue(Clock::now())) status["error"] = fmt::format("it lacks {}", kNoKeeper);
  if (disk_.is_slow(Clock::now())) status["error"] = "its disk takes over a second for a write";
  if (!voter.disk_error.empty()) status["error"] = voter.disk_error;
  for (const NodeId id : voter.awaited) status["waits_for"].push_back(name_in(roster_, id));
  return status;
}

void Station::collect(node::Metrics& metrics) const {
  if (status()["voter"] == "no seat") return;
  const VoterThread::Status voter = voter_->status();
  metrics.gauge("ledger_voting", "1 while this node votes on new keys.",
                voter.run != 0 && !voter.full && voter.ranges.any() ? 1 : 0);
  metrics.gauge("ledger_ranges", "Of 256 ranges of keys, those that this node votes on.",
                voter.ranges.count());
  metrics.gauge("ledger_merging_ranges", "Those of its ranges whose keys or answers it is still copying.",
                voter.lacking_answers.count());
  metrics.gauge("ledger_bytes", "The size of this node's copy of the ledger.", voter.size_bytes);
  metrics.counter("ledger_merged_updates_total", "Updates read from other voters' logs.",
                  voter.copied_records);
}

}  // namespace seawall::ledger
