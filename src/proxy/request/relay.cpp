#include "proxy/request/relay.hpp"

#include <spdlog/spdlog.h>

#include "ledger/request.hpp"
#include "proxy/http/codings.hpp"
#include "proxy/http/forwarding.hpp"
#include "proxy/request/websocket.hpp"

namespace seawall::proxy {
namespace {

/// Beyond so many interim answers, a client gets one a second.
constexpr int kFreeInterimAnswers = 100;
constexpr int kMaxInterimAnswers = 100'000;
constexpr Duration kPatienceWhenShort = 5s;

// An answer is held so that its head can still say what became of it: another length, the mark, or a 502.
constexpr size_t kMaxHeldBytes = size_t{8} << 20;
/// While they come quickly, a coded body of stated length may take more, so as to keep that length.
constexpr size_t kMaxHeldCodedBytes = size_t{64} << 20;
constexpr Duration kCodedHold = 5s;
constexpr Duration kLongHold = 1s;
constexpr Duration kBriefHold = 100ms;

/// Asks for no answer that could not be searched, as frames that an extension of WebSocket has compressed.
IncomingRequest& searchable(IncomingRequest& request, Context& context, const Service& service) {
  if (!service.hider.is_on()) return request;
  if (asks_for_websocket(request.head())) request.head().remove("Sec-WebSocket-Extensions");
  // Memory that is free now may be gone once the answers to many such requests have begun.
  if (accepts_large_coding(request.head()) &&
      (accepts_coding(request.head(), "gzip") || DecoderMemory::is_short(context, request.address())))
    withdraw_large_codings(request.head());
  return request;
}

std::optional<std::uint64_t> length_of_body(Parser& answer) {
  if (answer.framing().kind == Framing::Kind::length) return answer.framing().length;
  return answer.done() ? std::optional(answer.body().size()) : std::nullopt;
}

void remove_own_fields(std::vector<Field>& fields) {
  std::erase_if(fields,
                [](const Field& field) { return field.is("Seawall-Status") || field.is(kReplacedField); });
}

}  // namespace

Relay::Relay(Context& context, const Service& service, Fiber& fiber, Pool::Lease& lease, const Sender& sender,
             IncomingRequest& request, Reply& reply, bool holds_turn, bool asks_to_close)
    : context_(context),
      service_(service),
      fiber_(fiber),
      lease_(lease),
      request_(request),
      reply_(reply),
      holds_turn_(holds_turn),
      viewer_{sender.uses_tls, request.head(), request.start_of_body(), sender.hidden_at_home},
      field_masker_(service.hider, viewer_),
      range_(request.head(), service.hider, viewer_, context.far_ranges),
      call_(context, service, fiber, lease.stream(), searchable(request, context, service),
            {.to_continue = service.pool.expects_continue() && (holds_turn || !request.is_long()) &&
                            !asks_for_websocket(request.head()),
             .to_close = asks_to_close}),
      held_(context, request.address()),
      window_(context, request.address()) {
  service.hider.add_source(lease.stream().own_end().address);
  call_.skip(lease.sent_ahead());
  field_masker_.options.is_field = true;
  context.sockets.watch(lease.stream(), SocketMemory::Peer::application, source_of(request.address()),
                        request.route());
  call_.on_answer = [this](const Head& head, Instant now, bool had_body) {
    return lease_.on_answer(head, now, had_body);
  };
  call_.on_accepted = [this](Instant until) { lease_.keep_open(context_.lingering, until); };
  call_.on_reusable = [this](Instant answered, std::optional<Duration> idle_timeout) {
    context_.sockets.forget(lease_.stream());
    has_given_back_ = true;
    lease_.give_back(answered, idle_timeout);
  };
  if (request.is_long() || holds_turn) reply_.while_blocked = [this] { return call_.upload(); };
}

Relay::~Relay() {
  if (!has_given_back_) context_.sockets.forget(lease_.stream());
  reply_.while_blocked = nullptr;
  context_.counters.masked() += has_changed();
}

Task<std::optional<Trouble>> Relay::run(Policy& policy) {
  policy_ = &policy;
  call_.on_silence = [this, &policy] {
    policy.on_silence(call_.is_delivered() ? std::optional(lease_.stream().own_end()) : std::nullopt);
  };
  call_.on_uploaded = [&policy] { policy.on_uploaded(); };
  if (service_.counts_on_ack)
    call_.on_delivered = [&policy](Instant arrived) { policy.on_delivered(arrived); };
  if (holds_turn_) call_.on_placed = [&policy](Placed placed) { policy.on_placed(placed); };
  const bool wants_websocket = asks_for_websocket(request_.head());
  if (const auto trouble = co_await read_final_head()) co_return trouble;
  Parser& parser = call_.answer();
  const bool switches = parser.head().status == 101;
  if (switches && !(wants_websocket && parser.head().has_item("Upgrade", "websocket")))
    co_return Trouble{Refusal::outcome_unknown};
  awaits_delivery_ = call_.owes_body() && !service_.keys.declines(parser.head());
  keeps_copy_ = is_awaited_ = policy.on_head(parser.head(), parser.done() && !switches && !awaits_delivery_);
  ++context_.counters.answers(std::max(parser.head().status / 100, 2));
  if (policy.withholds(parser.head())) co_return Trouble{Refusal::outcome_unknown};
  if (policy.frees_key() && !co_await policy.await_release()) co_return Trouble{Refusal::key_held};
  // A replay searches a part without regard to its neighbours.
  if (keeps_copy_ && service_.hider.is_on() && !switches && parser.head().status != 206)
    original_ = Answer{parser.head()};
  head_ = take_head();
  if (field_masker_.is_spoiled()) co_return co_await withhold();
  add_date(head_);
  if (switches) co_return co_await relay_websocket();

  range_.tidy(head_, length_of_body(parser));
  if (range_.needs_length(head_) && !co_await read_for_length()) co_return Trouble{Refusal::outcome_unknown};
  const bool is_searchable = range_.on_head(head_, length_of_body(parser));
  body_.emplace(service_.hider, viewer_, head_);
  if (range_.must_decode()) body_->undo_coding();
  // To grow it step by step would cost as much as the search.
  if (!parser.done())
    body_->output().reserve(std::min<std::uint64_t>(parser.framing().length, kMaxHeldBytes));
  take_body();
  is_live_ = is_live(head_);
  const bool is_held = !is_live_ || range_.cuts() || parser.framing().kind == Framing::Kind::length;
  if (!is_searchable || body_->is_decoded() != range_.must_decode() ||
      (!is_held && !keeps_copy_ && service_.hider.is_on() && !window_.admits(head_)))
    co_return co_await withhold();
  const Instant began = Clock::now();
  const Instant until = hold_until();
  const Alarm alarm(context_.alarms, fiber_, parser.done() || !is_held ? Fiber::kNever : until);
  Flow flow = Flow::goes_on;
  do flow = co_await advance(until);
  while (flow == Flow::goes_on && (step_ == BodyMasker::Step::went_on || is_held) && may_hold_more(began));
  if (flow == Flow::cut) co_return Trouble{Refusal::outcome_unknown};
  if (flow == Flow::whole) co_return co_await relay_whole(policy);
  co_return co_await relay_in_parts(policy);
}

Task<std::optional<Trouble>> Relay::read_final_head() {
  Instant passed_on;
  for (int interim = 0; interim <= kMaxInterimAnswers; ++interim) {
    if (const auto trouble = co_await call_.read_head()) co_return trouble;
    const int status = call_.answer().head().status;
    if (status >= 200 || status == 101) co_return std::nullopt;
    if (call_.is_delivered()) policy_->on_continue();
    const Instant now = Clock::now();
    if (interim >= kFreeInterimAnswers) {
      if (now - began_ >= std::max(context_.application_timeout, context_.idle_timeout)) break;
      if (now - passed_on < 1s) continue;
    }
    if (status == 100) continue;  // the gateway has said that itself
    passed_on = now;
    const Head head = take_head();
    if (!field_masker_.is_spoiled()) co_await reply_.send_interim(head);
  }
  co_return Trouble{Refusal::outcome_unknown};
}

Task<bool> Relay::read_for_length() {
  Parser& parser = call_.answer();
  while (!length_of_body(parser) && parser.body().size() <= kMaxHeldBytes &&
         held_.grow_to(parser.body().size(), HeldBytes::Need::can_do_without)) {
    if (co_await call_.read_more(Fiber::kNever, context_.application_timeout, false) != Io::done)
      co_return false;
  }
  co_return true;
}

Head Relay::take_head() {
  Head head = std::move(call_.answer().head());
  head.remove_hop_by_hop();
  field_masker_.mask(head.reason, true);
  mask_fields(head.fields);
  if (field_masker_.has_changed()) head.set(kReplacedField, "true");
  return head;
}

void Relay::take_body() {
  Parser& parser = call_.answer();
  if (original_ && original_->body.size() + parser.body().size() > ledger::kMaxAnswerBytes) original_.reset();
  if (original_) original_->body += parser.body();
  if (original_ && parser.done()) original_->trailers = parser.trailers();
  std::string part = std::exchange(parser.body(), {});
  if (body_) body_->add(std::move(part), parser.done());
}

Task<Trouble> Relay::withhold() {
  spdlog::warn(
      "an answer of {} was withheld: it cannot be searched for addresses, at least in the memory that is "
      "free, or one cannot be taken out of it",
      service_.name);
  constexpr Trouble kWithheld{Refusal::outcome_unknown};
  if (!is_awaited_) co_return kWithheld;
  if (!body_) take_body();
  body_.reset();
  if (reply_.status() != 0 && !call_.answer().done()) {  // the rest may never end
    co_await request_.stream().await_delivery(kPatienceWhenShort);
    has_cut_client_ = !request_.is_abandoned();
    request_.stream().abort();
  }
  alone_since_ = std::min(alone_since_, Clock::now());
  while (!call_.answer().done()) {
    const Instant until = give_up_at();
    if (Clock::now() >= until || co_await call_.read_more(until, patience(), false) != Io::done)
      co_return kWithheld;
    co_await search_.discard(call_.answer().body().size());
    take_body();
  }
  if (awaits_delivery_ && !co_await call_.finish_upload()) co_return kWithheld;
  keeps_copy_ = original_.has_value();
  Answer answer = std::move(original_).value_or(Answer());
  answer.head.remove_hop_by_hop();
  remove_own_fields(answer.head.fields);
  remove_own_fields(answer.trailers);
  add_date(answer.head);
  unmasked_addresses_ = service_.hider.hidden();
  unmasked_addresses_.insert(unmasked_addresses_.end(), viewer_.also_hidden.begin(),
                             viewer_.also_hidden.end());
  report(answer);
  co_return kWithheld;
}

void Relay::mask_fields(std::vector<Field>& fields) {
  remove_own_fields(fields);
  field_masker_.mask(fields);
}

Instant Relay::hold_until() {
  if (call_.is_uploading()) return Clock::now() + kBriefHold;
  // A guest's home takes a held answer for the application's silence.
  const bool is_guest = request_.stream().pipe() != nullptr;
  const Instant longest = is_guest ? began_ + context_.application_timeout / 2 : Fiber::kNever;
  // Once its head has left, a coded body loses its stated length, and br that is not flushed cannot be
  // changed.
  if (call_.answer().framing().kind == Framing::Kind::length || range_.cuts())
    return codings_of(head_).empty() ? Clock::now() + (is_live_ ? kBriefHold : kLongHold)
                                     : std::max(longest, Clock::now() + kLongHold);
  return Clock::now() + (head_.has_item("Content-Encoding", "br") ? kLongHold : kBriefHold);
}

// Slow readers must not use up the memory, which the requests' bodies need.
bool Relay::may_hold_more(Instant began) {
  const size_t bytes = body_->held_bytes();
  const Framing framing = call_.answer().framing();
  const bool saves_length = framing.kind == Framing::Kind::length && !body_->can_keep_length() &&
                            !body_->has_changed() && !range_.cuts() &&
                            framing.length <= kMaxHeldCodedBytes / 2 && Clock::now() - began < kCodedHold;
  return held_.grow_to(bytes, HeldBytes::Need::can_do_without) &&
         bytes <= (saves_length ? kMaxHeldCodedBytes : kMaxHeldBytes);
}

Task<Relay::Flow> Relay::advance(Instant until) {
  Parser& parser = call_.answer();
  if (step_ == BodyMasker::Step::needs_input) {
    if (Clock::now() >= until) co_return Flow::paused;
    const Io result = co_await call_.read_more(until, patience(), !is_awaited_ && reply_.status() != 0);
    if (result != Io::done) co_return result == Io::blocked ? Flow::paused : Flow::cut;
    take_body();
  }
  if (parser.done() && std::exchange(awaits_delivery_, false) && !co_await call_.finish_upload())
    co_return Flow::cut;
  if (const std::optional<Head> late = call_.take_late_head(); late && policy_ != nullptr) {
    keeps_copy_ = is_awaited_ = policy_->on_head(*late, false);
    if (policy_->withholds(*late) || (policy_->frees_key() && !co_await policy_->await_release()))
      co_return Flow::cut;
  }
  step_ = co_await search_.step(*body_, is_awaited_, reply_.sent_bytes());
  if (!co_await window_.follow(fiber_, *body_)) step_ = BodyMasker::Step::failed;
  if (step_ != BodyMasker::Step::done && step_ != BodyMasker::Step::failed &&
      !(body_->keeps_places() && range_.can_stop_after(body_->output().size())))
    co_return Flow::goes_on;
  // What the application sends beyond the client's range may well end within a coded block.
  const bool is_enough = range_.cuts() && body_->keeps_places() ? range_.ends_within(body_->output().size())
                                                                : step_ == BodyMasker::Step::done;
  if (is_enough) mask_fields(parser.trailers());
  if (!is_enough || field_masker_.is_spoiled()) {
    co_await withhold();
    co_return Flow::cut;
  }
  if (body_->has_changed()) forget_exact_body(parser.trailers());
  co_return Flow::whole;
}

void Relay::describe_changes(Head& head) const {
  body_->describe_changes(head);
  if (has_changed()) head.set(kReplacedField, "true");
}

Task<std::optional<Trouble>> Relay::relay_whole(Policy& policy) {
  Answer answer{std::move(head_), std::move(body_->output()), std::move(call_.answer().trailers())};
  describe_changes(answer.head);
  if (range_.cuts() && body_->is_decoded() == range_.must_decode())
    range_.cut(answer, step_ == BodyMasker::Step::done);
  keeps_copy_ = keeps_copy_ && answer.body.size() <= ledger::kMaxAnswerBytes;
  reply_.while_blocked = nullptr;  // the policy is about to learn how much of the request went
  report(answer);
  if (policy.frees_key() && !co_await policy.await_release()) co_return Trouble{Refusal::key_held};
  co_await reply_.send_whole(std::move(answer));
  co_return std::nullopt;
}

Task<std::optional<Trouble>> Relay::relay_in_parts(Policy& policy) {
  Parser& parser = call_.answer();
  copy_.head = head_;
  describe_changes(copy_.head);
  if (!body_->keeps_places() || range_.is_of_small_body()) range_.give_up();
  std::optional<std::uint64_t> length;
  if (range_.cuts()) {
    length = range_.describe(copy_.head);
  } else if (parser.framing().kind == Framing::Kind::length && body_->can_keep_length()) {
    length = parser.framing().length;
  }
  body_->commit(length.has_value());
  reply_.begin(copy_.head, length);
  call_.before_wait = [this] { offer_copy(); };
  for (Flow flow = Flow::goes_on; flow == Flow::goes_on || flow == Flow::whole;
       flow = co_await advance(give_up_at())) {
    std::string part = std::exchange(body_->output(), {});
    if (range_.cuts()) range_.cut(part);
    if (!body_->has_changed()) range_.note_clean();
    const bool is_last = flow == Flow::whole;
    held_.grow_to(body_->held_bytes() + part.size() + copy_.body.size(), HeldBytes::Need::can_do_without);
    keeps_copy_ = keeps_copy_ && copy_.body.size() + part.size() <= ledger::kMaxAnswerBytes;
    // A client that has lost its network must not keep the answer from the ledger, so the copy runs ahead.
    if (keeps_copy_) copy_.body += std::exchange(part, {});
    if (is_last || !keeps_copy_) part.insert(0, copy_.body, std::exchange(passed_bytes_, 0));
    if (!keeps_copy_) std::string().swap(copy_.body);
    if (is_last) copy_.trailers = std::move(parser.trailers());
    if (is_last && has_changed() && copy_.head.find(kReplacedField) == nullptr)
      copy_.trailers.push_back({std::string(kReplacedField), "true"});
    if (is_last) reply_.while_blocked = nullptr;
    if (is_last) report(copy_);
    if (policy.frees_key() && !co_await policy.await_release()) break;
    if (keeps_copy_ && !is_last) {
      offer_copy();
      continue;
    }

    // A slow reader ties up a connection to the application, which is allowed only while those are plentiful.
    const Duration for_client = service_.pool.is_half_used() ? kPatienceWhenShort : kClientPatience;
    const Next broken = co_await reply_.send_part(part, is_last, for_client, copy_.trailers);
    if (is_last) co_return std::nullopt;
    if (broken && !is_awaited_) co_return Trouble{std::nullopt, *broken};
    if (broken) alone_since_ = std::min(alone_since_, Clock::now());
  }
  co_return Trouble{std::nullopt,
                    request_.is_abandoned() && !has_cut_client_ ? Ending::broken : Ending::answer_cut};
}

void Relay::offer_copy() {
  if (!keeps_copy_) return;
  std::string_view rest = std::string_view(copy_.body).substr(passed_bytes_);
  reply_.offer_part(rest);
  passed_bytes_ = copy_.body.size() - rest.size();
}

Instant Relay::give_up_at() {
  if (request_.is_abandoned()) alone_since_ = std::min(alone_since_, Clock::now());
  if (alone_since_ == Fiber::kNever) return Fiber::kNever;
  return alone_since_ +
         std::max(context_.application_timeout, service_.pool.is_mostly_used() ? 0s : context_.idle_timeout);
}

Task<std::optional<Trouble>> Relay::relay_websocket() {
  head_.fields.push_back({"Upgrade", "websocket"});
  head_.fields.push_back({"Connection", "Upgrade"});
  keeps_copy_ = false;
  report({});
  Stream& client = reply_.begin_tunnel(head_);
  WebSocket websocket(context_, fiber_, client, reply_, lease_.stream(), lease_.application(), service_.hider,
                      viewer_, window_, request_.pace());
  reply_.end_with(co_await websocket.carry());
  co_return std::nullopt;
}

void Relay::report(const Answer& answer) {
  if (policy_ != nullptr) std::exchange(policy_, nullptr)->on_answer(keeps_copy_ ? &answer : nullptr);
}

}  // namespace seawall::proxy
