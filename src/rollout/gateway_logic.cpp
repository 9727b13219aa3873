#include "rollout/gateway_logic.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kAskPeriod = 100ms;

}  // namespace

void GatewayLogic::handle_datagram(const mesh::Peer& from, ByteView payload, Instant now) {
  if (from.role == Role::site) {
    if (const auto ask = decode<wire::Ask>(payload)) handle_ask(from.id, *ask);
  } else if (from.role == Role::controller) {
    if (const auto answer = decode<wire::Answer>(payload)) handle_answer(from.id, *answer, now);
  }
}

void GatewayLogic::handle_ask(NodeId site, const wire::Ask& ask) {
  wire::Answer answer = vouches_ ? vouch_for(ask) : wire::Answer();
  answer.set_released(released_.value);
  answer.set_released_term(released_term_.value);
  answer.set_newest(archive_.newest().value);
  send_lease_datagram(mesh_, site, answer);
  feed_.handle_ask(site, ask);
}

void GatewayLogic::handle_answer(NodeId controller, const wire::Answer& answer, Instant now) {
  if (!subscriber_.heeds({answer.leader_term()})) return;
  leader_ = controller;
  if (asked_at(answer, mesh_)) vouches_ = true;
  if (Version{answer.released()} <= released_) return;
  released_ = {answer.released()};
  released_term_ = {answer.released_term()};
  ask(controller, now);
}

void GatewayLogic::handle_page(const mesh::Peer& from, ByteView payload, Instant now) {
  auto page = decode<wire::Page>(payload);
  if (!page || from.role != Role::controller) return;
  DeltaPtr delta = subscriber_.handle_page(from.id, std::move(*page));
  if (!delta) return;
  try {
    logged_.apply(delta->pages.pages, delta->is_snapshot);
    has_news_ = true;
  } catch (const Error& error) {
    spdlog::error("cannot read the request rules of version {}: {}", delta->version.value, error.what());
  }
  archive_.append(std::move(delta));
  feed_.pump();
  next_ask_ = now;
}

bool GatewayLogic::handle_partners(const mesh::Peer& from, ByteView payload) {
  auto partners = from.id == leader_ ? Partners::from_message(payload) : std::nullopt;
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
  if (vouches_ && archive_.newest() >= released_ && std::exchange(has_news_, false))
    request_rules_ = logged_.records();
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
  ask.set_holds(archive_.newest().value);
  ask.set_released(released_.value);
  ask.set_in_service(vouches_);
  ask.set_partners_digest(partners_.digest());
  send_lease_datagram(mesh_, controller, ask);
}

}  // namespace seawall::rollout
