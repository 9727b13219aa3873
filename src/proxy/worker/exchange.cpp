#include "proxy/worker/exchange.hpp"

#include "ledger/request.hpp"
#include "proxy/stored_answer.hpp"

namespace seawall::proxy {
namespace {

/// The longest body that is held whole, for the ledger or to be searched for addresses.
constexpr size_t kHeldAnswerBytes = ledger::kMaxAnswerBytes - 2 * kMaxHeadBytes;
constexpr Duration kLongWait = 1s;
constexpr Duration kPatienceWhenShort = 5s;

}  // namespace

Exchange::Exchange(Context& context, std::shared_ptr<Service> service, Fiber& fiber, Stream& client,
                   const IpAddress& client_address, History history, std::unique_ptr<Lookahead>& lookahead)
    : context_(context),
      service_(std::move(service)),
      fiber_(fiber),
      client_(client),
      sender_{client_address, service_->endpoint, client.tls() != nullptr, client_certificate(client.tls())},
      history_(history),
      lookahead_(lookahead),
      request_(context, client, began_),
      ticket_(context.uplink, fiber),
      held_answer_(context) {}

Task<Exchange::Next> Exchange::run() {
  const Next next = co_await serve();
  if (context_.access_log.is_on()) {
    const bool broke_off = next && (outcome_.empty() || next == Ending::answer_cut || next == Ending::broken);
    context_.access_log.add({service_->name, sender_.address, request_.head().method, request_.head().target,
                             status_, broke_off ? to_string(*next) : outcome_, sent_bytes_,
                             Clock::now() - began_});
  }
  co_return next;
}

Task<Exchange::Next> Exchange::serve() {
  if (lookahead_) ticket_.adopt(lookahead_->pop());
  if (lookahead_ && lookahead_->empty()) lookahead_.reset();
  if (const auto trouble = co_await read_request()) co_return co_await refuse(*trouble);
  if (!has_valid_key_or_none(request_.head())) co_return co_await refuse({Refusal::bad_key});
  // Were each of a pipeline to wait its own turn for a refusal, the last would time out.
  waited_in_vain_ = history_.waited_behind;
  if (waited_in_vain_) co_return co_await refuse({waited_in_vain_});
  const bool held_back = history_.follows_refusal && !client_.is_acknowledged();
  if (held_back) {
    if (const auto trouble = co_await await_acknowledgement()) co_return co_await refuse(*trouble);
  }
  const Instant asked = Clock::now();
  ask();
  while (keyed_ && !ticket_.has_ruling()) {
    look_ahead();
    co_await fiber_.wait(Fiber::kNever);
  }
  const wire::Ruling& ruling = *co_await ticket_.ruling();
  move_on_ |= ruling.move_on();
  if (ruling.has_replay()) co_return co_await replay(ruling.replay());
  if (ruling.has_refusal()) {
    const auto refusal = static_cast<Refusal>(ruling.refusal());
    const bool for_shortage = refusal == Refusal::over_cap || refusal == Refusal::ledger_unavailable;
    if (for_shortage && (held_back || Clock::now() - asked >= kLongWait)) waited_in_vain_ = refusal;
    co_return co_await refuse({refusal});
  }
  co_return co_await forward();
}

Task<std::optional<Trouble>> Exchange::read_request() {
  if (const auto trouble = co_await request_.read_head()) co_return trouble;
  if (const auto refusal = prepare_request(request_.head(), sender_)) co_return Trouble{refusal};
  co_return co_await request_.read_start_of_body();
}

// If the refusal is lost with its connection, the client will take the request before this one to have
// run. Acknowledgements raise no event, so this looks again at every sweep.
Task<std::optional<Trouble>> Exchange::await_acknowledgement() {
  const Instant deadline = Clock::now() + kClientPatience;
  while (!client_.is_acknowledged()) {
    if (client_.was_reset()) co_return Trouble{std::nullopt, Ending::broken};
    if (Clock::now() >= deadline) co_return Trouble{std::nullopt, Ending::stalled};
    co_await fiber_.wait(Clock::now());
  }
  co_return std::nullopt;
}

void Exchange::ask() {
  wire::Question& question = ticket_.ask();
  question.set_service(service_->name);
  question.set_client_address(sender_.address.bytes().data(), sender_.address.bytes().size());
  question.set_first_on_connection(history_.is_first);
  question.set_behind_since_ns(context_.poller.behind_since().time_since_epoch().count());
  question.set_long_body(request_.is_long());
  question.set_certified(sender_.certificate.has_value());
  question.set_manner(static_cast<std::uint32_t>(history_.manner));
  keyed_ = describe_key(question, request_.head(), sender_, context_.account_header,
                        [this] { return request_.start_digest(); });
  key_ = question.keyed().key();
}

void Exchange::look_ahead() {
  constexpr size_t kWindowBytes = size_t{32} << 10;
  if (!request_.parser().done() || !request_.parser().keeps_alive() || history_.manner >= Manner::hasty)
    return;
  while (client_.input.view().size() < kWindowBytes && client_.try_receive() == Io::done) continue;
  if (client_.input.empty()) return;
  if (!lookahead_) lookahead_ = std::make_unique<Lookahead>(context_);
  lookahead_->scan(client_.input.view().substr(0, kWindowBytes), key_, service_->name, sender_);
}

Task<Exchange::Next> Exchange::replay(const std::string& stored_bytes) {
  auto stored = decode_stored(stored_bytes, request_.head().method);
  if (!stored) co_return co_await refuse({Refusal::key_answer_withheld});
  if (const auto trouble = co_await request_.skip_tail()) co_return co_await refuse(*trouble);
  if (stored->tail_digest && *stored->tail_digest != request_.tail_digest()) {
    co_return co_await refuse({Refusal::key_mismatch});
  }
  ++context_.counters.replays();
  outcome_ = "replayed";
  stored->answer.head.set("Idempotent-Replayed", "true");
  co_return co_await send_whole(std::move(stored->answer));
}

Task<Exchange::Next> Exchange::forward() {
  if (client_.was_reset()) co_return Ending::broken;
  std::optional<Pool::Lease> lease;
  co_await service_->pool.take(fiber_, lease);
  if (!lease) {
    move_on_ = true;  // so that the retry can reach another origin
    co_return co_await refuse({Refusal::no_application});
  }
  ticket_.mark_sent(lease->application());
  Call call(context_, fiber_, *lease, request_);
  if (const auto trouble = co_await call.send_and_read_head()) {
    lease.reset();
    co_return co_await refuse(*trouble);
  }
  co_return co_await relay(call);
}

Task<Exchange::Next> Exchange::relay(Call& call) {
  Parser& parser = call.answer();
  const bool is_page = parser.head().status >= 300;
  if (!parser.done()) ticket_.report_received();
  while ((keyed_ || is_page) && !parser.done() && parser.body().size() <= kHeldAnswerBytes &&
         held_answer_.grow_to(parser.body().size())) {
    if (!co_await call.read_more()) co_return co_await refuse({Refusal::outcome_unknown});
  }
  Answer answer{std::move(parser.head())};
  answer.head.remove_hop_by_hop();
  answer.head.remove("Seawall-Status");
  ++context_.counters.answers(answer.head.status / 100);
  outcome_ = "answered";
  bool masked = service_->hider.clean_head(answer.head, viewer());
  const bool is_opaque =
      is_page && (is_compressed(answer.head) || parser.body().find('\0') != std::string::npos);
  if (!parser.done() && !is_opaque) {
    context_.counters.masked() += masked;
    ticket_.report_answered(std::nullopt);
    co_return co_await relay_in_parts(call, std::move(answer.head));
  }
  answer.body = std::move(parser.body());
  if (parser.done()) {
    call.finish();
    if (is_page) masked |= service_->hider.clean_page(answer, viewer());
  } else {
    replace_page(answer);  // too long to decode and search
  }
  context_.counters.masked() += masked;
  ticket_.report_answered(for_ledger(answer));
  co_return co_await send_whole(std::move(answer));
}

Task<Exchange::Next> Exchange::relay_in_parts(Call& call, Head head) {
  Parser& parser = call.answer();
  Framing framing = parser.framing();
  const bool is_page = head.status >= 300;  // masking may change its length
  if (framing.kind != Framing::Kind::length || is_page) {
    framing.kind = request_.head().version >= 11 ? Framing::Kind::chunked : Framing::Kind::until_close;
  }
  // Only a reset can tell an HTTP/1.0 client that such an answer was cut.
  const bool ends_by_close = framing.kind == Framing::Kind::until_close;
  if (ends_by_close) {
    next_ = Ending::finished;
    client_.reset_on_close(true);
  }
  settle_connection(head);
  std::string bytes;
  write_head(bytes, head, framing);
  while (true) {
    const std::string part = is_page ? service_->hider.clean_part(parser.body(), parser.done(), viewer())
                                     : std::exchange(parser.body(), {});
    write_body(bytes, part, framing, parser.done());
    if (parser.done()) call.finish();
    // A slow reader ties up a connection to the application, which is allowed only while those are plentiful.
    const Duration patience = service_->pool.is_half_used() ? kPatienceWhenShort : kClientPatience;
    if (const Next broken = co_await send(bytes, patience)) co_return broken;
    if (parser.done()) break;
    bytes.clear();
    if (!co_await call.read_more()) co_return Ending::answer_cut;
  }
  if (ends_by_close) client_.reset_on_close(false);
  co_return next_;
}

Task<Exchange::Next> Exchange::refuse(Trouble trouble) {
  ticket_.close();
  if (!trouble.refusal) co_return trouble.ending;
  refused_ = true;
  ++context_.counters.refusals(*trouble.refusal);
  outcome_ = to_string(*trouble.refusal);
  // A client that has closed may never read this, so nothing behind it may be carried out.
  if (closes_connection(*trouble.refusal) || client_.is_closing()) next_ = trouble.ending;
  co_return co_await send_whole(answer_for(*trouble.refusal));
}

Task<Exchange::Next> Exchange::send_whole(Answer answer) {
  settle_connection(answer.head);
  std::string bytes;
  write_answer(bytes, std::exchange(answer, {}), request_.head().method);
  const Next broken = co_await send(bytes, kClientPatience);
  co_return broken ? broken : next_;
}

Task<Exchange::Next> Exchange::send(std::string_view bytes, Duration patience) {
  const Io result = co_await client_.send(bytes, patience);
  if (result != Io::done) co_return result == Io::blocked ? Ending::stalled : Ending::broken;
  sent_bytes_ += bytes.size();
  co_return std::nullopt;
}

Viewer Exchange::viewer() {
  return {sender_.address, sender_.uses_tls, request_.head(), request_.start_of_body()};
}

std::optional<std::string> Exchange::for_ledger(const Answer& answer) {
  // After an early answer the body's end was never seen, so no repeat could be compared with it.
  if (!keyed_ || !request_.parser().done()) return std::nullopt;
  std::string stored = encode_stored(answer, request_.head().method, request_.tail_digest());
  if (stored.size() > ledger::kMaxAnswerBytes) return std::nullopt;
  return stored;
}

void Exchange::settle_connection(Head& head) {
  status_ = head.status;
  const bool reusable = request_.parser().done() && request_.parser().keeps_alive();
  // Closing can wait for a request that the client has already sent behind this one.
  const bool should_move = move_on_ || context_.conditions.draining();
  if (!next_ && (!reusable || (should_move && client_.input.empty() && client_.is_quiet())))
    next_ = Ending::finished;
  if (next_) {
    head.fields.push_back({"Connection", "close"});
  } else if (request_.head().version < 11) {
    head.fields.push_back({"Connection", "keep-alive"});
  }
}

}  // namespace seawall::proxy
