#include "proxy/worker/connection.hpp"

#include "proxy/worker/exchange.hpp"

namespace seawall::proxy {
namespace {

/// A new connection has this long to speak, even if the gateway is closing or crowded.
constexpr Duration kFirstRequestSoon = 5s;
constexpr Duration kLinger = 10s;
/// For a connection that has to go, to finish what is on its way.
constexpr Duration kGrace = 2s;
constexpr int kMaxRefusedBehind = 32;  // then an endless pipeline asks again
/// After so many in a row the connection is closed, which costs a client with a backlog only a handshake.
constexpr int kMostIgnoredRefusals = 60;
constexpr int kUsualPipeline = 4;

}  // namespace

Connection::Connection(Context& context, std::shared_ptr<Service> service, const wire::Adoption& adoption,
                       UniqueFd socket, Seat& seat, std::vector<Seat*>& ended)
    : context_(context),
      seat_(seat),
      service_(std::move(service)),
      client_address_(IpAddress::from_bytes(as_bytes(adoption.client_address()))),
      is_exempt_(adoption.is_exempt()),
      predates_drain_(!context.conditions.draining()),
      fiber_(seat.deadline),
      client_(context.poller, std::move(socket), service_->tls ? service_->tls->new_session() : nullptr),
      task_(run(ended)) {
  seat.review_at = Fiber::kNever;
  client_.attach(&fiber_);
  client_.rank(service_->tls && !is_exempt_ ? Poller::Rank::handshake : Poller::Rank::request);
  task_.start();
}

void Connection::ban() {
  banned_ = true;
  fiber_.wake();
}

void Connection::evict(bool must_hurry) {
  evicted_ = true;
  must_hurry_ = must_hurry;
  review(Clock::now());
}

void Connection::follow(std::shared_ptr<Service> successor) {
  has_lapsed_ |= !successor;
  is_checked_ = false;
  if (successor) service_ = std::move(successor);
}

void Connection::check_credentials() {
  if (!is_established_ || std::exchange(is_checked_, true)) return;
  SSL* session = client_.tls();
  const bool needs_certificate = service_->tls && service_->tls->asks_for_certificate();
  if (needs_certificate) {
    const std::optional<Duration> life =
        session != nullptr ? service_->tls->trust_left(session) : std::nullopt;
    if (!life) return cut(Ending::tls_failed);
    seat_.review_at = std::min(seat_.review_at, certified_until_ = Clock::now() + *life);
  }
  has_lapsed_ |= (session != nullptr) != service_->tls.has_value() ||
                 (!needs_certificate && client_certificate(session).has_value());
}

void Connection::review(Instant now) {
  using Phase = Exchange::Phase;
  check_credentials();
  has_lapsed_ |= now >= certified_until_;
  seat_.review_at = cut_for_ ? Fiber::kNever : evicted_ || has_lapsed_ ? now : certified_until_;
  if (cut_for_ || (!evicted_ && !has_lapsed_)) return;
  const std::optional<Phase> phase = exchange_ != nullptr ? std::optional(exchange_->phase()) : std::nullopt;
  if (leaving_since_ == Fiber::kNever || phase == Phase::waiting) leaving_since_ = now;
  const Duration taken = now - leaving_since_;
  if (evicted_ && taken >= (must_hurry_ ? kGrace : kClientPatience) && (phase || is_ending_))
    return cut(Ending::evicted);
  if (has_lapsed_ && (phase == Phase::reading || (phase == Phase::streaming && taken >= kGrace)))
    return cut(Ending::broken);
  phase ? exchange_->make_last() : fiber_.wake();
}

void Connection::cut(Ending ending) {
  cut_for_ = ending;
  client_.abort();
  fiber_.wake();
}

bool Connection::holds_drain() {
  if (!predates_drain_ && !context_.conditions.closing()) return false;
  if (exchange_ == nullptr) return owes_bytes_ = owes_bytes_ && !client_.is_acknowledged();
  return exchange_->holds_drain();
}

Task<> Connection::run(std::vector<Seat*>& ended) {
  const Ending served = co_await serve();
  const Ending ending = cut_for_.value_or(served);
  is_ending_ = true;
  lookahead_.reset();
  const bool floods = ending == Ending::finished && ignored_refusals_ == kMostIgnoredRefusals;
  const bool gives_way = evicted_ && (ending == Ending::idle || ending == Ending::finished);
  ++context_.counters.endings(floods ? Ending::flooding : gives_way ? Ending::evicted : ending);
  co_await close(ending);
  context_.sockets.forget(client_.socket());
  ended.push_back(&seat_);
}

Task<Ending> Connection::serve() {
  std::optional<Ending> ending = co_await shake_hands();
  is_established_ = !ending;
  check_credentials();
  while (!ending) {
    const bool pipelined = used_ && (!client_.input.empty() || client_.try_receive() == Io::done);
    ending = co_await await_request();
    if (ending) break;
    check_credentials();
    if (cut_for_ || has_lapsed_) co_return Ending::finished;
    ending = co_await exchange(pipelined);
  }
  co_return *ending;
}

Instant Connection::idle_deadline() const {
  if (evicted_) return idle_since_ + (used_ ? 0s : kGrace);
  if (context_.conditions.closing()) return idle_since_ + (used_ ? 0s : kFirstRequestSoon);
  if (used_) return idle_since_ + context_.idle_timeout;
  const bool gives_way = context_.conditions.crowded() && !is_exempt_;
  return idle_since_ + std::min(gives_way ? kFirstRequestSoon : kClientPatience, context_.idle_timeout);
}

std::optional<Ending> Connection::reason_to_leave(Instant now) const {
  if (banned_) return Ending::banned;
  if (has_lapsed_) return Ending::idle;
  if (now < idle_deadline()) return std::nullopt;
  return used_ || context_.conditions.closing() ? Ending::idle : Ending::silent;
}

Task<std::optional<Ending>> Connection::shake_hands() {
  while (true) {
    const Io result = co_await client_.handshake(Clock::now() + 1s);
    if (result == Io::done) co_return std::nullopt;
    if (result != Io::blocked) co_return client_.was_overdue() ? Ending::overloaded : Ending::tls_failed;
    if (const auto ending = reason_to_leave(Clock::now())) co_return ending;
  }
}

Task<std::optional<Ending>> Connection::await_request() {
  bool may_skip_empty_line = used_;  // some clients send one after a body
  while (!banned_) {
    if (client_.input.view() == "\r\n" && std::exchange(may_skip_empty_line, false)) client_.input.consume(2);
    if (!client_.input.empty()) co_return std::nullopt;
    const Io result = client_.try_receive();
    if (result == Io::done) continue;
    if (result != Io::blocked) co_return result == Io::closed ? Ending::client_closed : Ending::broken;
    const auto ending = reason_to_leave(Clock::now());
    if (!ending) {
      co_await fiber_.wait(idle_deadline());
    } else if (client_.is_quiet()) {  // a request may have arrived whose event is still queued
      co_return ending;
    }
  }
  co_return Ending::banned;
}

bool Connection::is_eager(bool pipelined) {
  constexpr Duration kNoPause = 20ms;
  constexpr Duration kLongestRoundTrip = 700ms;  // beyond it, the kernel need not be asked
  pipelined_ = pipelined ? std::min(pipelined_ + 1, kUsualPipeline) : 0;
  if (pipelined || !used_) return pipelined_ == kUsualPipeline;
  const Duration gap = Clock::now() - idle_since_;
  return gap < kLongestRoundTrip && (gap < kNoPause || gap < client_.round_trip() + kNoPause);
}

Task<std::optional<Ending>> Connection::exchange(bool pipelined) {
  const bool eager = is_eager(pipelined);
  ignored_refusals_ =
      last_was_refused_ ? std::min(ignored_refusals_ + (eager ? 1 : 0), kMostIgnoredRefusals) : 0;
  owes_move_ |= evicted_ || ignored_refusals_ == kMostIgnoredRefusals;
  if (!pipelined || refused_behind_ == kMaxRefusedBehind) waited_in_vain_.reset();
  refused_behind_ = waited_in_vain_ ? refused_behind_ + 1 : 0;
  Exchange exchange(
      context_, service_, fiber_, client_,
      {client_address_, service_->endpoint, client_.tls() != nullptr, client_certificate(client_.tls())},
      {!used_, eager, waited_in_vain_, last_was_refused_, owes_move_, last_found_no_room_}, lookahead_);
  exchange_ = &exchange;
  if (!is_exempt_)
    context_.sockets.watch(client_.socket(), SocketMemory::Peer::client, source_of(client_address_));
  const Next next = co_await exchange.run();
  exchange_ = nullptr;
  context_.sockets.rest(client_.socket());
  used_ = owes_bytes_ = true;
  last_was_refused_ = exchange.was_refused();
  last_found_no_room_ = exchange.was_refused_for_room();
  owes_move_ = exchange.owes_move();
  waited_in_vain_ = exchange.waited_in_vain();
  idle_since_ = Clock::now();
  co_return next;
}

Task<> Connection::close(Ending ending) {
  // A cut answer ends without TLS's closing alert, and short of its length. A reset would also destroy the
  // whole answers before it that are still on their way.
  const bool spares_answers =
      is_orderly(ending) || ending == Ending::answer_cut || ending == Ending::tls_failed;
  client_.reset_on_close(!spares_answers || client_.resets_on_close());
  if (!is_orderly(ending)) co_return;
  const bool is_sending = !client_.is_acknowledged();
  client_.finish_sending();
  if (ending == Ending::finished) co_await discard_input();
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
