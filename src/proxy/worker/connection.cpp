#include "proxy/worker/connection.hpp"

#include "proxy/worker/exchange.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kUnusedWhenClosing = 5s;  // its first request is most likely on its way
constexpr Duration kLinger = 10s;
constexpr int kMaxRefusedBehind = 32;  // then an endless pipeline asks again
/// After so many in a row the connection is closed, which costs a client with a backlog only a handshake.
constexpr int kMostIgnoredRefusals = 60;
constexpr int kUsualPipeline = 4;

}  // namespace

Connection::Connection(Context& context, const std::shared_ptr<Service>& service,
                       const IpAddress& client_address, UniqueFd socket, Seat& seat,
                       std::vector<Seat*>& ended)
    : context_(context),
      service_(service),
      client_address_(client_address),
      fiber_(seat.deadline),
      client_(context.poller, std::move(socket), service->tls ? service->tls->new_session() : nullptr),
      task_(run(seat, ended)) {
  client_.attach(&fiber_);
  client_.rank_last();
  task_.start();
}

void Connection::ban() {
  banned_ = true;
  fiber_.wake();
}

void Connection::evict() {
  evicted_ = true;
  fiber_.wake();
}

Task<> Connection::run(Seat& seat, std::vector<Seat*>& ended) {
  const Ending ending = co_await serve();
  lookahead_.reset();
  const bool floods = ending == Ending::finished && ignored_refusals_ == kMostIgnoredRefusals;
  const bool gives_way = evicted_ && (ending == Ending::idle || ending == Ending::finished);
  ++context_.counters.endings(floods ? Ending::flooding : gives_way ? Ending::evicted : ending);
  co_await close(ending);
  ended.push_back(&seat);
}

Task<Ending> Connection::serve() {
  std::optional<Ending> ending = co_await shake_hands();
  while (!ending) {
    const bool pipelined = used_ && (!client_.input.empty() || client_.try_receive() == Io::done);
    ending = co_await await_request();
    // A reload may have revoked the client's certificate.
    if (!ending && client_.tls() != nullptr && service_->tls && !service_->tls->trusts(client_.tls()))
      ending = Ending::tls_failed;
    if (!ending) ending = co_await exchange(pipelined);
  }
  co_return *ending;
}

Instant Connection::idle_deadline() const {
  if (is_closing()) return idle_since_ + (used_ ? 0s : kUnusedWhenClosing);
  return idle_since_ + (used_ ? context_.idle_timeout : std::min(kClientPatience, context_.idle_timeout));
}

std::optional<Ending> Connection::reason_to_leave(Instant now) const {
  if (banned_) return Ending::banned;
  if (now < idle_deadline()) return std::nullopt;
  return used_ || context_.conditions.closing() ? Ending::idle : Ending::silent;
}

Task<std::optional<Ending>> Connection::shake_hands() {
  while (true) {
    const Io result = co_await client_.handshake(Clock::now() + 1s);
    if (result == Io::done) co_return std::nullopt;
    if (result != Io::blocked) co_return Ending::tls_failed;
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
  const Next next = co_await exchange.run();
  used_ = true;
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
  if (is_orderly(ending)) {
    client_.finish_sending();
  } else if (ending != Ending::answer_cut && ending != Ending::tls_failed) {
    client_.reset_on_close(true);
  }
  // Closing with unread input sends a reset, which could overtake the last answer.
  const Instant deadline = Clock::now() + kLinger;
  while (ending == Ending::finished && Clock::now() < deadline &&
         co_await client_.receive(deadline) == Io::done) {
    client_.input.consume(client_.input.view().size());
  }
}

}  // namespace seawall::proxy
