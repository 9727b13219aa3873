#include "proxy/upstream/call.hpp"

#include <charconv>

#include "proxy/http/forwarding.hpp"
#include "proxy/io/keepalive.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kNotableSilence = 250ms;
/// Linux delays an acknowledgement for so long, in the hope of an answer to carry it.
constexpr Duration kAckDelay = 40ms;
/// Acknowledgements raise no event.
constexpr Duration kAckPeriod = kAckDelay + 10ms;
constexpr Duration kCountPeriod = 250ms;
/// An answer that may be silent for long has its server's host probed, from its first pause of this length.
constexpr Duration kPauseBeforeProbes = 1s;
/// An application that gives a request up after such a pause of its client is taken to do so for that reason.
constexpr Duration kStall = 1s;
/// A client that has only half-closed looks like one that has left, until it is sent something.
constexpr Duration kPatienceAfterClose = 5s;
/// A server may leave more of a body than this in its socket while it works on the start.
constexpr size_t kOneRead = size_t{16} << 10;
/// For a handler to fetch a body of one read after it has answered. Few clients close an idle connection
/// sooner.
constexpr Duration kTimeForOneRead = 10s;
/// Some servers stop reading a connection for good if their handler leaves more of a body than this unread.
constexpr size_t kMostBodyForReuse = size_t{64} << 10;

bool is_valid_status(int status) {
  return status >= 100 && status <= 599;
}

/// A 302 or 303 may point to the result of a request that is still being read.
bool accepts(int status) {
  return status / 100 == 2 || status == 302 || status == 303;
}

/// A body that is already whole gets a plain length, which every application understands. An empty one keeps
/// its chunks, since some proxies repeat a request that has no body. A client of HTTP/2 has sent none.
Framing framing_for(IncomingRequest& request, const Service& service) {
  const Framing framing = request.framing();
  const Head& head = request.head();
  if (request.is_long()) {
    // Trailers that an HTTP/2 client has announced reach a server of HTTP/1.1 only behind chunks.
    const bool needs_chunks =
        !service.application_http2 && head.version == 20 && head.find("Trailer") != nullptr;
    return needs_chunks ? Framing{Framing::Kind::chunked} : framing;
  }
  const size_t size = request.start_of_body().size();
  const bool stays_open_ended =
      size == 0 && !is_safe_method(head.method) && (head.version != 20 || service.application_http2);
  const bool gets_length =
      framing.kind == Framing::Kind::chunked && request.trailers().empty() && !stays_open_ended;
  return gets_length ? Framing::of_length(size) : framing;
}

/// Some servers write a body behind such a head all the same, and the next request would take it for its
/// answer.
bool may_have_stray_body(const Head& request, const Head& answer) {
  if (request.method != "HEAD" && answer.status != 204 && answer.status != 304) return false;
  const std::string* length = answer.find("Content-Length");
  return length == nullptr || *length != "0" || answer.find("Transfer-Encoding") != nullptr;
}

/// A proxy passes the trial for the server behind it, so a pass does not outweigh these signs. A 402 or 422
/// judges the body.
bool likely_left_body(const Head& request, const Head& answer, bool has_continued) {
  const bool turns_away = answer.status >= 300 && answer.status != 402 && answer.status != 422;
  return !has_continued && (turns_away || request.method == "DELETE" || request.method == "OPTIONS");
}

std::optional<Duration> announced_idle_timeout(const Head& head) {
  const std::string* keep_alive = head.find("Keep-Alive");
  if (keep_alive == nullptr) return std::nullopt;
  constexpr std::string_view kKey = "timeout=";
  for (const std::string_view item : list_items(*keep_alive)) {
    std::uint16_t seconds = 0;
    if (starts_ignoring_case(item, kKey) &&
        std::from_chars(item.begin() + kKey.size(), item.end(), seconds).ec == std::errc()) {
      return seconds * 1s;
    }
  }
  return std::nullopt;
}

}  // namespace

Call::Call(Context& context, const Service& service, Fiber& fiber, Stream& application,
           IncomingRequest& request, Asks asks)
    : context_(context),
      fiber_(fiber),
      application_(application),
      request_(request),
      pipe_(application.pipe()),
      may_cancel_(service.application_http2 && rpc_of(request.head()) != Rpc::none &&
                  !service.keys.has_key(request.head())),
      framing_(framing_for(request, service)),
      asks_(asks),
      answer_(Parser::for_answer(request.head().method, sender_of(application))) {
  outgoing_.reserve(kUsualHeadBytes + request.start_of_body().size());
  std::vector<Field>& fields = request.head().fields;
  const size_t clients_fields = fields.size();
  if (asks.to_continue) fields.push_back({"Expect", "100-continue"});
  if (asks.to_close) fields.push_back({"Connection", "close"});
  write_head(outgoing_, request.head(), framing_);
  fields.resize(clients_fields);
  add_body(request.start_of_body(), false);
  holds_tail_ = request.is_long() && application.translates_to_http2();
  holds_tail_ ? application.ask_to_confirm_head() : take_tail();
  unsent_ = outgoing_;
  request_.restart_clock();
}

Task<> Call::announce(Duration wait) {
  application_.hold_request();
  upload();
  const Instant until = Clock::now() + wait;
  const Alarm alarm(context_.alarms, fiber_, until);
  while (is_uploading_ && Clock::now() < until) co_await fiber_.wait(until);
  application_.release_request();
}

void Call::add_body(std::string_view more, bool is_last) {
  write_body(outgoing_, more, framing_, is_last, request_.trailers());
  body_bytes_ += more.size();
}

void Call::take_tail() {
  if (request_.is_whole() && framing_.kind == Framing::Kind::length)
    application_.set_trailers(request_.trailers());
  add_body(request_.tail(), request_.is_whole());
  request_.tail().clear();
  has_offered_end_ = request_.is_whole();
  unsent_ = outgoing_;
}

bool Call::has_sent_message() const {
  const Rpc rpc = request_.is_long() ? rpc_of(request_.head()) : Rpc::none;
  const std::string_view start = request_.start_of_body();
  if (rpc == Rpc::none || rpc == Rpc::grpc_web_text || start.size() < kMessageHeaderBytes)
    return rpc != Rpc::none;
  return body_bytes_ >= kMessageHeaderBytes + message_length(start.substr(0, kMessageHeaderBytes));
}

// A server that has accepted a stream may have acted on its first messages. Only its own word frees that key.
std::optional<Head> Call::take_late_head() {
  std::optional<Head> late = reader_.take_late_head();
  const std::string_view start = late ? request_.start_of_body() : std::string_view();
  if (late && rpc_of(request_.head()) == Rpc::grpc && start.size() >= kMessageHeaderBytes &&
      body_bytes_ > kMessageHeaderBytes + message_length(start.substr(0, kMessageHeaderBytes)))
    late->remove("grpc-status");
  return late;
}

bool Call::upload() {
  const bool goes_on = request_.is_long() || has_spoken_ || was_held_up_;
  const bool moved = send_more();
  if (moved && on_placed && goes_on) on_placed(Placed::more);
  report_placed();
  return moved;
}

bool Call::send_more() {
  bool moved = false;
  while (is_uploading_) {
    const size_t before = unsent_.size();
    const Io result = application_.try_send(unsent_);
    moved |= unsent_.size() < before;
    sent_bytes_ += before - unsent_.size();
    if (result == Io::blocked) {
      was_held_up_ = true;
      // The rest of a stream that was reset is gone. That of a connection may still lie in its socket.
      if (!request_.is_whole() && request_.head().version == 20 && request_.is_abandoned())
        on_client_trouble({std::nullopt, Ending::broken});
      break;
    }
    if (std::exchange(was_held_up_, false)) request_.restart_clock();
    sent_whole_ = result == Io::done && has_offered_end_;
    if (sent_whole_ && final_status_ != 0) choose_ending();
    if (sent_whole_ && request_.is_long() && on_uploaded) on_uploaded();
    is_uploading_ = result == Io::done && !sent_whole_;  // after a failure an answer may still be there
    outgoing_.clear();
    if (is_uploading_ && std::exchange(holds_tail_, false)) {
      take_tail();
      continue;
    }
    if (!is_uploading_ || request_.stream().must_give_way()) break;
    bool blocked = false;
    if (const auto trouble = request_.read_tail(blocked)) on_client_trouble(*trouble);
    if (blocked || client_trouble_) break;
    take_tail();
  }
  if (!moved) return has_taken_more();
  const Instant now = Clock::now();
  if (is_uploading_) last_sent_ = now;
  next_count_ = now + kCountPeriod;
  unacknowledged_ = 0;
  return true;
}

void Call::on_client_trouble(Trouble trouble) {
  client_trouble_ = trouble;
  is_uploading_ = false;
  upload_was_cut_ = !answer_.done() || accepts(final_status_);
}

// The socket holds megabytes, which a slow application works through long after the last write.
bool Call::has_taken_more() {
  if (is_delivered_) next_count_ = Fiber::kNever;
  if (next_count_ == Fiber::kNever || Clock::now() < next_count_) return false;
  const size_t before = std::exchange(unacknowledged_, application_.unacknowledged_bytes());
  next_count_ = unacknowledged_ > 0 ? Clock::now() + kCountPeriod : Fiber::kNever;
  return unacknowledged_ < before;
}

// Only a detour's host sees its application's progress. It closes the pipe when it gives up, or is lost.
Duration Call::timeout() const {
  const bool host_decides = pipe_ != nullptr && pipe_->was_heard();
  return std::max(context_.application_timeout, host_decides ? context_.idle_timeout : 0s);
}

// Over HTTP/2 a head can leave while none of its body can, and an answer names its stream.
bool Call::has_begun_to_arrive() const {
  return application_.translates_to_http2() ? has_spoken_ : application_.unacknowledged_bytes() < sent_bytes_;
}

bool Call::is_delivered() {
  is_delivered_ = is_delivered_ || (sent_whole_ && application_.is_acknowledged());
  return is_delivered_;
}

void Call::on_application_gave_up() {
  upload_was_cut_ |= awaits_client() && Clock::now() - last_sent_ >= kStall;
}

// A server that skipped the trial's body may still not skip chunks, a long body, one that it expects no GET
// to have, or one for which it has not said 100. A body with a request line is never risked, since an
// untried server at the same address would give the next client a success for it.
bool Call::is_body_safe_to_leave() const {
  const std::string& method = request_.head().method;
  return framing_.kind == Framing::Kind::length && framing_.length <= kMostBodyForReuse && method != "GET" &&
         method != "HEAD" && (has_continued_ || !asks_.to_continue) && !asks_.to_close &&
         request_.start_of_body().find("HTTP/") == std::string::npos;
}

void Call::on_final_head() {
  const Head& head = answer_.head();
  final_status_ = head.status;
  reader_ = OutcomeReader(head);
  is_live_ = is_live(head);
  is_call_ = is_grpc(head);
  answered_ = Clock::now();
  if (head.status >= 400) on_application_gave_up();
  idle_timeout_ = announced_idle_timeout(head);
  const bool may_keep = on_answer && on_answer(head, answered_, has_body());
  const bool is_http2 = application_.translates_to_http2();
  const bool risks_body =
      may_keep && !is_http2 && has_body() &&
      (likely_left_body(request_.head(), head, has_continued_) || !is_body_safe_to_leave());
  // A server that fails, or refuses an upgrade, may close without saying so.
  const bool ends_cleanly = head.status >= 200 && head.status < 500 && !asks_for_websocket(request_.head()) &&
                            !risks_body && !may_have_stray_body(request_.head(), head);
  may_reuse_ = may_keep && (ends_cleanly || is_http2) && !logs_in_connection(request_.head());
  if (on_accepted && has_body() && accepts(head.status) && is_http2 && !is_call_)
    on_accepted(answered_ + std::max(may_read_on() ? context_.application_timeout : 0s, kTimeForOneRead));
  if (sent_whole_) choose_ending();
}

bool Call::may_read_on() const {
  return final_status_ == 202 || (accepts(final_status_) && request_.start_of_body().size() > kOneRead);
}

// One that is whole keeps its turn and its permit until it is confirmed.
bool Call::is_cancelled() const {
  return may_cancel_ && (has_continued_ || !sent_whole_) && request_.is_abandoned();
}

// An application that has accepted a request may still be reading it, which a reset would spoil. Otherwise
// the reset stays, unless the application closes anyway: TIME_WAIT would hold the port for a minute. Once
// ports run short, it also stays for any request that has arrived, which Linux lets be read after a reset.
void Call::choose_ending() {
  if (final_status_ == 101 || (accepts(final_status_) && !is_delivered()))
    return application_.reset_on_close(false);
  if (!may_read_on() && (!is_delivered() || answer_.keeps_alive())) return;
  const bool is_free = pipe_ != nullptr || (may_reuse_ && answer_.keeps_alive());
  if (is_free || context_.spent_ports.spend(context_.conditions.workers(), Clock::now()))
    application_.reset_on_close(false);
}

void Call::parse() {
  const size_t known = answer_.body().size();
  application_.input.consume(answer_.feed(application_.input.view()));
  if (answer_.failed() || answer_.state() == Parser::State::in_head) return;
  if (final_status_ == 0) {
    const int status = answer_.head().status;
    if (status == 100) has_continued_ = true;
    has_spoken_ |= is_valid_status(status);
    if (!is_valid_status(status) || (status < 200 && status != 101)) return;
    on_final_head();
  }
  reader_.add(std::string_view(answer_.body()).substr(known));
  if (answer_.done() && answer_.framing().kind == Framing::Kind::length)
    answer_.trailers() = application_.take_trailers();
  if (answer_.done()) reader_.end(answer_.trailers());
  report_placed();
  if (on_reusable && may_reuse_ && answer_.done() && answer_.keeps_alive() && application_.input.empty() &&
      is_delivered())
    on_reusable(answered_, idle_timeout_);
}

Io Call::try_read() {
  return application_.must_give_way() ? Io::blocked : on_read(application_.try_receive());
}

// After a pause of this process, its deadlines expire before all of its events have been delivered.
Io Call::take_last_look() {
  const bool moved = upload();
  if (application_.is_quiet()) return moved ? Io::done : Io::blocked;
  return on_read(application_.input.empty() ? application_.try_receive() : Io::done);
}

Io Call::on_read(Io result) {
  if (result == Io::done && std::exchange(would_be_orphaned_, false)) application_.reset_on_close(true);
  if (result == Io::done) parse();
  if (result == Io::blocked) report_placed();
  if (result == Io::closed) answer_.feed_end();
  if (answer_.failed()) return Io::failed;
  return result == Io::closed ? Io::done : result;
}

// A success can come from a handler that has yet to read the body.
bool Call::is_placed() {
  if (final_status_ != 0 && (!accepts(final_status_) || (!is_uploading_ && !sent_whole_))) return true;
  const std::optional<bool> confirmed = application_.confirmed_request();
  if (pipe_ != nullptr) return confirmed.value_or(has_continued_ || final_status_ != 0);
  return (confirmed.value_or(has_spoken_) || (final_status_ != 0 && answer_.done())) && is_delivered();
}

void Call::report_placed() {
  if (!on_placed) return;
  if (is_placed()) return std::exchange(on_placed, nullptr)(Placed::all);
  if (request_.is_long() && (has_spoken_ || application_.confirmed_head())) on_placed(Placed::head);
}

// A 100 can come before the end of a short body has arrived.
bool Call::awaits_acknowledgement() const {
  return sent_whole_ && (on_delivered || (on_placed && has_spoken_));
}

Task<> Call::watch_delivery(Instant& next_look) {
  const Alarm alarm(context_.alarms, fiber_, next_look);
  if (co_await fiber_.wait(next_look) && Clock::now() < next_look) co_return;
  next_look = Clock::now() + kAckPeriod;
  if (on_delivered && is_delivered()) std::exchange(on_delivered, nullptr)(Clock::now() - kAckDelay);
}

Task<std::optional<Trouble>> Call::read_head() {
  if (answer_.done()) {
    answer_ = Parser::for_answer(request_.head().method, sender_of(application_));
    if (application_.input.empty()) application_.acknowledge_now();
    // It has been read, but its connection must still show its handler after this process's death.
    on_silence = [] {};
    if (pipe_ != nullptr || application_.translates_to_http2()) on_silence = nullptr;
    parse();  // which may give the connection back
  }
  const Instant began = Clock::now();
  const Instant silent_at = began + kNotableSilence;
  Instant next_look = began + kAckPeriod;
  Instant moved = began;
  while (answer_.state() == Parser::State::in_head) {
    if (upload()) moved = Clock::now();
    const Io result = try_read();
    if (result == Io::failed) {
      on_application_gave_up();
      co_return Trouble{Refusal::outcome_unknown};
    }
    if (result == Io::done) continue;
    if (client_trouble_) co_return client_trouble_;
    if (is_cancelled()) co_return Trouble{std::nullopt, Ending::broken};
    const Instant deadline = moved + timeout();
    const Instant give_up = awaits_client() ? request_.deadline() : deadline;
    if (awaits_acknowledgement() && next_look < (on_silence ? silent_at : deadline)) {
      co_await watch_delivery(next_look);
    } else if (on_silence && silent_at < deadline) {
      if (co_await fiber_.wait(silent_at)) continue;
      std::exchange(on_silence, nullptr)();
      would_be_orphaned_ = is_delivered();  // see proxy/unconfirmed/orphans.hpp
      if (would_be_orphaned_) application_.reset_on_close(false);
    } else if (next_count_ < give_up) {
      co_await fiber_.wait(next_count_);
    } else if (!co_await fiber_.wait(give_up)) {
      if (const Io last = take_last_look(); last != Io::blocked || client_trouble_) {
        if (last == Io::done) moved = Clock::now();
        continue;
      }
      upload_was_cut_ = awaits_client();
      co_return upload_was_cut_ ? Trouble{Refusal::too_slow, Ending::stalled}
                                : Trouble{Refusal::application_timeout};
    }
  }
  if (answer_.failed() || !is_valid_status(answer_.head().status))
    co_return Trouble{Refusal::outcome_unknown};
  co_return std::nullopt;
}

// A host that has lost power says nothing until it is sent something.
Instant Call::watch_host_from(Instant start, Duration patience) {
  if (watches_host_ || patience <= context_.application_timeout || application_.socket() < 0)
    return Fiber::kNever;
  if (Clock::now() < start) return start;
  watch_host(application_.socket(),
             std::max(std::chrono::ceil<std::chrono::seconds>(context_.application_timeout), 3s));
  watches_host_ = true;
  return Fiber::kNever;
}

Task<Io> Call::read_more(Instant until, Duration patience, bool for_client) {
  const Instant began = Clock::now();
  Instant deadline = began + patience;
  while (true) {
    if (upload()) deadline = Clock::now() + patience;
    if (const Io result = try_read(); result != Io::blocked) co_return result;
    if (for_client && request_.is_abandoned()) co_return Io::failed;
    // The application would wait for the rest. Only a reset may tell it: some take a close for the body's
    // end.
    if (client_trouble_ && accepts(final_status_)) co_return Io::failed;
    if (for_client && is_live_ && patience > context_.application_timeout &&
        answer_.framing().kind != Framing::Kind::length && request_.stream().is_closing())
      deadline = std::min(deadline, Clock::now() + kPatienceAfterClose);
    const Instant give_up = awaits_client() ? std::min(deadline, request_.deadline()) : deadline;
    if (before_wait) before_wait();
    const Instant next_look = std::min(next_count_, watch_host_from(began + kPauseBeforeProbes, patience));
    const Instant end = std::min(until, give_up);
    if (co_await fiber_.wait(std::min(end, next_look)) || next_look < end) continue;
    if (const Io last = take_last_look(); last != Io::blocked) co_return last;
    if (until < give_up) co_return Io::blocked;
    upload_was_cut_ |= awaits_client();
    co_return Io::failed;
  }
}

Task<> Call::break_off() {
  if (sent_whole_ || (final_status_ != 0 && !accepts(final_status_)) || application_.translates_to_http2())
    co_return;
  co_await application_.break_off(timeout());
}

// A pipe says nothing of delivery, but its host finishes it only after its own upload.
bool Call::owes_body() {
  if (!has_body() || (is_call_ && !request_.is_whole()) || !accepts(outcome().status)) return false;
  if (pipe_ != nullptr) return !pipe_->is_finished();
  return !is_delivered() && !does_without_body();
}

// A close may also be a crash. That counts only for a body so short that a server's socket could have held
// it, since a crash would then have gone unseen too. A 202 promises to work on the body later.
bool Call::does_without_body() {
  if (final_status_ == 202) return false;
  if (application_.translates_to_http2()) return application_.wants_no_more();
  const bool has_closed = !(is_uploading_ || sent_whole_) || application_.was_reset();
  return !request_.is_long() && !answer_.keeps_alive() && has_closed;
}

Task<bool> Call::finish_upload() {
  Instant moved = Clock::now();
  for (Duration pause = 1ms;; pause = std::min(2 * pause, kAckPeriod)) {
    if (upload()) moved = Clock::now();
    if (!owes_body()) co_return true;
    const Instant now = Clock::now();
    const bool is_stalled = awaits_client() && now >= request_.deadline();
    upload_was_cut_ |= is_stalled;
    if (!(is_uploading_ || sent_whole_) || is_stalled || application_.was_reset() || now >= moved + timeout())
      break;
    const Alarm alarm(context_.alarms, fiber_, sent_whole_ && pipe_ == nullptr ? now + pause : Fiber::kNever);
    co_await fiber_.wait(now);  // or until the next sweep
  }
  application_.reset_on_close(true);
  co_return !owes_body();
}

}  // namespace seawall::proxy
