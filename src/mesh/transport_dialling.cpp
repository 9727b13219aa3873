// How sessions begin and end.
#include <spdlog/spdlog.h>

#include "mesh/transport.hpp"

namespace seawall::mesh {
namespace {

using config::Role;

/// A peer that is silent for this long may have restarted, so it is dialled again beside the old session.
constexpr Duration kSilenceBeforeDialling = 4 * kPingInterval;
constexpr Duration kAttemptTimeout = 3s;
constexpr Duration kHelloGapWhenBehind = 50ms;
constexpr size_t kMaxAttempts = 4096;
constexpr size_t kRememberedHellos = 65536;
/// The first few flights go the direct way alone.
constexpr size_t kFlightsBeforeRelaying = 4;

}  // namespace

std::uint64_t Transport::unix_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ns;
}

bool Transport::dials(const config::Member& other) const {
  return other.role != Role::site && (profile_.self.role == Role::site || self_ < other.id);
}

Endpoint Transport::listening_endpoint(NodeId id) const {
  const config::Member* member = profile_.mesh.find_member(id);
  if (member == nullptr || member->role == Role::site) return {};
  return {member->address, profile_.mesh.ports.mesh};
}

void Transport::dial_missing_peers(Instant now) {
  std::erase_if(attempts_, [&](const auto& entry) { return now - entry.second.started > kAttemptTimeout; });
  std::erase_if(mismatches_, [&](const auto& entry) { return now - entry.second.heard > kAttemptTimeout; });
  for (const config::Member* member : profile_.mesh.members()) {
    if (!dials(*member)) continue;
    auto attempt = std::ranges::find(attempts_, member->id,
                                     [](const auto& entry) { return entry.second.handshake.terms().peer; });
    const Session* held = find_session(member->id);
    const bool needed = held == nullptr || now - held->peer.last_heard > kSilenceBeforeDialling;
    if (!needed && (attempt == attempts_.end() || !attempt->second.unconfirmed)) continue;
    if (attempt == attempts_.end()) {
      const Handshake::Terms terms{.session = {static_cast<std::uint32_t>(secret_number()) | 1U},
                                   .held_session = held == nullptr ? SessionId{} : held->agreement.session,
                                   .peer = member->id,
                                   .own_run = run_,
                                   .own_dialect = dialect_,
                                   .listener = member->address};
      attempt =
          attempts_.emplace(terms.session, Attempt{{profile_, Handshake::Side::dialler, terms}, now}).first;
    }
    repeat_flight(attempt->second);
  }
}

void Transport::repeat_flight(Attempt& attempt) {
  const NodeId peer = attempt.handshake.terms().peer;
  const ByteView packet = attempt.handshake.packet();
  if (packet.empty()) return;
  const Route direct{listening_endpoint(peer), kDirect};
  ByteView rest = packet;
  if (auto header = wire::take<wire::HandshakeHeader>(rest); header && header->flight == 1) {
    header->flight = wire::kDateFlight;
    lane_.transmit(peer, direct, Flight{*header, wire::view(wire::U64(unix_ns()))}.sign(profile_.knock_key));
  }
  lane_.transmit(peer, direct, packet);
  if (++attempt.sent_count <= kFlightsBeforeRelaying) return;
  if (const auto relays = relays_towards(peer); !relays.empty())
    lane_.transmit(peer, {.via = relays.front()}, packet);
}

Transport::Attempt* Transport::accept(const Flight& hello, Instant now) {
  const NodeId from{hello.header.from};
  const config::Member* member = profile_.mesh.find_member(principal_of(from));
  if (member != nullptr && member->id != from && member->role != Role::site) return nullptr;
  if (member == nullptr || profile_.self.role == Role::site || dials(*member) || from == self_)
    return nullptr;
  if (attempts_.size() >= kMaxAttempts || lane_.knows(SessionId{hello.header.session})) return nullptr;
  if (const Session* held = find_session(from)) {
    // The dialler has only missed a few pings.
    if (held->agreement.session.value == hello.header.held_session) return nullptr;
    // A process that has handed over must not take the session back from its live successor.
    if (replaced_runs_[from].value == hello.header.run && held->peer.reachable) return nullptr;
  }
  // A handshake costs as much as a thousand packets. A node that took all while it was behind would finish
  // none in time, lose its sessions, and be dialled by everyone again.
  if (lane_.input_lag(now) > kPingInterval && now - last_accepted_ < kHelloGapWhenBehind) return nullptr;
  last_accepted_ = now;
  const Handshake::Terms terms{.session = {hello.header.session},
                               .peer = from,
                               .own_run = run_,
                               .own_dialect = dialect_,
                               .listener = own_address_};
  return &attempts_.emplace(terms.session, Attempt{{profile_, Handshake::Side::listener, terms}, now})
              .first->second;
}

void Transport::note_hello_source(SessionId session, const IpAddress& source) {
  if (hello_sources_.try_emplace(session, source).second) hellos_.emplace_back(session, unix_ns());
  for (; hellos_.size() > kRememberedHellos; hellos_.pop_front()) {
    hello_sources_.erase(hellos_.front().first);
    remembers_since_ns_ = hellos_.front().second;
  }
}

// A node behind a NAT does not speak from its own address, so any address may be the first to bring a hello.
// Only of one that is newer than this node's memory is it known who was the first.
bool Transport::receive_date(const Flight& date, const Route& route) {
  ByteView content = date.tls;
  const auto sent_ns = wire::take<wire::U64>(content);
  if (!sent_ns || route.via != kDirect) return false;
  remembers_since_ns_ = std::min(remembers_since_ns_, unix_ns());  // the clock may have been set back
  // One that is older than a working session is needed no more, whichever of the two clocks says so.
  std::uint64_t& latest_ns = latest_dates_ns_[NodeId{date.header.from}];
  latest_ns = std::max(latest_ns, sent_ns->value());
  const Session* held = find_session({date.header.from});
  const std::uint64_t opened_ns =
      held != nullptr && held->peer.reachable ? std::max(held->opened_ns, latest_ns) : 0;
  if (*sent_ns >= std::max(remembers_since_ns_, opened_ns))
    note_hello_source({date.header.session}, route.endpoint.address);
  return true;
}

bool Transport::is_replayed(const Flight& hello, const Route& route) {
  const config::Member* member = profile_.mesh.find_member(principal_of({hello.header.from}));
  if (member == nullptr) return false;
  const SessionId session{hello.header.session};
  const IpAddress source = route.via == kDirect ? route.endpoint.address : member->address;
  if (source == member->address || (hello.header.dialect.capabilities & kDatesHellos) == 0)
    note_hello_source(session, source);
  const auto first = hello_sources_.find(session);
  return source != member->address && (first == hello_sources_.end() || first->second != source);
}

// A profile that is started on a second host by mistake must not take the sessions of the node that answers
// at its address.
bool Transport::is_from_a_double(const Flight& hello, const Route& route) const {
  const Session* held = find_session({hello.header.from});
  return held != nullptr && held->peer.role != Role::site && held->peer.reachable &&
         held->peer.run.value != hello.header.run && route.via == kDirect &&
         route.endpoint.address != listening_endpoint(held->peer.id).address;
}

bool Transport::receive_flight(const Route& route, ByteView packet, Instant now) {
  const auto flight = Flight::verify(packet, profile_.knock_key);
  if (!flight || flight->header.to != self_.value) return false;
  if (flight->header.flight == wire::kDateFlight) return receive_date(*flight, route);
  if (flight->header.flight == 1 && is_replayed(*flight, route)) return false;
  if (flight->header.flight == 1 && is_from_a_double(*flight, route)) return false;
  if (!dialect_.overlaps(flight->header.dialect)) {
    decline(route, flight->header, now);
    return true;
  }
  const auto known = attempts_.find({flight->header.session});
  Attempt* attempt = known != attempts_.end() ? &known->second : nullptr;
  if (attempt == nullptr && flight->header.flight == 1) attempt = accept(*flight, now);
  if (attempt == nullptr) return true;

  Handshake& handshake = attempt->handshake;
  const NodeId peer = handshake.terms().peer;
  const bool advanced = handshake.receive(*flight);
  // A recorded hello must not find a node that has moved.
  if (route.via == kDirect && handshake.is_misdirected()) return false;
  const auto& agreement = handshake.agreement();
  if (agreement && !profile_.admits(agreement->peer)) {
    if (advanced)
      spdlog::warn("refused {}: its certificate is revoked or of another role", agreement->peer.name);
    return false;
  }
  if (!handshake.packet().empty() && (advanced || flight->header.flight == 1)) {
    lane_.transmit(peer, route, handshake.packet());
  }
  if (!advanced || !agreement) return true;

  const Endpoint endpoint = agreement->peer.role == Role::site ? route.endpoint : listening_endpoint(peer);
  const Duration round_trip = std::clamp<Duration>(now - attempt->started, 1ms, 300ms);
  auto session = std::make_unique<Session>(*agreement, PathFinder(route.via, round_trip, now), endpoint);
  if (flight->header.flight == 3) {
    install(std::move(session), now);
  } else {
    attempt->unconfirmed = std::move(session);
  }
  return true;
}

void Transport::decline(const Route& route, const wire::HandshakeHeader& flight, Instant now) {
  const config::Member* member = profile_.mesh.find_member(principal_of(NodeId{flight.from}));
  if (member == nullptr) return;
  const auto formats = [](const wire::Dialect& dialect) {
    return fmt::format("{} to {}", dialect.oldest_format.value(), dialect.newest_format.value());
  };
  const std::string text =
      fmt::format("a format in common with {}, which speaks {} where this node speaks {}", member->name,
                  formats(flight.dialect), formats(dialect_));
  if (mismatches_.insert_or_assign(member->id, Mismatch{text, now}).second) spdlog::warn("lacks {}", text);
  if (flight.flight != 1) return;
  const Flight answer{
      {.session = flight.session, .from = self_.value, .to = flight.from, .dialect = dialect_}};
  lane_.transmit(NodeId{flight.from}, route, answer.sign(profile_.knock_key));
}

std::vector<std::string> Transport::mismatches() const {
  std::vector<std::string> texts;
  texts.reserve(mismatches_.size());
  for (const auto& [id, mismatch] : mismatches_) texts.push_back(mismatch.text);
  return texts;
}

void Transport::confirm(ByteView packet, Instant now) {
  ByteView rest = packet;
  const auto header = wire::take<wire::SealedHeader>(rest);
  const auto attempt = header ? attempts_.find({header->session}) : attempts_.end();
  if (attempt == attempts_.end() || !attempt->second.unconfirmed) return;
  const Agreement& agreed = attempt->second.unconfirmed->agreement;
  const Peer peer{.id = agreed.peer_id};
  Channel trial(agreed.session, derive_channel_secret(agreed.secret, {self_}, {peer.id}), self_, peer);
  PacketBuffer buffer;
  if (trial.open(packet, buffer)) install(std::move(attempt->second.unconfirmed), now);
}

void Transport::install(std::unique_ptr<Session> session, Instant now) {
  const Agreement& agreed = session->agreement;
  const NodeId id = agreed.peer_id;
  std::erase_if(attempts_, [&](const auto& entry) { return entry.second.handshake.terms().peer == id; });
  if (const Session* old = find_session(id); old != nullptr && old->peer.run != agreed.peer_run)
    replaced_runs_[id] = old->peer.run;
  mismatches_.erase(principal_of(id));
  session->peer = {.id = id,
                   .role = agreed.peer.role,
                   .run = agreed.peer_run,
                   .capabilities = dialect_.capabilities & agreed.peer_dialect.capabilities,
                   .format = std::min(dialect_.newest_format, agreed.peer_dialect.newest_format)};
  if (!tables_.add_session(id, agreed.session, agreed.secret)) return;
  Session& installed = *(sessions_[id] = std::move(session));
  ++opened_sessions_;
  spdlog::debug("session with {} opened", agreed.peer.name);
  publish(installed, now);
  lane_.refresh_quietly();
  ping(installed, now);
  tell_lanes(id);
  lane_.refresh();
}

void Transport::end_sessions_if(const std::function<bool(const Session&)>& is_over) {
  absl::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = *entry.second;
    if (!is_over(session)) return false;
    spdlog::info("session with {} ended", session.agreement.peer.name);
    tables_.remove_session(entry.first);
    return true;
  });
  lane_.refresh_quietly();
}

void Transport::reconfigure(identity::Profile profile) {
  profile_ = std::move(profile);
  attempts_.clear();
  end_sessions_if([&](const Session& session) { return !profile_.admits(session.agreement.peer); });
}

}  // namespace seawall::mesh
