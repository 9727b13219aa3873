#include "store/member.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "store/checksums.hpp"
#include "store/marks.hpp"
#include "store/seats.hpp"
#include "store/sockets.hpp"
#include "store/write_ahead_log.hpp"

namespace seawall::store {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr Duration kBeaconLifetime = 1500ms;
constexpr Duration kRetryPause = 500ms;
/// A forced controller insists for this long, in which it hears of any epoch that it must outrank.
constexpr Duration kForcingTime = 10s;
constexpr Duration kLongestStart = 120s;
/// A controller whose etcd does not start from its disk seems absent for this long, so that another may try.
constexpr Duration kSilence = 15s;
/// Two files of etcd's log. With less, a failure may be for want of room.
constexpr std::uintmax_t kEnoughRoomBytes = 128 << 20;
constexpr Duration kProbeInterval = 1s;
/// Longer than etcd takes to give up on one read.
constexpr Duration kProbePatience = 10s;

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
      disk_(node.directories().state, node.authority()),
      sockets_(make_folder(node.directories().runtime / "etcd")),
      thread_(node.loop(), 1),
      prober_(node.loop(), 1),
      bridge_(node, sockets_),
      own_{node.self().id, Phase::waiting, disk_.extent(), disk_.promised(), disk_.is_foreign()},
      founding_(node),
      last_unstalled_(Clock::now()),
      ticker_(node.loop(), kStepInterval, [this](Instant now) { step(now); }) {
  node.mesh().on_receive(mesh::Topic::store, std::bind_front(&Member::receive, this));
  bridge_.enter(own_.promised);
  if (force == Force::yes) force_until_ = Clock::now() + kForcingTime;
}

EtcdClient Member::client_of(const std::string& controller) const {
  return EtcdClient(sockets_ / socket_name(controller, Door::client));
}

std::optional<config::NodeId> Member::leader() const {
  if (!status_) return std::nullopt;
  const auto leader = std::ranges::find(members_, status_->leader, &EtcdMember::id);
  return leader == members_.end() ? std::nullopt : std::optional(config::node_id(leader->controller));
}

bool Member::has_quorum() const {
  return status_ && (epoch().is_forced || has_enough_voters(members_, node_.config().controllers.size()));
}

bool Member::hears_quorum() const {
  return has_quorum() && hears_most_voters(members_, standings(Clock::now()));
}

bool Member::has_joiner() const {
  return std::ranges::count(standings(Clock::now()), Phase::joining, &Standing::phase) > 0;
}

void Member::witness(Mark mark, WriteKind kind, Instant began, std::function<void(Proof)> done) {
  const Instant now = Clock::now();
  witnesses_.await(mark, began, now, std::move(done), kind);
  ask_gateways(now);
}

void Member::give_up_damaged_data(const std::string& key) {
  spdlog::error("this controller's copy of the store is damaged at {:?}, and is no longer used", key);
  attempt([&] {
    stop_etcd();
    disk_.clear();
    own_.disk.reset();
  });
}

bool Member::can_confirm() const {
  const Instant now = Clock::now();
  const size_t serving = std::ranges::count_if(standings(now), [&](const Standing& one) {
    return one.phase == Phase::serving && one.promised == epoch();
  });
  return witnesses_.can_confirm(epoch(), serving, now);
}

std::string_view Member::describe() const {
  if (is_outdated_) return "outdated";
  switch (own_.phase) {
    case Phase::serving:
      return has_quorum() ? "serving" : "resuming";
    case Phase::proposing:
    case Phase::resuming:
      return "resuming";
    case Phase::joining:
    case Phase::running:
      return serving_peer(Clock::now()) ? "catching up" : "no quorum";
    default:
      return "waiting";
  }
}

void Member::receive(const mesh::Peer& from, ByteView payload) {
  if (from.role == config::Role::gateway) {
    if (const auto answer = mesh::decode<wire::MarkExchange>(payload))
      witnesses_.hear(from.id, from_wire(answer->mark()), Instant(answer->asked_ns() * 1ns), Clock::now());
  }
  if (from.role != config::Role::controller) return;
  const auto envelope = mesh::decode<wire::Envelope>(payload);
  if (!envelope) return;
  if (envelope->has_chunk()) return bridge_.receive(from.id, envelope->chunk());
  const wire::Beacon& beacon = envelope->beacon();
  Standing standing{
      from.id, static_cast<Phase>(beacon.phase()), {}, from_wire(beacon.promised()), beacon.is_foreign()};
  if (beacon.knows_log())
    standing.disk = {from_wire(beacon.log_epoch()), {beacon.log_term(), beacon.log_index()}};
  heard_[from.id] = {standing, Clock::now()};
  if (standing.promised == epoch()) joiners_term_ = std::max(joiners_term_, Term{beacon.led_in_term()});
  if (standing.phase == Phase::serving)
    witnesses_.note_copy(from.id, {standing.promised, {.index = beacon.committed_index()}}, Clock::now());
}

void Member::send_beacons() {
  if (own_.phase == Phase::waiting && Clock::now() < silent_until_) return;
  wire::Envelope envelope;
  wire::Beacon& beacon = *envelope.mutable_beacon();
  beacon.set_phase(static_cast<std::uint32_t>(own_.phase));
  *beacon.mutable_promised() = to_wire(own_.promised);
  if (status_) beacon.set_committed_index(status_->committed.index);
  beacon.set_is_foreign(own_.is_foreign);
  beacon.set_led_in_term(witnesses_.committed().term.value);
  if (own_.disk) {
    beacon.set_knows_log(true);
    *beacon.mutable_log_epoch() = to_wire(own_.disk->epoch);
    beacon.set_log_term(own_.disk->log.term);
    beacon.set_log_index(own_.disk->log.index);
  }
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::controller)) {
    node_.mesh().send_datagram(peer.id, mesh::Topic::store, as_bytes(envelope.SerializeAsString()));
  }
}

void Member::ask_gateways(Instant now) {
  wire::MarkExchange question;
  question.set_asked_ns(now.time_since_epoch() / 1ns);
  // A former leader's mark would pass for proof at a gateway that has lost its disk.
  if (leads_etcd() && witnesses_.committed().epoch == epoch())
    *question.mutable_mark() = to_wire(witnesses_.committed());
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
  witnesses_.set_controllers(node_.config().controllers.size());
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
    if (other.phase == Phase::serving && other.promised == epoch() && other.controller != own_.controller) {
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
  const bool has_changed = std::exchange(absent_, absent) != absent;
  // One that returns may have forgotten a later promise, which only a new proposal is sure to outrank.
  if (has_changed && own_.phase == Phase::proposing) own_.phase = Phase::waiting;
  if (has_changed || status_ || serving_peer(now)) last_unstalled_ = now;
}

bool Member::has_room() const {
  std::error_code unknown;
  return space(node_.directories().state, unknown).available >= kEnoughRoomBytes;
}

void Member::fall_silent() {
  silent_until_ = Clock::now() + kSilence;
  awaits_room_ = !has_room();
}

void Member::step(Instant now) {
  if (awaits_room_ && now < silent_until_ && has_room()) silent_until_ = now;
  follow_absences(now);
  attempt([&] { advance(now); });
  send_beacons();
  ask_gateways(now);
  founding_.update(founding_view(now));
}

void Member::attempt(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::runtime_error& error) {
    spdlog::error("the store: {}", error.what());
    next_step_ = Clock::now() + kRetryPause;
    fall_silent();
    if (!etcd_) own_.phase = Phase::waiting;
  }
}

template <class Work, class Done>
void Member::run(Work work, Done done) {
  is_busy_ = true;
  thread_.run(std::move(work), [this, stops = stops_, done = std::move(done)](auto outcome) {
    is_busy_ = false;
    if (stops == stops_) attempt([&] { done(std::move(outcome)); });
  });
}

void Member::advance(Instant now) {
  watch_etcd(now);
  const Epoch latest = latest_epoch();
  if (latest > epoch() && own_.phase != Phase::waiting) {
    spdlog::info("the store is starting again from another disk");
    stop_etcd();
  }
  awaits_joiners_ &= !has_quorum();
  if (awaits_joiners_ && 2 * absent_.size() >= node_.config().controllers.size()) {
    // They may go on without it, and one may later forget that along with its disk.
    spdlog::info("the other controllers left before they had joined");
    stop_etcd();
  }
  if (now < next_step_) return;
  if (latest > epoch()) promise(latest);
  probe(now);
  if (is_busy_) return;
  if (!etcd_ && !own_.disk) own_.disk = disk_.extent();
  if (now < force_until_ && !etcd_) {
    spdlog::warn("taking this disk as the whole store; changes that only other controllers held are lost");
    Epoch forced = next_epoch(true);
    forced.is_forced = true;
    promise(forced);
    return resume(now);
  }
  enter(now);
  if (etcd_ && leads_etcd() && now >= next_tending_) tend_members(now);
  if (etcd_ && !is_busy_) inspect(now);
}

void Member::watch_etcd(Instant now) {
  if (!etcd_) return;
  const bool is_resuming = own_.phase == Phase::resuming;
  if (const auto exit_code = etcd_->poll()) {
    spdlog::error("etcd exited with {}", *exit_code);
  } else if (is_resuming && now > resume_by_) {
    spdlog::error("etcd does not start from this disk");
  } else if ((is_resuming || own_.phase == Phase::joining) && pulse_.has_stopped(*etcd_)) {
    spdlog::error("etcd hangs, and the other controllers may be waiting for it");
  } else {
    return;
  }
  if (is_resuming) fall_silent();
  next_step_ = now + kRetryPause;
  stop_etcd();
}

Founding::View Member::founding_view(Instant now) const {
  const std::vector<Standing> all = standings(now);
  Founding::View view{.has_store = std::ranges::any_of(all, &Standing::has_store),
                      .is_serving = std::ranges::count(all, Phase::serving, &Standing::phase) > 0,
                      .are_all_blank = std::ranges::all_of(all, &Standing::is_blank),
                      .is_remembered = witnesses_.newest_epoch().has_value()};
  for (const config::Controller& controller : node_.config().controllers) {
    if (absent_.contains(controller.id)) view.absent.push_back(controller.name);
  }
  return view;
}

Epoch Member::latest_epoch() const {
  Epoch latest = std::max(epoch(), witnesses_.newest_epoch().value_or(Epoch{}));
  for (const Standing& one : standings(Clock::now())) latest = std::max(latest, one.promised);
  return latest;
}

Epoch Member::next_epoch(bool founds) const {
  const std::int64_t unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  const std::uint64_t time =
      std::max<std::uint64_t>(std::max<std::int64_t>(unix_ms, 0), epoch().resumed_ms + 1);
  if (founds) return {time, time, own_.controller};
  return {epoch().founded_ms, time, own_.controller, false, epoch().replaces_another()};
}

void Member::promise(Epoch epoch) {
  stop_etcd();
  disk_.promise(epoch);
  own_.promised = epoch;
  bridge_.enter(epoch);
}

void Member::enter(Instant now) {
  const Entrance entrance =
      choose_entrance(own_, standings(now), now - last_unstalled_, witnesses_.testimony(last_unstalled_));
  const bool was_outdated = std::exchange(is_outdated_, entrance == Entrance::outdated);
  switch (entrance) {
    case Entrance::wait:
      return;
    case Entrance::outdated:
      if (!was_outdated)
        spdlog::error("only an absent controller has the store's last writes; waiting for it");
      return;
    case Entrance::found:
    case Entrance::propose: {
      const bool founds = entrance == Entrance::found;
      if (founds && !founding_.order()) return;
      if (now < silent_until_ && node_.config().controllers.size() > 1) return;
      // Only the gateways can tell lost disks from those that a new mesh's founding has yet to reach.
      const bool is_survivor = !founds && !own_.is_foreign && !founding_.order() &&
                               has_lost_a_quorum(standings(now), disk_.peers());
      const bool may_lack_writes = is_survivor && witnesses_.newest_epoch();
      if (is_survivor && !may_lack_writes && !witnesses_.have_all_answered()) return;
      Epoch next = next_epoch(founds || may_lack_writes);
      next.follows_forcing |=
          founds ? founding_.order() == Founding::Order::replacement : own_.is_foreign || may_lack_writes;
      promise(next);
      own_.phase = Phase::proposing;
      return;
    }
    case Entrance::resume: {
      const size_t all = node_.config().controllers.size();
      spdlog::info(own_.disk == Extent{}
                       ? "founding the store"
                       : fmt::format("resuming the store from this disk, with {} of {} controllers present",
                                     all - absent_.size(), all));
      return resume(now);
    }
    case Entrance::rejoin:
      return rejoin(serving_peer(now).value());
  }
}

void Member::resume(Instant now) {
  disk_.prepare_to_resume(epoch());
  start_etcd({node_.self().name}, Start::alone);
  own_.phase = Phase::resuming;
  awaits_joiners_ = !epoch().is_forced;
  resume_by_ = now + kLongestStart;
}

void Member::rejoin(const EtcdClient& peer) {
  own_.phase = Phase::joining;
  const auto replace_old_self = [peer, self = node_.self().name, all = standings(Clock::now())] {
    const std::vector<EtcdMember> members = peer.members();
    // The others believe in a dead leader until their election, and what they pass on to it is lost.
    const auto leader = std::ranges::find(members, peer.status().leader, &EtcdMember::id);
    if (leader == members.end() || leader->controller == self) throw Error("it has no new leader");
    const auto leaving = make_room(config::node_id(self), members, all);
    if (!leaving) throw Error("it is not this controller's turn");
    for (const MemberId member : *leaving) peer.remove(member);
    return peer.add_learner(self);
  };
  run(replace_old_self, [this](const Outcome<std::vector<EtcdMember>>& members) {
    if (members.value) return join(*members.value);
    spdlog::debug("cannot rejoin the store yet: {}", members.error);
    own_.phase = Phase::waiting;
    next_step_ = Clock::now() + kRetryPause;
  });
}

void Member::join(const std::vector<EtcdMember>& members) {
  spdlog::info("joining the store, without a vote until this controller has caught up");
  std::vector<std::string> cluster;
  for (const EtcdMember& member : members) {
    cluster.push_back(member.controller);
    if (member.controller == node_.self().name) joined_as_ = member.id;
  }
  disk_.prepare_to_join(epoch());
  start_etcd(cluster, Start::joining);
}

void Member::tend_members(Instant now) {
  const std::vector<Standing> all = standings(now);
  const std::string& self = node_.self().name;
  std::function<void()> action;
  // The disk is from before this controller was renamed. Its member must not pass for a retired one.
  if (const auto own = std::ranges::find(members_, status_->id, &EtcdMember::id);
      own != members_.end() && own->controller != self) {
    action = std::bind_front(&EtcdClient::rename, client(), own->id, self);
  } else if (const auto unwanted = next_to_remove(members_, all)) {
    action = std::bind_front(&EtcdClient::remove, client(), *unwanted);
  } else if (const auto unseated = next_to_seat(members_, all)) {
    action = std::bind_front(&EtcdClient::add_voter, client(), node_.config().find_member(*unseated)->name);
  } else {
    return;
  }
  const auto change = [action] {
    action();
    return true;
  };
  run(change, [this](const Outcome<bool>& outcome) {
    if (!outcome.value) spdlog::debug("cannot change the store's members: {}", outcome.error);
    next_tending_ = Clock::now() + kRetryPause;  // Time to look at them again.
  });
}

/// An etcd that is stuck in a write to its disk still names its last leader, but answers no quorum read.
void Member::probe(Instant now) {
  if (now < next_probe_ || (own_.phase != Phase::serving && own_.phase != Phase::running)) return;
  next_probe_ = Instant::max();
  hung_from_ = std::min(hung_from_, now + kProbePatience);
  prober_.run([own = client()] { return own.read("/probe"); },
              [this](const auto& outcome) {
                if (outcome.value) hung_from_ = Instant::max();
                next_probe_ = Clock::now() + (outcome.value ? kProbeInterval : Duration{});
              });
}

void Member::inspect(Instant now) {
  const auto look = [own = client(), peer = serving_peer(now), disk = disk_, joined_as = joined_as_,
                     is_joining = own_.phase == Phase::joining, is_resuming = own_.phase == Phase::resuming,
                     is_serving = own_.phase == Phase::serving, is_forced = epoch().is_forced,
                     is_hung = now > hung_from_] {
    Inspection found{.status =
                         try_call([&] { return is_serving ? own.status() : own.status(kProbeInterval); })};
    found.has_vote =
        !is_hung && found.status && !found.status->is_learner && found.status->leader != MemberId{};
    if (found.has_vote) {
      found.members = own.members();
      if (is_resuming && found.status->is_full)
        own.free_space();  // Past its quota it answers no transaction.
      // The others are about to give up their copies for this one.
      if (is_resuming) found.damaged_key = read_checked(own, "").damaged_key;
      if (found.damaged_key && is_forced) {
        spdlog::error("the forced store is damaged at {:?}, and is taken as it is; restore your backups",
                      *std::exchange(found.damaged_key, std::nullopt));
        void_checksums(own);
      }
      return found;
    }
    if (!peer) {
      found.disk = disk.extent();
    } else if (const std::optional<MemberId> id = found.status ? found.status->id : joined_as) {
      // A new member answers no call until it has applied its own entry in the log. If that came inside a
      // snapshot, it notices only after 8 s. Its vote need not wait for that.
      const std::vector<EtcdMember> members = peer->members();
      const auto own_entry = std::ranges::find(members, *id, &EtcdMember::id);
      found.was_removed = own_entry == members.end();
      if (!found.was_removed && own_entry->is_learner) {
        peer->promote(*id);
        spdlog::info("this controller has its vote");
      } else if (is_joining) {
        found.has_vote = log_gives_vote(disk.data());
      }
    }
    found.status.reset();
    return found;
  };
  run(look, [this](Outcome<Inspection> outcome) { adopt(std::move(outcome.value).value_or(Inspection{})); });
}

void Member::adopt(Inspection inspection) {
  if (inspection.was_removed) return stop_etcd();
  if (inspection.damaged_key) return give_up_damaged_data(*inspection.damaged_key);
  if (own_.phase == Phase::joining && inspection.has_vote) {
    disk_.finish_join();
    own_.phase = Phase::running;
  }
  status_ = inspection.status;
  members_ = std::move(inspection.members);
  own_.disk = inspection.disk;
  if (status_) {
    pulse_ = {};
    witnesses_.note_copy(own_.controller, {epoch(), status_->committed}, Clock::now());
  }
  if (status_ && own_.phase != Phase::serving) spdlog::info("the store is serving");
  if (!status_ && own_.phase == Phase::serving) spdlog::warn("the store has no quorum here");
  if (status_ || own_.phase == Phase::serving) own_.phase = status_ ? Phase::serving : Phase::running;
  if (!status_) return;
  // The operator has given up on those that have not joined a forced store.
  const auto expected = epoch().is_forced ? std::vector<Standing>() : standings(Clock::now());
  disk_.note_peers(peers_of(own_.controller, members_, expected));
}

void Member::start_etcd(const std::vector<std::string>& cluster, Start start) {
  own_.is_foreign = false;
  const std::string& self = node_.self().name;
  for (const Door door : {Door::peer, Door::client}) remove(sockets_ / socket_name(self, door));
  etcd_.emplace(prepare_etcd({.mesh = node_.config().name,
                              .self = self,
                              .cluster = cluster,
                              .start = start,
                              .data = disk_.data(),
                              .sockets = sockets_}));
}

void Member::stop_etcd() {
  etcd_.reset();
  status_.reset();
  joined_as_.reset();
  hung_from_ = Instant::max();
  awaits_joiners_ = false;
  ++stops_;
  own_.phase = Phase::waiting;
  own_.disk.reset();  // In case it cannot be read.
  own_.is_foreign = disk_.is_foreign();
  own_.disk = disk_.extent();
}

}  // namespace seawall::store
