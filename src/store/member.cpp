#include "store/member.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "store/marks.hpp"
#include "store/sockets.hpp"
#include "store/write_ahead_log.hpp"

namespace seawall::store {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr Duration kBeaconLifetime = 1500ms;
constexpr Duration kRetryPause = 500ms;

Path make_folder(const Path& folder) {
  create_directories(folder);
  permissions(folder, std::filesystem::perms::owner_all);
  return folder;
}

template <class Call>
auto try_call(Call call) -> std::optional<decltype(call())> {
  try {
    return call();
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

Member::Member(node::Node& node, Force force)
    : node_(node),
      data_(node.directories().state / "etcd"),
      sockets_(make_folder(node.directories().runtime / "etcd")),
      thread_(node.loop(), 1),
      bridge_(node, sockets_),
      own_{node.self().id, Phase::waiting, read_log_position(data_)},
      last_unstalled_(Clock::now()),
      ticker_(node.loop(), kStepInterval, [this](Instant now) { step(now); }) {
  node.mesh().on_receive(mesh::Topic::store, std::bind_front(&Member::receive, this));
  if (force == Force::yes) {
    spdlog::warn("taking this disk as the whole store; changes that only other controllers held are lost");
    commit_whole_log(data_);
    start_etcd({node.self().name}, Start::forced);
  }
}

EtcdClient Member::client_of(const std::string& controller) const {
  return EtcdClient(sockets_ / socket_name(controller, Door::client));
}

std::optional<config::NodeId> Member::leader() const {
  if (!status_) return std::nullopt;
  const auto leader = std::ranges::find(members_, status_->leader, &EtcdMember::id);
  return leader == members_.end() ? std::nullopt : std::optional(config::node_id(leader->controller));
}

bool Member::may_lead(Instant now) const {
  return status_ && status_->leader == status_->id &&
         std::ranges::count(standings(now), Phase::resuming, &Standing::phase) == 0;
}

void Member::witness(Mark mark, Instant began, std::function<void(Proof)> done) {
  const Instant now = Clock::now();
  witnesses_.await(mark, began, now, std::move(done));
  ask_gateways(now);
}

std::string_view Member::describe() const {
  constexpr std::array kWords = {"absent", "waiting", "founding", "no quorum", "serving", "resuming"};
  if (is_outdated_) return "outdated";
  if (own_.phase == Phase::running && serving_peer(Clock::now())) return "catching up";
  return kWords.at(static_cast<size_t>(own_.phase));
}

void Member::receive(const mesh::Peer& from, ByteView payload) {
  if (from.role == config::Role::gateway) {
    if (const auto answer = mesh::decode<wire::MarkExchange>(payload))
      witnesses_.hear(from.id, from_wire(answer->mark()), Instant(answer->asked_ns() * 1ns), Clock::now());
  }
  if (from.role != config::Role::controller) return;
  const auto envelope = mesh::decode<wire::Envelope>(payload);
  if (!envelope) return;
  if (envelope->has_chunk()) {
    // One that was only paused or cut off could win the election with a shorter log.
    if (!left_out_.contains(from.id)) bridge_.receive(from.id, envelope->chunk());
    return;
  }
  const wire::Beacon& beacon = envelope->beacon();
  Standing standing{from.id, static_cast<Phase>(beacon.phase())};
  if (beacon.knows_log()) standing.log = {beacon.log_term(), beacon.log_index()};
  heard_[from.id] = {standing, Clock::now()};
}

void Member::send_beacons() {
  wire::Envelope envelope;
  wire::Beacon& beacon = *envelope.mutable_beacon();
  beacon.set_phase(static_cast<std::uint32_t>(own_.phase));
  beacon.set_knows_log(own_.log.has_value());
  beacon.set_log_term(own_.log.value_or(LogPosition{}).term);
  beacon.set_log_index(own_.log.value_or(LogPosition{}).index);
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::controller)) {
    node_.mesh().send_datagram(peer.id, mesh::Topic::store, as_bytes(envelope.SerializeAsString()));
  }
}

void Member::ask_gateways(Instant now) {
  wire::MarkExchange question;
  question.set_asked_ns(now.time_since_epoch() / 1ns);
  // A former leader's mark would pass for proof at a gateway that has lost its disk.
  if (may_lead(now)) *question.mutable_mark() = to_wire(witnesses_.committed());
  const std::string payload = question.SerializeAsString();
  std::vector<config::NodeId> gateways;
  size_t reachable = 0;
  for (const config::Gateway* gateway : node_.config().gateways()) {
    gateways.push_back(gateway->id);
    const mesh::Peer* peer = node_.mesh().find_peer(gateway->id);
    if (peer == nullptr) continue;
    reachable += peer->reachable ? 1 : 0;
    node_.mesh().send_datagram(gateway->id, mesh::Topic::store, as_bytes(payload));
  }
  witnesses_.set_gateways(std::move(gateways));
  witnesses_.tick(reachable, now);
}

std::vector<Standing> Member::standings(Instant now) const {
  std::vector<Standing> all;
  for (const config::Controller& controller : node_.config().controllers) {
    const auto heard = heard_.find(controller.id);
    const bool is_fresh = heard != heard_.end() && now - heard->second.at < kBeaconLifetime;
    all.push_back(is_fresh ? heard->second.standing : Standing{controller.id});
    if (controller.id == own_.controller) all.back() = own_;
  }
  return all;
}

std::optional<EtcdClient> Member::serving_peer(Instant now) const {
  for (const Standing& other : standings(now)) {
    if (other.phase == Phase::serving && other.controller != own_.controller) {
      return client_of(node_.config().find_member(other.controller)->name);
    }
  }
  return std::nullopt;
}

void Member::follow_absences(Instant now) {
  std::set<config::NodeId> absent;
  for (const Standing& one : standings(now)) {
    if (one.phase == Phase::absent) absent.insert(one.controller);
  }
  if (std::exchange(absent_, absent) != absent || status_ || serving_peer(now)) last_unstalled_ = now;
  if (!is_busy_ && !std::ranges::includes(absent_, left_out_)) {
    spdlog::info("an absent controller is back, so the store starts again with it");
    stop_etcd();
  }
}

void Member::step(Instant now) {
  if (const auto exit_code = etcd_ ? etcd_->poll() : std::nullopt; exit_code && !is_busy_) {
    spdlog::error("etcd exited with {}", *exit_code);
    stop_etcd();
    next_step_ = now + kRetryPause;
  }
  send_beacons();
  ask_gateways(now);
  follow_absences(now);
  if (is_busy_ || now < next_step_) return;
  etcd_ ? inspect(now) : enter(now);
}

void Member::enter(Instant now) {
  std::vector<std::string> everyone;
  for (const auto& controller : node_.config().controllers) everyone.push_back(controller.name);
  const Entrance entrance = choose_entrance(own_.controller, standings(now), now - last_unstalled_,
                                            witnesses_.testimony(last_unstalled_));
  const bool was_outdated = std::exchange(is_outdated_, entrance == Entrance::outdated);
  switch (entrance) {
    case Entrance::wait:
      return;
    case Entrance::outdated:
      if (!was_outdated)
        spdlog::error("only an absent controller has the store's last writes; waiting for it");
      return;
    case Entrance::found:
      spdlog::info("founding the store");
      remove_all(data_);
      start_etcd(everyone, Start::founding);
      own_.phase = Phase::founding;
      return;
    case Entrance::resume:
      spdlog::info("resuming the store from this disk, with {} of {} controllers present",
                   everyone.size() - absent_.size(), everyone.size());
      start_etcd(everyone, Start::existing);
      left_out_ = absent_;
      if (!left_out_.empty()) own_.phase = Phase::resuming;
      return;
    case Entrance::rejoin:
      return rejoin(serving_peer(now).value());
  }
}

void Member::rejoin(const EtcdClient& peer) {
  is_busy_ = true;
  const auto replace_old_self = [peer, self = node_.self().name, all = standings(Clock::now())] {
    const std::vector<EtcdMember> members = peer.members();
    // The others believe in a dead leader until their election, and what they pass on to it is lost.
    const auto leader = std::ranges::find(members, peer.status().leader, &EtcdMember::id);
    if (leader == members.end() || leader->controller == self) throw Error("it has no new leader");
    // etcd has room for one learner, so one that died half way must give up its place.
    for (const EtcdMember& member : members) {
      const auto standing = std::ranges::find(all, config::node_id(member.controller), &Standing::controller);
      const bool is_absent = standing != all.end() && standing->phase == Phase::absent;
      if (member.controller == self || (member.is_learner && is_absent)) peer.remove(member.id);
    }
    return peer.add_learner(self);
  };
  thread_.run(replace_old_self, [this](const Outcome<std::vector<EtcdMember>>& members) {
    is_busy_ = false;
    if (!members.value) {
      spdlog::debug("cannot rejoin the store yet: {}", members.error);
      next_step_ = Clock::now() + kRetryPause;
      return;
    }
    spdlog::info("rejoining the store, without a vote until this controller has caught up");
    std::vector<std::string> cluster;
    for (const EtcdMember& member : *members.value) {
      cluster.push_back(member.controller);
      if (member.controller == node_.self().name) joined_as_ = member.id;
    }
    remove_all(data_);
    start_etcd(cluster, Start::existing);
  });
}

void Member::inspect(Instant now) {
  is_busy_ = true;
  // Raft drops a change of members that meets another, so only the first of those that resume makes one.
  const std::vector<Standing> all = standings(now);
  const auto first = std::ranges::find(all, Phase::resuming, &Standing::phase);
  const bool removes = first != all.end() && first->controller == own_.controller;
  const auto look = [own = client(), peer = serving_peer(now), known = members_, data = data_,
                     joined_as = joined_as_, left_out = left_out_, removes] {
    Inspection found{.status = try_call([&] { return own.status(); }), .members = known};
    if (found.status && found.status->leader != MemberId{} && !found.status->is_learner) {
      const bool knows_leader = std::ranges::count(known, found.status->leader, &EtcdMember::id) > 0;
      if (!knows_leader || !left_out.empty()) found.members = own.members();
      for (const EtcdMember& member : found.members) {
        if (!left_out.contains(config::node_id(member.controller))) continue;
        if (!removes) return Inspection{};
        own.remove(member.id);
      }
      return found;
    }
    if (!peer) {
      found.log = read_log_position(data);
    } else if (const std::optional<MemberId> id = found.status ? found.status->id : joined_as) {
      // A new member answers no call until it has applied its own entry in the log. If that came inside a
      // snapshot, it notices only after 8 s. Its vote need not wait for that.
      const std::vector<EtcdMember> members = peer->members();
      const auto own_entry = std::ranges::find(members, *id, &EtcdMember::id);
      found.was_removed = own_entry == members.end();
      if (!found.was_removed && own_entry->is_learner) {
        peer->promote(*id);
        spdlog::info("this controller has its vote again");
      }
    }
    found.status.reset();
    return found;
  };
  thread_.run(look, [this](Outcome<Inspection> outcome) {
    is_busy_ = false;
    adopt(std::move(outcome.value).value_or(Inspection{}));
  });
}

void Member::adopt(Inspection inspection) {
  if (inspection.was_removed) return stop_etcd();
  status_ = inspection.status;
  members_ = std::move(inspection.members);
  own_.log = inspection.log;
  if (status_) left_out_.clear();
  if (status_ && own_.phase != Phase::serving) spdlog::info("the store is serving");
  if (!status_ && own_.phase == Phase::serving) spdlog::warn("the store has no quorum here");
  if (status_ || own_.phase == Phase::serving) own_.phase = status_ ? Phase::serving : Phase::running;
}

void Member::start_etcd(const std::vector<std::string>& cluster, Start start) {
  const std::string& self = node_.self().name;
  for (const Door door : {Door::peer, Door::client}) remove(sockets_ / socket_name(self, door));
  etcd_.emplace(prepare_etcd({.mesh = node_.config().name,
                              .self = self,
                              .cluster = cluster,
                              .start = start,
                              .data = data_,
                              .sockets = sockets_}));
  own_.phase = Phase::running;
}

void Member::stop_etcd() {
  etcd_.reset();
  status_.reset();
  joined_as_.reset();
  left_out_.clear();
  own_ = {own_.controller, Phase::waiting, read_log_position(data_)};
}

}  // namespace seawall::store
