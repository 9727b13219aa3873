#include "rollout/site_logic.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kAskPeriod = 200ms;
/// With half of all packets lost each way, an exchange succeeds one time in four, so twenty more tries leave
/// a witness unheard one time in 300. Asking faster still would add to an overload, so that needs measured
/// loss.
constexpr Duration kUrgentAskPeriod = 50ms;
constexpr Duration kLossyAskPeriod = 20ms;
constexpr double kHeavyLoss = 0.15;
constexpr Duration kUrgentWithin = 1100ms;
constexpr Duration kStall = 600ms;

}  // namespace

SiteLogic::SiteLogic(mesh::Mesh& mesh, SiteHooks hooks, rules::Capacity capacity)
    : mesh_(mesh), hooks_(std::move(hooks)), capacity_(capacity) {}

void SiteLogic::handle_answer(const mesh::Peer& from, ByteView payload, Instant now) {
  const auto answer = decode<wire::Answer>(payload);
  if (!answer || !subscriber_.heeds({answer->leader_term()})) return;
  const Version released{answer->released()};
  const Version newest{answer->newest()};
  const auto asked = asked_at(*answer, mesh_);
  // A number that is high enough proves nothing if it is from a store that was replaced.
  const bool has_strayed = enforced() >= released && precedes(enforced_term_, {answer->released_term()});
  const bool vouches = asked && *asked <= now && !has_strayed;
  if (vouches && released >= newest_request_rules_.version) released_request_rules_ = newest_request_rules_;
  if (from.role == Role::gateway) {
    offers_[from.id] = newest;
    if (answer->has_partners_digest())
      relay_.offer(mesh_, from.id, newest, answer->partners_digest(), partners_);
    if (newest > received() && !stalled_since_) stalled_since_ = now;
    if (vouches) lease_.gateway_vouches(from.id, *asked, released);
  } else if (from.role == Role::controller && vouches) {
    leader_ = from.id;
    vouched_at_ = now;
    subscriber_.compare_with(*answer);
    lease_.quorum_vouches(*asked, released, newest);
  }
  publish_lease();
}

void SiteLogic::handle_page(const mesh::Peer& from, ByteView payload) {
  auto page = decode<wire::Page>(payload);
  if (!page || (from.role != Role::controller && from.role != Role::gateway)) return;
  if (Version{page->version()} > received()) stalled_since_.reset();
  if (from.role == Role::controller && Version{page->version()} >= received()) stand_in_.reset();
  DeltaPtr delta = subscriber_.handle_page(from.id, std::move(*page));
  if (!delta) return;
  if (request_rules_.apply(*delta)) newest_request_rules_ = {delta->version, request_rules_.records()};
  installer_.add(std::move(delta));
}

void SiteLogic::handle_partners(const mesh::Peer& from, ByteView payload) {
  if (auto partners = from.id == leader_ ? Partners::from_message(payload) : std::nullopt)
    partners_ = std::move(*partners);
}

void SiteLogic::handle_session(const mesh::Peer& peer, Instant now) {
  offers_.erase(peer.id);
  relay_.handle_session(peer.id);
  ask(peer, now);
}

Instant SiteLogic::next_due() const {
  return std::min(next_ask_, installer_.next_work().value_or(Instant::max()));
}

void SiteLogic::work(Instant now) {
  if (const DeltaPtr switched = installer_.work(now)) {
    enforced_term_ = switched->term;
    lease_.enforce(switched->version, switched->roster);
    publish_lease();
    if (const mesh::Peer* leader = mesh_.find_peer(leader_)) ask(*leader, now);
  }
  if (now < next_ask_) return;
  if (installer_.take_wish_for_snapshot(now)) subscriber_.start_afresh();
  choose_stand_in(now);
  const double loss = ask_everyone(now);
  // A site whose lease is long gone is in no hurry.
  const Instant until = lease_.until().value_or(Instant{});
  const bool urgent = now + kUrgentWithin > until && now < until + kLease;
  next_ask_ = now + (!urgent ? kAskPeriod : loss < kHeavyLoss ? kUrgentAskPeriod : kLossyAskPeriod);
}

void SiteLogic::choose_stand_in(Instant now) {
  if (!stalled_since_ || now < *stalled_since_ + kStall) return;
  stalled_since_.reset();
  const mesh::Peer* best = nullptr;
  for (const auto& [id, newest] : offers_) {
    const mesh::Peer* gateway = mesh_.find_peer(id);
    if (gateway == nullptr || !gateway->reachable || newest <= received()) continue;
    if (id == stand_in_) return;
    if (best == nullptr || gateway->round_trip < best->round_trip) best = gateway;
  }
  if (best != nullptr) stand_in_ = best->id;
}

double SiteLogic::ask_everyone(Instant now) {
  double loss = 0;
  for (const Role role : {Role::gateway, Role::controller}) {
    for (const mesh::Peer& peer : mesh_.peers(role)) {
      ask(peer, now);
      if (peer.reachable) loss = std::max(loss, peer.loss);
    }
  }
  return loss;
}

void SiteLogic::ask(const mesh::Peer& peer, Instant now) {
  if (const auto offer = offers_.find(peer.id); offer != offers_.end())
    relay_.offer(mesh_, peer, offer->second, released_request_rules_);
  wire::Ask ask = make_ask(mesh_, now);
  ask.set_wants_log(peer.role == Role::controller || peer.id == stand_in_);
  ask.set_received(received().value);
  ask.set_received_term(subscriber_.term().value);
  ask.set_once_received(once_received_.version.value);
  ask.set_once_received_term(once_received_.term.value);
  ask.set_fresh_start(subscriber_.fresh_start());
  ask.set_is_unproven(!is_proven());
  ask.set_pages(subscriber_.pages_taken());
  ask.set_request_rules_digest(released_request_rules_.digest);
  ask.set_request_rules_version(released_request_rules_.version.value);
  ask.set_relays_partners(true);
  ask.set_partners_digest(partners_.digest());
  if (peer.role == Role::controller)
    ask.set_hears_gateway(std::ranges::any_of(mesh_.peers(Role::gateway), &mesh::Peer::reachable));
  ask.set_holds(enforced().value);
  ask.set_in_service(lease_.until() > now);
  if (vouched_at_ && subscriber_.follows_proof())
    ask.set_unvouched_s(std::max<std::int64_t>((now - *vouched_at_) / 1s, 0));
  ask.set_room_for_rules(capacity_.rules);
  ask.set_room_for_detailed_rules(capacity_.detailed_rules);
  send_lease_datagram(mesh_, peer.id, ask);
}

void SiteLogic::override_until(Instant until) {
  overridden_until_ = until;
  publish_lease();
}

void SiteLogic::publish_lease() {
  const Instant until = std::max(lease_.until().value_or(Instant{}), overridden_until_);
  if (until == published_.value_or(Instant{})) return;
  published_ = until;
  hooks_.lease(until);
}

}  // namespace seawall::rollout
