#include "proxy/request/exchange.hpp"

#include "proxy/http/codings.hpp"
#include "proxy/http/forwarding.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/worker/detour.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kLongWait = 250ms;
/// After that, a second claim would make its refusal late.
constexpr Duration kSecondTryWithin = 800ms;
/// How long the rest of a body is read after its answer, so that repeats can be compared with all of it.
constexpr Duration kTailPatience = 1s;

}  // namespace

Exchange::Exchange(Context& context, std::shared_ptr<Service> service, Fiber& fiber, IncomingRequest& request,
                   Reply& reply, Sender sender, History history)
    : context_(context),
      service_(std::move(service)),
      fiber_(fiber),
      sender_(std::move(sender)),
      history_(history),
      request_(request),
      reply_(reply) {
  if (history.owes_move) reply_.move_on();
}

Task<Next> Exchange::run() {
  const Next next = co_await serve();
  if (is_counted_) count();
  if (context_.access_log.is_on()) {
    const bool broke_off = next && (outcome_.empty() || next == Ending::answer_cut || next == Ending::broken);
    context_.access_log.add({service_->name, sender_.address, request_.head().method, request_.head().target,
                             reply_.status(), broke_off ? to_string(*next) : outcome_, reply_.sent_bytes(),
                             Clock::now() - request_.began()});
  }
  co_return next;
}

void Exchange::count() {
  ServiceCounts& counts = context_.counters.service(service_->name);
  const int status = reply_.status();
  if (refused_ && status != 502 && status != 504)
    return counts.add(from_bot_ ? Served::bot : Served::refused);
  if (status == 0) return counts.add(Served::failed, Clock::now() - request_.began());
  counts.add(status < 500 ? Served::answered : Served::failed, reply_.began() - request_.began());
}

Task<Next> Exchange::serve() {
  ticket_ = request_.take_early_ticket();
  if (const auto trouble = co_await read_request()) co_return co_await refuse(*trouble);
  if (has_bad_key_) co_return co_await refuse({Refusal::bad_key});
  is_counted_ = !is_guest();
  if (auto answer = is_guest() ? std::nullopt : count_hop(request_.head())) {
    outcome_ = "last_hop";
    co_return co_await reply_.send_whole(std::move(*answer));
  }
  // Were each of a pipeline to wait its own turn for a refusal, the last would time out.
  waited_in_vain_ = history_.waited_behind;
  if (waited_in_vain_) co_return co_await refuse({waited_in_vain_});
  held_back_ = history_.follows_refusal && !request_.are_earlier_answers_delivered();
  if (held_back_) {
    if (const auto trouble = co_await await_acknowledgement()) co_return co_await refuse(*trouble);
  }
  asked_ = Clock::now();
  ask();
  co_return co_await obey_verdict();
}

Task<Next> Exchange::obey_verdict() {
  // No deadline: every request gets a verdict.
  while (ticket_->verdict() == nullptr) {
    if (keyed_ && !history_.follows_refusal) request_.look_ahead(key_, *service_, sender_);
    co_await fiber_.wait(Fiber::kNever);
  }
  Verdict& verdict = *ticket_->verdict();
  if (verdict.move_on) reply_.move_on();
  from_bot_ = verdict.from_bot;
  if (verdict.kind == Verdict::Kind::forward) co_return co_await forward();
  if (verdict.kind == Verdict::Kind::replay) co_return co_await replay(std::move(verdict.stored_answer));
  if (verdict.kind == Verdict::Kind::detour) co_return co_await take_detour(std::move(*verdict.detour));
  co_return co_await refuse_after_wait({verdict.refusal});
}

Task<std::optional<Trouble>> Exchange::read_request() {
  if (const auto trouble = co_await request_.read_head()) co_return trouble;
  if (service_->virtual_hosts != nullptr && !sender_.uses_tls && !is_guest()) {
    VirtualHosts::Slot* named = service_->virtual_hosts->find(authority_of(request_.head()));
    if (named != nullptr && !(*named)->tls) service_ = *named;
  }
  has_bad_key_ = service_->keys.has_bad_key(request_.head());
  if (is_guest()) {
    request_.head().remove("Transfer-Encoding");
    request_.head().fields.push_back({"Via", "1.1 seawall"});
  } else if (const auto refusal = prepare_request(request_.head(), sender_)) {
    co_return Trouble{refusal};
  } else if (!service_->is_named_by(request_.head())) {
    co_return Trouble{Refusal::misdirected};
  }
  co_return co_await request_.read_start_of_body();
}

// If the refusal is lost with its connection, the client will take the request before this one to have
// run. Acknowledgements raise no event, so this looks again at every sweep.
Task<std::optional<Trouble>> Exchange::await_acknowledgement() {
  const Instant deadline = Clock::now() + kClientPatience;
  while (!request_.are_earlier_answers_delivered()) {
    if (request_.is_abandoned()) co_return Trouble{std::nullopt, Ending::broken};
    if (Clock::now() >= deadline) co_return Trouble{std::nullopt, Ending::stalled};
    co_await fiber_.wait(Clock::now());
  }
  co_return std::nullopt;
}

void Exchange::ask(bool found_no_application) {
  Query query{.service = service_->name,
              .client = sender_.address,
              .is_first = history_.is_first,
              .certified = sender_.certificate.has_value(),
              .eager = history_.eager,
              .follows_refusal = history_.follows_refusal,
              .long_body = request_.is_long(),
              .may_last = request_.head().method == "GET",
              .found_no_application = found_no_application,
              .refused_by = refused_by_,
              .waited = found_no_application || refused_by_ ? Clock::now() - asked_ : Duration(),
              .behind_since = context_.poller.behind_since(),
              .passage = history_.passage};
  keyed_ = service_->keys.has_key(request_.head());
  if (keyed_) {
    query.keyed = service_->keys.describe(request_.head(), sender_, request_.start_digest());
    key_ = query.keyed->key;
  }
  if (!ticket_) ticket_ = context_.admitter.new_ticket();
  ticket_->ask(std::move(query), fiber_);
}

Task<Next> Exchange::replay(std::string stored_bytes) {
  auto [answer, tail] = decode_stored(stored_bytes);
  if (tail) request_.hash_tail_up_to(tail->covered_bytes);
  if (const auto trouble = co_await request_.skip_tail()) co_return co_await refuse(*trouble);
  if (tail && !tail->fits(request_.tail_digest().value_or(TailDigest())))
    co_return co_await refuse({Refusal::key_mismatch});
  if (!answer) co_return co_await refuse({Refusal::key_answer_withheld});
  ++context_.counters.replays();
  outcome_ = "replayed";
  make_readable(*answer, request_.head());
  answer->head.set("Idempotent-Replayed", "true");
  co_return co_await reply_.send_whole(std::move(*answer));
}

Task<Next> Exchange::forward() {
  std::optional<Pool::Lease> lease;
  co_await service_->pool.take(fiber_, lease);
  if (!lease) {
    ticket_.reset();
    ask(true);
    co_return co_await obey_verdict();
  }
  if (request_.is_abandoned()) co_return Ending::broken;
  ticket_->mark_sent(lease->application(), lease->is_new());
  Relay relay(context_, *service_, fiber_, *lease, sender_, request_, reply_);
  const auto trouble = co_await relay.run(*this);
  lease.reset();
  if (keyed_ && (answered_early_ || !request_.is_whole()))
    co_await settle_unfinished_upload(relay.upload_was_cut());
  if (trouble) co_return co_await refuse(*trouble);
  co_return reply_.next();
}

Task<Next> Exchange::take_detour(Verdict::Detour route) {
  if (request_.is_abandoned()) co_return Ending::broken;
  outcome_ = "detoured";
  std::optional<Trouble> trouble;
  {
    Detour detour(context_, *service_, fiber_, route, sender_, request_, reply_);
    trouble = co_await detour.run();
  }
  if (!trouble) co_return reply_.next();
  // A host that refuses has not run the request, and this origin or a third may have room for it.
  const bool was_full = trouble->refusal == Refusal::over_cap || trouble->refusal == Refusal::gateway_busy ||
                        trouble->refusal == Refusal::no_application;
  if (was_full && !request_.is_long() && Clock::now() - asked_ < kSecondTryWithin && !refused_by_) {
    refused_by_ = route.host;
    ticket_.reset();
    ask();
    co_return co_await obey_verdict();
  }
  if (trouble->refusal == Refusal::no_application) reply_.move_on();  // so that the retry starts elsewhere
  co_return co_await refuse_after_wait(*trouble);
}

// The end of a long body may lie in buffers for a while, so only its answer shows that it was read.
void Exchange::on_written() {
  if (!request_.is_long()) ticket_->report_written();
}

bool Exchange::on_head(const Head& head, bool is_whole_answer) {
  outcome_ = "answered";
  if (keyed_ && service_->keys.declines(head)) {
    keyed_ = false;
    ticket_->leave_key_unused();
  }
  if (!is_whole_answer || !request_.is_whole()) ticket_->report_received();
  return keyed_;
}

void Exchange::on_answer(const Answer* copy) {
  if (!keyed_) return ticket_->report_answered(std::nullopt);
  if (request_.is_whole()) return ticket_->report_answered(encode_stored(copy, request_.tail_digest()));
  answered_early_ = true;
  if (copy != nullptr) early_answer_ = *copy;
}

Task<> Exchange::settle_unfinished_upload(bool was_cut) {
  // The application never had a whole request, and whatever it said to a cut one is no answer to the retry.
  if (was_cut || !answered_early_) ticket_->leave_key_unused();
  if (!answered_early_) co_return;
  co_await request_.skip_tail(Clock::now() + kTailPatience);
  ticket_->report_answered(encode_stored(early_answer_ ? &*early_answer_ : nullptr, request_.tail_digest()));
}

Task<Next> Exchange::refuse_after_wait(Trouble trouble) {
  const bool for_shortage =
      trouble.refusal == Refusal::over_cap || trouble.refusal == Refusal::ledger_unavailable;
  if (for_shortage && (held_back_ || Clock::now() - asked_ >= kLongWait)) waited_in_vain_ = trouble.refusal;
  return refuse(trouble);
}

Task<Next> Exchange::refuse(Trouble trouble) {
  ticket_.reset();
  if (!trouble.refusal) co_return trouble.ending;
  refused_ = true;
  outcome_ = to_string(*trouble.refusal);
  if (!is_guest()) ++context_.counters.refusals(*trouble.refusal);
  co_return co_await reply_.refuse(*trouble.refusal, trouble.ending);
}

}  // namespace seawall::proxy
