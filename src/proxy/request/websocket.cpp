#include "proxy/request/websocket.hpp"

#include <spdlog/spdlog.h>

#include "proxy/parked.pb.h"
#include "proxy/request/arrival.hpp"

namespace seawall::proxy {

/// A hand-over waits no longer for the next part of a message.
constexpr Duration kBriefPause = 500ms;
/// A gateway that stops waits so long for a moment at which it has passed on all that either end has sent.
constexpr Duration kTimeToCatchUp = 5s;
/// And then so long for the application to take the rest. Meanwhile a lone gateway serves nobody.
constexpr Duration kTimeToDeliver = 25s;

WebSocket::WebSocket(Context& context, Fiber& fiber, Stream& client, Reply& reply, Stream& application,
                     const Endpoint& application_address, const Hider& hider, const Viewer& viewer,
                     DecoderMemory& window, Pace& pace)
    : context_(context),
      fiber_(fiber),
      client_(client),
      reply_(reply),
      application_(application),
      application_address_(application_address),
      hider_(hider),
      viewer_(viewer),
      window_(window),
      pace_(pace),
      masker_(hider, viewer),
      is_searched_(hider.is_on()) {
  reply_.websocket = this;
}

WebSocket::~WebSocket() {
  reply_.websocket = nullptr;
  reply_.while_blocked = nullptr;
  context_.counters.masked() += masker_.has_changed();
}

bool WebSocket::is_between_messages() const {
  return awaits_input_ && (!is_searched_ || masker_.is_between_messages());
}

Work WebSocket::work() const {
  using enum Work::Kind;
  if (is_ending_) return {has_cut_client_ ? outcome : transfer};
  const bool is_application_behind =
      context_.conditions.draining() && !is_held() &&
      (!client_.input.empty() || application_.unacknowledged_bytes() > kReadBytes);
  return {reply_.is_blocked() || is_application_behind ? backlog : none};
}

ClientConnection::Rest WebSocket::rest(const bool& is_held) {
  using Rest = ClientConnection::Rest;
  is_held_ = &is_held;
  if (application_.socket() < 0) return Rest::endless;  // on a detour
  if (!awaits_input_ || is_ending_) return Rest::busy;  // with its client, or with a search
  if (client_.is_closing() || application_.is_closing()) return Rest::endless;
  if (is_between_messages()) return Rest::at_rest;
  return Clock::now() - last_read_ < kBriefPause ? Rest::busy : Rest::endless;
}

// A guest's home knows better whether the client is out of hearing, so it goes first.
Instant WebSocket::idle_deadline() const {
  if (reply_.seat == nullptr) return idle_.last_moved() + context_.idle_timeout + kClientPatience;
  return reply_.seat->end_of_wait(idle_.last_moved(), context_.idle_timeout);
}

bool WebSocket::park(parked::Connection& state, int& socket) {
  parked::Connection::WebSocket& saved = *state.mutable_http()->mutable_websocket();
  saved.set_application_address(application_address_.to_string());
  saved.set_is_searched(is_searched_);
  write_head(*saved.mutable_request(), viewer_.request, {});
  socket = application_.socket();
  return application_.park(*saved.mutable_application());
}

Task<Ending> WebSocket::carry() {
  Pump upstream(client_, application_);
  reply_.while_blocked = [&] { return upstream.run() > 0; };
  const Ending ending = co_await pass_frames(upstream);
  is_ending_ = true;
  if (ending == Ending::idle && context_.conditions.closing() && upstream.owes_bytes()) cut_client();
  if (ending == Ending::broken || has_cut_client_) co_await deliver_rest(upstream);
  if (ending == Ending::answer_cut) co_await client_.await_delivery(kClientPatience);
  co_return ending;
}

// Only a reset ends the acknowledgements, and it discards what has not been read.
void WebSocket::cut_client() {
  client_.receive_all();
  const std::string acknowledged(client_.input.view());
  client_.abort();
  client_.input.append(acknowledged);
  has_cut_client_ = true;
}

Task<> WebSocket::deliver_rest(Pump& upstream) {
  idle_.note_movement(Clock::now());
  const Instant end = has_cut_client_ ? Clock::now() + kTimeToDeliver : Fiber::kNever;
  while (true) {
    const Instant now = Clock::now();
    if (upstream.run() > 0) idle_.note_movement(now);
    // An application that cannot write may stop reading.
    while (!application_.must_give_way() && application_.try_receive() == Io::done)
      application_.input.consume(application_.input.view().size());
    idle_.look(now, client_, application_);
    if (!upstream.owes_bytes() || now >= std::min(end, idle_.last_moved() + kClientPatience)) co_return;
    co_await fiber_.wait(now);  // acknowledgements raise no event
  }
}

Task<Ending> WebSocket::pass_frames(Pump& upstream) {
  const std::vector<Field> no_trailers;
  while (true) {
    while (pace_.must_wait()) {
      upstream.run();
      if (upstream.state() == Pump::State::sender_failed) co_return Ending::broken;
      co_await fiber_.wait(Fiber::kNever);
    }
    // Hiding has been turned on, and these frames may be compressed.
    if (!is_searched_ && hider_.is_on()) co_return Ending::answer_cut;
    std::string_view unread = application_.input.view();
    std::string frames(is_searched_ ? "" : std::exchange(unread, {}));
    const Instant began = Clock::now();
    const bool may_leave_input = is_held();
    const bool is_clean = masker_.mask(unread, frames, may_leave_input);
    const Duration worked = Clock::now() - began;
    const size_t taken = application_.input.view().size() - unread.size();
    application_.input.consume(taken);
    pace_.earn(taken);
    pace_.charge(worked);
    if (const Next broken = co_await reply_.send_part(frames, false, kClientPatience, no_trailers))
      co_return *broken;
    const size_t archive_bytes = masker_.archives().decoder_bytes() + masker_.archives().held_bytes();
    if (!is_clean || !co_await window_.follow(fiber_, archive_bytes, archive_bytes)) {
      spdlog::warn(
          "a WebSocket was cut: a message cannot be searched for addresses, or one cannot be taken out");
      co_return Ending::answer_cut;
    }
    if (masker_.is_busy()) {
      upstream.run();
      if (!pace_.is_in_slice() && application_.must_give_way(worked)) co_await fiber_.wait(Fiber::kNever);
      continue;
    }

    const bool was_between_messages = !is_searched_ || masker_.is_between_messages();
    awaits_input_ = true;
    idle_.note_movement(Clock::now());
    while (is_held() || !may_leave_input) {
      const Instant now = Clock::now();
      if (upstream.run() > 0) idle_.note_movement(now);
      idle_.look(now, client_, application_);
      // If the application takes no more, its last frames may still be there.
      if (upstream.state() == Pump::State::sender_failed) co_return Ending::broken;
      const bool is_closing = context_.conditions.closing();
      if (is_closing) close_by_ = std::min(close_by_, now + kTimeToCatchUp);
      if (now >= std::min(close_by_, idle_deadline())) co_return Ending::idle;
      const bool rests = was_between_messages && is_held();
      const Io result = rests || application_.must_give_way() ? Io::blocked : application_.try_receive();
      if (result == Io::done) break;
      if (result != Io::blocked) co_return result == Io::closed ? Ending::finished : Ending::answer_cut;
      if (is_closing && !upstream.owes_bytes()) {
        if (rests || application_.is_quiet()) co_return Ending::idle;
        if (!application_.input.empty()) break;
      }
      co_await fiber_.wait(is_closing ? now : now + 1s);  // acknowledgements raise no event
    }
    awaits_input_ = false;
    last_read_ = Clock::now();
  }
}

}  // namespace seawall::proxy
