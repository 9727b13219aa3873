#include "rollout/gateway_logic.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kAskPeriod = 100ms;
/// Without an answer for this long, it takes the partners from sites.
constexpr Duration kMissedQuestions = 1s;

}  // namespace

void GatewayLogic::handle_datagram(const mesh::Peer& from, ByteView payload, Instant now) {
  if (from.role == Role::site) {
    if (const auto ask = decode<wire::Ask>(payload)) handle_ask(from.id, *ask, now);
  } else if (from.role == Role::controller) {
    if (const auto answer = decode<wire::Answer>(payload)) handle_answer(from.id, *answer, now);
  }
}

void GatewayLogic::restore(std::vector<rules::Record> request_rules) {
  request_rules_ = std::move(request_rules);
  digest_ = digest_of(request_rules_);
}

void GatewayLogic::note_on_disk(Version version, Instant now) {
  on_disk_ = version;
  if (mesh_.find_peer(leader_) != nullptr) ask(leader_, now);
}

bool GatewayLogic::is_current(Instant now) const {
  return vouches_ && now < vouched_for_ + kLease && in_force_ >= released_;
}

// Sites are less trusted, so the controllers' word outranks theirs, and it takes most of those that are
// heard. While none has a lease, their last word stands.
void GatewayLogic::compare_with_sites(Instant now) {
  const size_t heard =
      std::ranges::count_if(reports_, [now](const auto& entry) { return now < entry.second.heard + kLease; });
  if (heard == 0 && !is_current(now)) return;
  const auto ahead = sites_ahead(now);
  is_behind_ = !is_current(now) && 2 * ahead.size() > heard;
  interim_rules_ = is_behind_ ? missed_.tighten(request_rules_, ahead) : std::nullopt;
}

std::map<NodeId, Version> GatewayLogic::sites_ahead(Instant now) const {
  std::map<NodeId, Version> sites;
  for (const auto& [site, report] : reports_) {
    if (now < report.heard + kLease && report.version > in_force_ && report.digest != digest_)
      sites[site] = report.version;
  }
  return sites;
}

bool GatewayLogic::is_irreplaceable(Instant now, Duration silence) const {
  return vouches_ && (is_leader_in_doubt_ || now > vouched_for_ + silence);
}

void GatewayLogic::handle_ask(NodeId site, const wire::Ask& ask, Instant now) {
  if (ask.in_service()) reports_[site] = {now, {ask.request_rules_version()}, ask.request_rules_digest()};
  wire::Answer answer = vouches_ ? vouch_for(ask) : wire::Answer();
  answer.set_released(released_.value);
  answer.set_released_term(released_term_.value);
  answer.set_newest(archive_.newest().value);
  if (is_cut_off_) answer.set_partners_digest(partners_.digest());
  send_lease_datagram(mesh_, site, answer);
  feed_.handle_ask(site, ask);
}

void GatewayLogic::handle_answer(NodeId controller, const wire::Answer& answer, Instant now) {
  if (!subscriber_.heeds({answer.leader_term()})) return;
  leader_ = controller;
  is_leader_in_doubt_ = !asked_at(answer, mesh_) && answer.released() == 0;
  if (const auto asked = asked_at(answer, mesh_)) {
    vouches_ = true;
    subscriber_.compare_with(answer);
    vouched_for_ = std::max(vouched_for_, *asked);
  }
  if (Version{answer.released()} <= released_) return;
  released_ = {answer.released()};
  released_term_ = {answer.released_term()};
  ask(controller, now);
}

void GatewayLogic::handle_page(const mesh::Peer& from, ByteView payload, Instant now) {
  if (from.role == Role::site) return missed_.handle_message(from.id, payload);
  auto page = decode<wire::Page>(payload);
  if (!page || from.role != Role::controller) return;
  DeltaPtr delta = subscriber_.handle_page(from.id, std::move(*page));
  if (!delta) return;
  has_news_ |= logged_.apply(*delta);
  own_bans_.apply(*delta, now);
  archive_.append(std::move(delta));
  feed_.pump();
  next_ask_ = now;
}

bool GatewayLogic::handle_partners(const mesh::Peer& from, ByteView payload) {
  const bool is_relayed = from.role == Role::site && is_cut_off_;
  auto partners = from.id == leader_ || is_relayed ? Partners::from_message(payload) : std::nullopt;
  if (partners && is_relayed) {
    if (partners->version() <= std::max(archive_.newest(), partners_.version())) return false;
    partners = partners_.shared_with(*partners);
  }
  if (!partners || partners->digest() == partners_.digest()) return false;
  partners_ = std::move(*partners);
  return true;
}

void GatewayLogic::handle_session(const mesh::Peer& peer, Instant now) {
  feed_.handle_session(peer.id);
  if (peer.role == Role::controller) ask(peer.id, now);
}

void GatewayLogic::tick(Instant now) {
  feed_.pump();
  archive_.compact(released_);
  // A restarted gateway must not go back through old versions while it catches up.
  if (vouches_ && archive_.newest() >= released_ && archive_.newest() > in_force_) {
    if (std::exchange(has_news_, false)) restore(logged_.records());
    in_force_ = archive_.newest();
  }
  is_cut_off_ = now >= vouched_for_ + kMissedQuestions;
  compare_with_sites(now);
  if (now < next_ask_) return;
  next_ask_ = now + kAskPeriod;
  for (const mesh::Peer& controller : mesh_.peers(Role::controller)) ask(controller.id, now);
}

void GatewayLogic::ask(NodeId controller, Instant now) {
  wire::Ask ask = make_ask(mesh_, now);
  ask.set_wants_log(true);
  ask.set_received(subscriber_.received().value);
  ask.set_received_term(subscriber_.term().value);
  ask.set_once_received(once_received_.version.value);
  ask.set_once_received_term(once_received_.term.value);
  if (disk_works_) ask.set_on_disk(on_disk_.value);
  ask.set_is_unproven(!is_proven());
  ask.set_pages(subscriber_.pages_taken());
  ask.set_holds(archive_.newest().value);
  ask.set_released(released_.value);
  ask.set_in_service(vouches_);
  if (subscriber_.follows_proof()) ask.set_unvouched_s(std::max<std::int64_t>((now - vouched_for_) / 1s, 0));
  ask.set_partners_digest(partners_.digest());
  send_lease_datagram(mesh_, controller, ask);
}

}  // namespace seawall::rollout
