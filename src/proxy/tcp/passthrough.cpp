#include "proxy/tcp/passthrough.hpp"

#include <absl/hash/hash.h>

#include "proxy/parked.pb.h"
#include "proxy/request/arrival.hpp"
#include "proxy/tcp/accept_time.hpp"
#include "proxy/tcp/proxy_header.hpp"
#include "proxy/tcp/pump.hpp"

namespace seawall::proxy {
namespace {

/// An end that closes sooner has not tired of the other's silence.
constexpr Duration kLeastTimeout = 1s;
/// A drain that is closing takes this for a gap between messages.
constexpr Duration kLull = 5s;
/// A client that has closed its side is taken to wait for an answer, until the link has been silent so long.
constexpr Duration kLongestWaitForAnswer = 20s;

/// `in` is the pump from that end, and `out` the one towards it. A pump that is held up does not look at its
/// sender, so the end is asked too, unless it may have closed in answer to our close.
bool has_failed(const Stream& end, const Pump& in, const Pump& out) {
  return in.state() == Pump::State::sender_failed || out.state() == Pump::State::receiver_failed ||
         (out.state() != Pump::State::finished && end.was_reset());
}

}  // namespace

Passthrough::Passthrough(Context& context, std::shared_ptr<Service> service, const Endpoint& client,
                         bool is_exempt, std::unique_ptr<Transport> transport, Seat& seat,
                         std::vector<Seat*>& ended, const parked::Connection* inherited, UniqueFd application)
    : ClientConnection(std::move(service), client.address, seat),
      context_(context),
      client_port_(client.port),
      is_exempt_(is_exempt),
      route_(absl::HashOf(service_->name)),
      client_(std::move(transport), nullptr),
      task_(run(inherited != nullptr ? resume(*inherited, std::move(application)) : serve(), ended)) {
  client_.attach(&fiber_);
  client_.reset_on_close(true);
  task_.start();
}

void Passthrough::review(Instant now) {
  if (!has_lapsed_) return;
  cut_at_ = std::min(cut_at_, now + kGrace);
  seat_.review_at = now < cut_at_ ? cut_at_ : Fiber::kNever;
  if (now < cut_at_) return;
  client_.abort();
  fiber_.wake();
}

bool Passthrough::is_open() const {
  return application_ != nullptr && !client_.is_closing() && !application_->is_closing();
}

// An open link may always have bytes on their way. A half-closed one cannot be handed over, and may never
// end.
Work Passthrough::work(Instant begun_before) {
  using enum Work::Kind;
  if (began_ >= begun_before) return {};
  if (application_ == nullptr || is_held_up_ || idle_.owes_bytes())
    return {is_stalled() ? none : is_open() ? backlog : transfer};
  const Duration patience = application_->is_closing() ? kGrace : kLongestWaitForAnswer;
  return {Clock::now() - idle_.last_moved() < patience && !is_open() ? transfer : none};
}

ClientConnection::Rest Passthrough::rest() {
  return is_open() ? Rest::at_rest : work(Fiber::kNever) ? Rest::busy : Rest::endless;
}

bool Passthrough::park(parked::Connection& state, int& socket) {
  parked::Connection::Passthrough& link = *state.mutable_passthrough();
  link.set_application_address(application_address_.to_string());
  link.set_sent_bytes(sent_bytes_);
  link.set_age_ms((Clock::now() - began_) / 1ms);
  socket = application_->socket();
  count(Served::answered);
  return !has_lapsed_ && client_.receive_all() && client_.park(*state.mutable_client()) &&
         application_->park(*link.mutable_application());
}

Task<> Passthrough::run(Task<Ending> service, std::vector<Seat*>& ended) {
  const Ending ending = co_await std::move(service);
  ++context_.counters.endings(ending);
  if (context_.access_log.is_on()) {
    context_.access_log.add({.service = service_->name,
                             .client = client_address_,
                             .method = "TCP",
                             .outcome = refusal_ ? to_string(*refusal_) : to_string(ending),
                             .sent_bytes = sent_bytes_,
                             .took = Clock::now() - began_});
  }
  if (ending == Ending::finished) co_await deliver_rest();
  context_.sockets.forget(client_);
  ended.push_back(&seat_);
}

// A reset is the only refusal, so a client can tell it from a server's failure only by what was acknowledged.
Task<Ending> Passthrough::serve() {
  client_.defer_accept();
  if (!context_.sockets.admit(client_, source_of(client_address_), route_))
    co_return refuse(Refusal::gateway_busy, Served::refused);
  const std::unique_ptr<Ticket> ticket = context_.admitter.new_ticket();
  ticket->ask({.service = service_->name,
               .client = client_address_,
               .route = route_,
               .is_first = true,
               .is_passthrough = true,
               .behind_since = context_.poller.behind_since()},
              fiber_);
  while (ticket->verdict() == nullptr) co_await fiber_.wait(Fiber::kNever);
  if (const Verdict& verdict = *ticket->verdict(); verdict.kind != Verdict::Kind::forward)
    co_return refuse(verdict.refusal, verdict.from_bot ? Served::bot : Served::refused);
  if (client_.was_reset() || has_lapsed_) co_return Ending::broken;

  const std::shared_ptr<Service> service = service_;  // its pool must outlive a reload
  std::optional<Pool::Lease> lease;
  co_await service->pool.take(fiber_, lease, Clock::now() + kTimeToConnect);
  if (!lease) co_return refuse(Refusal::no_application, Served::refused);
  client_.accept();
  uncounted_wait_ = Clock::now() - began_;
  ticket->report_delivered(Clock::now() + kTimeToAccept);
  ticket->report_answered(0, std::nullopt);  // which keeps its place in flight
  if (service_->passthrough->proxy_protocol())
    client_.input.append(
        proxy_header({client_address_, client_port_}, service_->endpoint_for(client_address_)));
  co_return co_await link(lease->stream(), lease->application(), *ticket);
}

// `state` lasts only until the first wait.
Task<Ending> Passthrough::resume(const parked::Connection& state, UniqueFd socket) {
  const parked::Connection::Passthrough& saved = state.passthrough();
  sent_bytes_ = saved.sent_bytes();
  began_ -= std::chrono::milliseconds(saved.age_ms());
  client_.resume(state.client());
  auto application = std::make_unique<Stream>(context_.poller, std::move(socket), nullptr);
  Stream& stream = *application;
  stream.resume(saved.application());
  stream.attach(&fiber_);
  const Endpoint address = Endpoint::parse(saved.application_address()).value();
  const std::shared_ptr<Service> service = service_;  // its pool must outlive a reload
  const std::optional<Pool::Lease> lease = service->pool.adopt(address, std::move(application));
  const std::unique_ptr<Ticket> ticket = context_.admitter.new_ticket();
  ticket->ask({.service = service->name,
               .client = client_address_,
               .route = route_,
               .is_passthrough = true,
               .is_inherited = true},
              fiber_);
  co_return co_await link(stream, address, *ticket);
}

Task<Ending> Passthrough::link(Stream& application, Endpoint address, Ticket& ticket) {
  application.reset_on_close(true);
  application_ = &application;
  application_address_ = address;
  const Ending ending = co_await carry(application, ticket);
  count(Served::answered);
  application_ = nullptr;
  for (Stream* end : {&client_, &application}) end->reset_on_close(ending != Ending::finished);
  context_.sockets.forget(application);
  co_return ending;
}

// What lies in the socket is still this connection's, for a drain and for the count of its source.
Task<> Passthrough::deliver_rest() {
  is_held_up_ = client_.unacknowledged_bytes() > 1;  // the FIN counts as one
  if (is_held_up_ && !co_await client_.await_delivery(from_seconds(service_->passthrough->idle_timeout_s())))
    client_.reset_on_close(true);
}

Ending Passthrough::refuse(Refusal refusal, Served served) {
  refusal_ = refusal;
  ++context_.counters.refusals(refusal);
  context_.counters.service(service_->name).add(served);
  return Ending::refused;
}

void Passthrough::count(Served served) {
  if (const auto wait = std::exchange(uncounted_wait_, std::nullopt))
    context_.counters.service(service_->name).add(served, *wait);
}

void Passthrough::watch_buffers(Stream& application) {
  using Peer = SocketMemory::Peer;
  for (Stream* end : {&client_, &application}) {
    context_.sockets.watch(*end, end == &client_ ? Peer::client : Peer::application,
                           source_of(client_address_), route_);
    context_.sockets.rest(*end);
  }
}

Instant Passthrough::idle_deadline(Duration timeout) const {
  if (!context_.conditions.closing()) return seat_.end_of_wait(idle_.last_moved(), timeout);
  return idle_.last_moved() + std::min(idle_.owes_bytes() ? kClientPatience : kLull, timeout);
}

Task<Ending> Passthrough::carry(Stream& application, Ticket& ticket) {
  const Duration idle_timeout = from_seconds(service_->passthrough->idle_timeout_s());
  Pump up(client_, application);
  Pump down(application, client_);
  idle_.note_movement(Clock::now());
  std::optional<Instant> last_asked;
  while (!banned_) {
    if (is_held_ && rest() == Rest::at_rest) {
      co_await fiber_.wait(Fiber::kNever);
      continue;
    }
    const size_t received = up.run();
    const size_t sent = down.run();
    if (sent > 0 && sent_bytes_ == 0) ticket.report_accepted();
    sent_bytes_ += sent;
    context_.counters.passed_bytes() += received + sent;
    const Instant now = Clock::now();
    if (received > 0) last_asked = now;
    if (sent > 0 || up.state() == Pump::State::finished || up.state() == Pump::State::sender_failed ||
        down.state() == Pump::State::receiver_failed) {
      const bool gave_up = sent == 0 && last_asked && now > *last_asked + kLeastTimeout;
      count(gave_up ? Served::failed : Served::answered);
    } else if (down.state() != Pump::State::open && (last_asked || now < began_ + kLeastTimeout)) {
      count(Served::failed);
    }
    is_held_up_ = !client_.input.empty() || !application.input.empty();
    if (!is_exempt_) watch_buffers(application);
    if (received + sent > 0) idle_.note_movement(now);
    idle_.look(now, client_, application);
    if (up.state() == Pump::State::finished && down.state() == Pump::State::finished)
      co_return Ending::finished;
    if (now >= cut_at_) co_return Ending::broken;

    if (has_failed(client_, up, down) || has_failed(application, down, up)) {
      // What an end sent before its reset has been acknowledged, so the other gets it first.
      if ((!up.owes_bytes() && !down.owes_bytes()) ||
          now >= idle_deadline(std::min(idle_timeout, kClientPatience)))
        co_return Ending::broken;
      co_await fiber_.wait(now);  // acknowledgements raise no event
      continue;
    }
    const Instant deadline = idle_deadline(idle_timeout);
    if (now >= deadline) co_return Ending::idle;
    co_await fiber_.wait(std::min(deadline, idle_.next_look()));
  }
  co_return Ending::banned;
}

}  // namespace seawall::proxy
