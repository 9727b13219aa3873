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
/// A checksum or a last boundary may follow a body's content, and then padding. tar pads most, with 10.5 KiB.
constexpr size_t kLongestEnding = 256;
constexpr std::string_view kPadding("\0\t\n\r ", 5);
constexpr size_t kMostPadding = size_t{16} << 10;

bool is_valid_status(int status) {
  return status >= 100 && status <= 599;
}

/// Some servers write a body behind such a head all the same, and the next request would take it for its
/// answer.
bool may_have_stray_body(const Head& request, const Head& answer) {
  if (request.method != "HEAD" && answer.status != 204 && answer.status != 304) return false;
  const std::string* length = answer.find("Content-Length");
  return length == nullptr || *length != "0" || answer.find("Transfer-Encoding") != nullptr;
}

/// A proxy passes the trial for the server behind it, so a pass does not outweigh these signs. A 402 or 422
/// judges the body, and Python's http.server skips none.
bool likely_left_body(const Head& request, const Head& answer, bool has_continued) {
  const std::string* server = answer.find("Server");
  if (server != nullptr && (server->starts_with("BaseHTTP/") || server->starts_with("SimpleHTTP/")))
    return true;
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
           IncomingRequest& request, bool expects_continue)
    : context_(context),
      fiber_(fiber),
      application_(application),
      request_(request),
      has_key_(service.keys.has_key(request.head())),
      may_cancel_(service.application_http2 && !has_key_ && rpc_of(request.head()) != Rpc::none),
      framing_(request.framing()),
      expects_continue_(expects_continue),
      answer_(Parser::for_answer(request.head().method, sender_of(application))) {
  // A body that is already whole gets a plain length, which every application understands.
  if (framing_.kind == Framing::Kind::chunked && !request.is_long() && request.trailers().empty())
    framing_ = Framing::of_length(request.start_of_body().size());
  // Trailers that an HTTP/2 client has announced reach a server of HTTP/1.1 only behind chunks.
  if (request.is_long() && !service.application_http2 && request.head().version == 20 &&
      request.head().find("Trailer") != nullptr)
    framing_ = {Framing::Kind::chunked};
  outgoing_.reserve(kUsualHeadBytes + request.start_of_body().size());
  std::vector<Field>& fields = request.head().fields;
  if (expects_continue) fields.push_back({"Expect", "100-continue"});
  write_head(outgoing_, request.head(), framing_);
  if (expects_continue) fields.pop_back();
  add_body(request.start_of_body(), false);
  holds_tail_ = request.is_long() && application.translates_to_http2();
  holds_tail_ ? application.ask_to_confirm_head() : take_tail();
  unsent_ = outgoing_;
  request_.restart_clock();
}

// A client that breaks off frees its key, so until it has ended its request, that must not look whole. A body
// can show its own end, as a message of gRPC or JSON does.
void Call::add_body(std::string_view more, bool is_last) {
  size_t kept = 0;
  if (has_key_ && !request_.is_whole()) {
    const size_t last = more.find_last_not_of(kPadding);
    padding_ = last == std::string_view::npos ? padding_ + more.size() : more.size() - last - 1;
    kept = std::min(padding_, kMostPadding) + kLongestEnding;
  }
  if (kept > 0 || !withheld_.empty()) more = withheld_.append(more);
  more.remove_suffix(std::min(kept, more.size()));
  write_body(outgoing_, more, framing_, is_last, request_.trailers());
  body_bytes_ += more.size();
  withheld_.erase(0, more.size());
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
    const bool awaits_server = holds_tail_ && !has_spoken_ && !application_.confirmed_head();
    if (result == Io::blocked || (result == Io::done && awaits_server)) {
      was_held_up_ = true;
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
    client_trouble_ = request_.read_tail(blocked);
    if (client_trouble_) {
      is_uploading_ = false;
      upload_was_cut_ = !answer_.done();
    }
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
  const bool host_decides = application_.pipe() != nullptr && application_.pipe()->was_heard();
  return std::max(context_.application_timeout, host_decides ? context_.idle_timeout : 0s);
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
         method != "HEAD" && (has_continued_ || !expects_continue_) &&
         request_.start_of_body().find("HTTP/") == std::string::npos;
}

void Call::on_final_head() {
  const Head& head = answer_.head();
  final_status_ = head.status;
  reader_ = OutcomeReader(head);
  is_live_ = is_live(head);
  answered_ = Clock::now();
  if (head.status >= 400) on_application_gave_up();
  idle_timeout_ = announced_idle_timeout(head);
  const bool had_body = framing_.kind == Framing::Kind::chunked || !request_.start_of_body().empty();
  const bool may_keep = on_answer && on_answer(answered_, had_body);
  const bool risks_body =
      had_body && (!is_body_safe_to_leave() || likely_left_body(request_.head(), head, has_continued_));
  // A server that fails, or refuses an upgrade, may close without saying so.
  const bool ends_cleanly = head.status >= 200 && head.status < 500 && !asks_for_websocket(request_.head()) &&
                            !risks_body && !may_have_stray_body(request_.head(), head);
  may_reuse_ = may_keep && (ends_cleanly || application_.translates_to_http2());
  if (on_accepted && had_body && head.status < 300 && application_.translates_to_http2() && !is_grpc(head))
    on_accepted(answered_ + std::max(may_read_on() ? context_.application_timeout : 0s, kTimeForOneRead));
  if (sent_whole_) choose_ending();
}

bool Call::may_read_on() const {
  return final_status_ == 202 || (final_status_ < 300 && request_.start_of_body().size() > kOneRead);
}

// One that is whole keeps its turn and its permit until it is confirmed.
bool Call::is_cancelled() const {
  return may_cancel_ && (has_continued_ || !sent_whole_) && request_.is_abandoned();
}

// An application that has accepted a request may still be reading it, which a reset would spoil. Otherwise
// the reset stays, unless the application closes anyway: TIME_WAIT would hold the port for a minute. Once
// ports run short, it also stays for any request that has arrived, which Linux lets be read after a reset.
void Call::choose_ending() {
  if (final_status_ < 300 && (final_status_ == 101 || !is_delivered()))
    return application_.reset_on_close(false);
  if (!may_read_on() && (!is_delivered() || answer_.keeps_alive())) return;
  const bool is_free = application_.pipe() != nullptr || (may_reuse_ && answer_.keeps_alive());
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
  if (application_.must_give_way()) return Io::blocked;
  const Io result = application_.try_receive();
  if (result == Io::done && std::exchange(would_be_orphaned_, false)) application_.reset_on_close(true);
  if (result == Io::done) parse();
  if (result == Io::blocked) report_placed();
  if (result == Io::closed) answer_.feed_end();
  if (answer_.failed()) return Io::failed;
  return result == Io::closed ? Io::done : result;
}

// A success can come from a handler that has yet to read the body.
bool Call::is_placed() {
  if (final_status_ != 0 && (final_status_ / 100 != 2 || (!is_uploading_ && !sent_whole_))) return true;
  const std::optional<bool> confirmed = application_.confirmed_request();
  if (application_.pipe() != nullptr) return confirmed.value_or(has_continued_ || final_status_ != 0);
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
    parse();
    on_silence = nullptr;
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
    if (client_trouble_ && final_status_ < 300) co_return Io::failed;
    if (for_client && is_live_ && patience > context_.application_timeout &&
        answer_.framing().kind != Framing::Kind::length && request_.stream().is_closing())
      deadline = std::min(deadline, Clock::now() + kPatienceAfterClose);
    const Instant give_up = awaits_client() ? std::min(deadline, request_.deadline()) : deadline;
    if (before_wait) before_wait();
    const Instant next_look = std::min(next_count_, watch_host_from(began + kPauseBeforeProbes, patience));
    const Instant end = std::min(until, give_up);
    if (co_await fiber_.wait(std::min(end, next_look)) || next_look < end) continue;
    if (until < give_up) co_return Io::blocked;
    upload_was_cut_ |= awaits_client();
    co_return Io::failed;
  }
}

Task<bool> Call::break_off() {
  if (sent_whole_ || final_status_ >= 300 || application_.translates_to_http2()) co_return true;
  co_return co_await application_.break_off(timeout());
}

Task<> Call::finish_upload() {
  Instant moved = Clock::now();
  while (true) {
    if (upload()) moved = Clock::now();
    if (!is_delivering()) co_return;
    const Instant now = Clock::now();
    if (application_.was_reset() || now >= moved + timeout() ||
        (awaits_client() && now >= request_.deadline()))
      break;
    co_await fiber_.wait(now);  // acknowledgements raise no event, so this looks again at every sweep
  }
  application_.reset_on_close(true);
}

}  // namespace seawall::proxy
