#include "proxy/h1/connection.hpp"

#include "proxy/h1/reply.hpp"
#include "proxy/h2/connection.hpp"
#include "proxy/parked.pb.h"
#include "proxy/request/exchange.hpp"
#include "proxy/request/websocket.hpp"
#include "proxy/tls/hello_reader.hpp"
#include "proxy/worker/handshake_work.hpp"

namespace seawall::proxy {
namespace {

/// A new connection has this long to speak, even if the gateway is closing or crowded.
constexpr Duration kFirstRequestSoon = 5s;
constexpr Duration kLinger = 10s;
constexpr Duration kDeliveryCheckPeriod = 5s;
/// A client with more requests than this outstanding is eager.
constexpr int kUsualPipeline = 4;
constexpr int kMaxRefusedBehind = 32;  // then an endless pipeline asks again
/// After so many in a row the connection is closed, which costs a client with a backlog only a handshake.
constexpr int kMostIgnoredRefusals = 60;

}  // namespace

Connection::Connection(Context& context, std::shared_ptr<Service> service, const IpAddress& client_address,
                       bool is_exempt, std::unique_ptr<Transport> transport, Seat& seat,
                       std::vector<Seat*>& ended, const parked::Connection* inherited, UniqueFd application)
    : ClientConnection(std::move(service), client_address, seat),
      context_(context),
      is_exempt_(is_exempt),
      client_(std::move(transport), nullptr),
      task_(application ? run_inherited_websocket(*inherited, std::move(application), ended) : run(ended)) {
  client_.attach(&fiber_);
  client_.read_at(read_pace_);
  if (inherited != nullptr) {
    client_.resume(inherited->client());
    is_held_ = true;
    if (inherited->http().has_held_since_ns())
      held_since_ = Instant(Duration(inherited->http().held_since_ns()));
    is_established_ = inherited->http().is_established();
    used_ = inherited->http().was_used();
    last_was_refused_ = inherited->http().was_refused();
    last_found_no_room_ = inherited->http().found_no_room();
    idle_since_ -= std::chrono::milliseconds(inherited->http().idle_ms());
    if (inherited->has_http2()) {
      is_established_ = true;
      begin_http2(&inherited->http2());
    }
  }
  client_.rank(service_->tls && !is_exempt_ && !is_established_ ? Poller::Rank::handshake
                                                                : Poller::Rank::request);
  task_.start();
}

Connection::~Connection() = default;

bool Connection::is_idle() const {
  return http2_ ? !http2_->phase() : reply_ == nullptr;
}

void Connection::evict(bool must_hurry) {
  evicted_ = true;
  must_hurry_ = must_hurry;
  review(Clock::now());
}

bool Connection::awaits_name() const {
  return service_->virtual_hosts != nullptr && !client_.uses_tls() &&
         (is_idle() || (request_ != nullptr && request_->is_in_head()));
}

void Connection::check_credentials() {
  if (!is_established_ || std::exchange(is_checked_, true)) return;
  const CertifiedClient* certified = client_.certified_client();
  const bool needs_certificate = service_->tls && service_->tls->asks_for_certificate();
  if (needs_certificate) {
    const auto until = certified != nullptr ? service_->tls->trusted_until(*certified) : std::nullopt;
    if (!until) return cut(Ending::tls_failed);
    seat_.review_at = std::min(seat_.review_at, certified_until_ = *until);
  }
  const bool has_lost_name = client_.uses_tls() && service_->virtual_hosts != nullptr &&
                             !service_->virtual_hosts->leads_to(client_.server_name(), *service_);
  has_lapsed_ |= has_lost_name || client_.uses_tls() != service_->tls.has_value() ||
                 (!needs_certificate && certified != nullptr);
}

void Connection::review(Instant now) {
  using Phase = Exchange::Phase;
  check_credentials();
  has_lapsed_ |= now >= certified_until_;
  seat_.review_at = cut_for_ ? Fiber::kNever : evicted_ || has_lapsed_ ? now : certified_until_;
  if (!cut_for_ && is_idle() && !is_ending_ && owes_bytes())
    is_stalled() ? cut(Ending::stalled) : watch_delivery(now);
  if (cut_for_ || (!evicted_ && !has_lapsed_)) return;
  const std::optional<Phase> phase = http2_                 ? http2_->phase()
                                     : exchange_ != nullptr ? std::optional(exchange_->phase())
                                     : reply_ != nullptr    ? std::optional(Phase::streaming)
                                                            : std::nullopt;
  if (leaving_since_ == Fiber::kNever || phase == Phase::waiting) leaving_since_ = now;
  const Duration taken = now - leaving_since_;
  if (evicted_ && taken >= (must_hurry_ ? kGrace : kClientPatience) && (phase || is_ending_))
    return cut(Ending::evicted);
  if (has_lapsed_ && (phase == Phase::reading || (phase == Phase::streaming && taken >= kGrace)))
    return cut(Ending::broken);
  exchange_ != nullptr ? exchange_->make_last() : fiber_.wake();
}

void Connection::cut(Ending ending) {
  cut_for_ = ending;
  client_.abort();
  fiber_.wake();
}

void Connection::watch_delivery(Instant now) {
  owes_bytes_ = true;
  seat_.review_at = std::min(seat_.review_at, now + kDeliveryCheckPeriod);
}

// The FIN counts as a byte.
bool Connection::owes_bytes() {
  return owes_bytes_ = owes_bytes_ && client_.unacknowledged_bytes() > (is_ending_ ? 1 : 0);
}

Work Connection::work(Instant begun_before) {
  using enum Work::Kind;
  if (exchange_ != nullptr) return exchange_->work(begun_before);
  if (reply_ != nullptr) return reply_->websocket->work();  // an inherited one
  if (const Work work = http2_ ? http2_->work(begun_before) : Work(); work || !is_idle()) return work;
  return {!owes_bytes() ? none : is_ending_ ? transfer : backlog};
}

ClientConnection::Rest Connection::rest() {
  if (reply_ != nullptr && reply_->websocket != nullptr) return reply_->websocket->rest(is_held_);
  if (exchange_ != nullptr) return exchange_->work(Fiber::kNever) ? Rest::busy : Rest::endless;
  // One that is closing has only to deliver its last answer. The FIN counts as a byte.
  if (is_ending_) return client_.unacknowledged_bytes() > 1 ? Rest::busy : Rest::endless;
  return http2_ ? http2_->rest() : Rest::at_rest;
}

bool Connection::park(parked::Connection& state, int& socket) {
  if (http2_) {
    http2_->park(*state.mutable_http2());
    return client_.receive_all() && client_.park(*state.mutable_client());
  }
  if (reply_ != nullptr && (has_lapsed_ || !reply_->websocket->park(state, socket))) return false;
  parked::Connection::Http& http = *state.mutable_http();
  http.set_is_established(is_established_);
  if (held_since_ != Fiber::kNever) http.set_held_since_ns(held_since_.time_since_epoch() / 1ns);
  http.set_was_used(used_);
  http.set_was_refused(last_was_refused_);
  http.set_found_no_room(last_found_no_room_);
  http.set_idle_ms((Clock::now() - idle_since_) / 1ms);
  return !is_established_ || (client_.receive_all() && client_.park(*state.mutable_client()));
}

// An idle connection sleeps here, and so holds only this frame.
Task<> Connection::run(std::vector<Seat*>& ended) {
  std::optional<Ending> ending = co_await establish();
  if (http2_) ending = co_await serve_http2();
  while (!ending) {
    const bool pipelined = used_ && (!client_.input.empty() || client_.receive_out_of_turn() == Io::done);
    bool may_skip_empty_line = used_;  // some clients send one after a body
    while (const auto until = look_for_request(may_skip_empty_line, ending)) co_await fiber_.wait(*until);
    if (ending) break;
    check_credentials();
    if (cut_for_ || has_lapsed_) break;
    ending = co_await exchange(pipelined);
  }
  co_await end(cut_for_.value_or(ending.value_or(Ending::finished)));
  ended.push_back(&seat_);
}

Task<std::optional<Ending>> Connection::establish() {
  std::optional<Ending> ending = cut_for_;
  if (!is_established_) {
    ending = co_await shake_hands();
    is_established_ = !ending;
    check_credentials();
    if (!ending && client_.speaks_http2()) begin_http2(nullptr);
  }
  co_return ending;
}

Task<> Connection::end(Ending ending) {
  is_ending_ = true;
  lookahead_.reset();
  const bool floods = ending == Ending::finished && ignored_refusals_ == kMostIgnoredRefusals;
  const bool gives_way = evicted_ && (ending == Ending::idle || ending == Ending::finished);
  ++context_.counters.endings(floods ? Ending::flooding : gives_way ? Ending::evicted : ending);
  if (!used_ || ending == Ending::trickling) ++context_.counters.unused_connections();
  co_await close(ending);
  context_.sockets.forget(client_);
}

void Connection::begin_http2(const parked::Http2* inherited) {
  http2_ = std::make_unique<H2Connection>(context_, service_, fiber_, client_, client_address_, is_exempt_,
                                          inherited);
}

Task<Ending> Connection::serve_http2() {
  for (bool is_sweep = false;;) {
    check_credentials();
    if (cut_for_) http2_->fail(*cut_for_);
    if (banned_ || has_lapsed_) http2_->stop(banned_ ? Ending::banned : Ending::finished);
    if (!service_->offers_http2) http2_->leave(Ending::finished);
    if (used_ && (evicted_ || context_.conditions.closing())) http2_->leave(Ending::idle);
    if (is_sweep && is_idle() && Clock::now() >= idle_deadline()) {
      const Ending ending = reason_to_leave(Clock::now()).value_or(Ending::idle);
      ending == Ending::silent ? http2_->stop(ending) : http2_->leave(ending);
    }
    http2_->set_held(is_held_);
    const std::optional<Ending> ending = http2_->advance(is_sweep);
    used_ = http2_->was_used();
    idle_since_ = http2_->idle_since();
    if (used_) watch_delivery(idle_since_);
    if (ending == Ending::flooding) co_await client_.await_delivery(kGrace);  // its GOAWAY says what has run
    if (ending) co_return *ending;
    is_sweep = !co_await fiber_.wait(http2_->is_idle() ? idle_deadline() : Instant());
  }
}

Instant Connection::idle_deadline() const {
  if (evicted_) return idle_since_ + (used_ ? 0s : kGrace);
  if (context_.conditions.closing()) return idle_since_ + (used_ ? 0s : kFirstRequestSoon);
  const bool gives_way = context_.conditions.crowded() && !is_exempt_;
  const Duration patience = used_ ? Duration::max() : gives_way ? kFirstRequestSoon : kClientPatience;
  return seat_.end_of_wait(idle_since_, std::min(patience, context_.idle_timeout));
}

std::optional<Ending> Connection::reason_to_leave(Instant now) const {
  if (banned_) return Ending::banned;
  if (has_lapsed_) return Ending::idle;
  if (now < idle_deadline()) return std::nullopt;
  return used_ || context_.conditions.closing() ? Ending::idle : Ending::silent;
}

// The session is made only once the name is known, so it has nothing of another service's.
Task<std::optional<Ending>> Connection::start_tls_by_name() {
  const VirtualHosts& hosts = *service().virtual_hosts;
  HelloReader hello;
  while (hello.needs_input()) {
    const size_t seen = client_.input.view().size();
    const Io result = client_.try_receive();
    if (result > Io::blocked) co_return seen == 0 ? Ending::client_closed : Ending::tls_failed;
    if (result == Io::done) {
      hello.feed(client_.input.view().substr(seen));
    } else if (const auto ending = reason_to_leave(Clock::now())) {
      co_return ending;
    } else {
      co_await fiber_.wait(idle_deadline());
    }
  }
  if (!hello.server_name()) co_return Ending::tls_failed;
  VirtualHosts::Slot* chosen = hosts.find(*hello.server_name());
  if (chosen == nullptr || !(*chosen)->tls) {
    std::string_view alert = kUnrecognizedNameAlert;
    client_.try_send(alert);
    co_return Ending::tls_failed;
  }
  service_ = *chosen;
  client_.start_tls(service().tls->new_session());
  co_return std::nullopt;
}

Task<std::optional<Ending>> Connection::shake_hands() {
  if (service().tls && service().virtual_hosts == nullptr) {
    client_.start_tls(service().tls->new_session());
  } else if (service().tls) {
    if (const auto ending = co_await start_tls_by_name()) co_return ending;
  }
  HandshakeWork work(context_.pacer, fiber_, source_of(client_address_));
  for (Instant next_check = Clock::now() + 1s;;) {
    const Io result = work.advance(client_);
    if (result == Io::done) co_return std::nullopt;
    if (result == Io::closed) co_return Ending::client_closed;
    if (result != Io::blocked) co_return Ending::tls_failed;
    if (co_await fiber_.wait(next_check)) continue;
    if (const auto ending = reason_to_leave(Clock::now())) co_return ending;
    next_check = Clock::now() + 1s;
  }
}

std::optional<Instant> Connection::look_for_request(bool& may_skip_empty_line,
                                                    std::optional<Ending>& ending) {
  while (!banned_) {
    if (client_.input.view() == "\r\n" && std::exchange(may_skip_empty_line, false)) client_.input.consume(2);
    if (is_held_ && !client_.input.empty()) {
      lookahead_.reset();  // which frees the keys that it has claimed
      held_since_ = std::min(held_since_, Clock::now());
      return Fiber::kNever;
    }
    if (!client_.input.empty()) return std::nullopt;
    const Io result = client_.try_receive();
    if (result == Io::done) continue;
    if (result != Io::blocked) {
      ending = result == Io::closed ? Ending::client_closed : Ending::broken;
      return std::nullopt;
    }
    const auto reason = reason_to_leave(Clock::now());
    if (!reason) return idle_deadline();
    if (client_.is_quiet()) {  // a request may have arrived whose event is still queued
      ending = reason;
      return std::nullopt;
    }
  }
  ending = Ending::banned;
  return std::nullopt;
}

bool Connection::is_eager(bool pipelined) {
  pipelined_ = pipelined ? std::min(pipelined_ + 1, kUsualPipeline) : 0;
  if (pipelined || !used_) return pipelined_ == kUsualPipeline;
  return follows_at_once(client_, idle_since_);
}

Task<std::optional<Ending>> Connection::exchange(bool pipelined) {
  const bool eager = is_eager(pipelined);
  ignored_refusals_ =
      last_was_refused_ ? std::min(ignored_refusals_ + (eager ? 1 : 0), kMostIgnoredRefusals) : 0;
  owes_move_ |= evicted_ || client_.is_worn() || ignored_refusals_ == kMostIgnoredRefusals;
  if (!pipelined || refused_behind_ == kMaxRefusedBehind) waited_in_vain_.reset();
  refused_behind_ = waited_in_vain_ ? refused_behind_ + 1 : 0;
  const CertifiedClient* certified = client_.certified_client();
  H1Request request(context_, fiber_, client_, client_address_, lookahead_);
  if (held_since_ != Fiber::kNever) request.count_hold(std::exchange(held_since_, Fiber::kNever));
  H1Reply reply(context_, request, client_);
  reply.seat = &seat_;
  Exchange exchange(context_, service_, fiber_, request, reply,
                    {client_address_, service_->endpoint_for(client_address_), client_.uses_tls(),
                     certified != nullptr ? std::optional(certified->certificate) : std::nullopt},
                    {!used_, eager, waited_in_vain_, last_was_refused_, owes_move_, last_found_no_room_});
  exchange_ = &exchange;
  request_ = &request;
  reply_ = &reply;
  if (!is_exempt_) context_.sockets.watch(client_, SocketMemory::Peer::client, source_of(client_address_));
  const Next next = co_await exchange.run();
  exchange_ = nullptr;
  request_ = nullptr;
  reply_ = nullptr;
  context_.sockets.rest(client_);
  used_ = true;
  last_was_refused_ = exchange.was_refused();
  last_found_no_room_ = exchange.was_refused_for_room();
  owes_move_ = exchange.owes_move();
  waited_in_vain_ = exchange.waited_in_vain();
  idle_since_ = Clock::now();
  watch_delivery(idle_since_);
  co_return next || request.leaves_connection_usable() ? next : Ending::finished;
}

Task<> Connection::close(Ending ending) {
  // A cut answer ends without TLS's closing alert, and short of its length. A reset would also destroy the
  // whole answers before it that are still on their way.
  const bool spares_answers =
      is_orderly(ending) || ending == Ending::answer_cut || ending == Ending::tls_failed;
  if (!spares_answers) client_.reset_on_close(true);
  if (!is_orderly(ending)) co_return;
  const bool is_sending = !client_.is_acknowledged();
  client_.finish_sending();
  if (ending == Ending::finished || http2_) co_await discard_input();
  // What lies in the socket is still this connection's, for a drain and for the count of its source.
  if (is_sending && !co_await client_.await_delivery(kClientPatience)) client_.reset_on_close(true);
}

// Closing with unread input sends a reset, which could overtake the last answer. Many clients read an early
// answer only once they have sent all of their request.
Task<> Connection::discard_input() {
  Arrival arrival(Clock::now());
  for (Instant deadline = Clock::now() + kLinger; co_await client_.receive(deadline) == Io::done;) {
    const size_t bytes = client_.input.view().size();
    client_.input.consume(bytes);
    if (!arrival.on_read(Clock::now(), bytes)) break;
    deadline = arrival.deadline();
  }
}

}  // namespace seawall::proxy
