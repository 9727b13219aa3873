#include "proxy/worker/exchange.hpp"

#include <absl/cleanup/cleanup.h>

#include "ledger/request.hpp"
#include "proxy/http/forwarding.hpp"
#include "proxy/keys/redirect.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/worker/detour.hpp"
#include "proxy/worker/replay.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kLongWait = 250ms;
/// From its question, for a request to find a connection. A refusal then comes within 2 s.
constexpr Duration kTimeToConnect = 1500ms;
/// A host's refusal that comes within this leaves time to try another.
constexpr Duration kEarlyRefusal = 600ms;
constexpr size_t kFewWebSockets = 8;

}  // namespace

Exchange::Exchange(Context& context, const std::shared_ptr<Service>& service, Fiber& fiber, Stream& client,
                   Sender sender, History history, std::unique_ptr<Lookahead>& lookahead)
    : context_(context),
      newest_service_(service),
      service_(service),
      fiber_(fiber),
      client_(client),
      sender_(std::move(sender)),
      history_(history),
      lookahead_(lookahead),
      request_(context, client, sender_.address, began_),
      ticket_(context.uplink, fiber),
      reply_(context, request_) {
  if (history.owes_move) reply_.move_on();
}

Task<Next> Exchange::run() {
  const Next next = co_await serve();
  if (context_.access_log.is_on()) {
    const bool broke_off = next && (outcome_.empty() || next == Ending::answer_cut ||
                                    next == Ending::broken || (next == Ending::stalled && !refusal_));
    context_.access_log.add({service_->name, sender_.address, request_.head().method, request_.head().target,
                             reply_.status(), broke_off ? to_string(*next) : outcome_, reply_.sent_bytes(),
                             Clock::now() - began_});
  }
  co_return next;
}

Exchange::Phase Exchange::phase() {
  if (reply_.status() == 0) return request_.parser().done() ? Phase::waiting : Phase::reading;
  return reply_.is_open_ended() ? Phase::streaming : Phase::answering;
}

Task<Next> Exchange::serve() {
  if (lookahead_) ticket_.adopt(lookahead_->pop());
  if (lookahead_ && lookahead_->empty()) lookahead_.reset();
  if (const auto trouble = co_await read_request()) co_return co_await refuse(*trouble);
  if (has_bad_key_) co_return co_await refuse({Refusal::bad_key});
  if (auto answer = is_guest() ? std::nullopt : count_hop(request_.head())) {
    outcome_ = "last_hop";
    co_return co_await reply_.send_whole(std::move(*answer));
  }
  // Were each of a pipeline to wait its own turn for a refusal, the last would time out.
  waited_in_vain_ = history_.waited_behind;
  if (waited_in_vain_) co_return co_await refuse({waited_in_vain_});
  held_back_ = history_.follows_refusal && !client_.is_acknowledged();
  if (held_back_) {
    if (const auto trouble = co_await await_acknowledgement()) co_return co_await refuse(*trouble);
  }
  service_ = newest_service_;
  asked_ = Clock::now();
  ask();
  co_return co_await obey_ruling();
}

Task<Next> Exchange::obey_ruling() {
  while (keyed_ && !ticket_.has_ruling()) {
    look_ahead();
    co_await fiber_.wait(Fiber::kNever);
  }
  const wire::Ruling& ruling = *co_await ticket_.ruling();
  if (ruling.move_on()) reply_.move_on();
  if (ruling.has_replay()) co_return co_await answer_repeat(ruling.replay());
  if (ruling.has_refusal()) co_return co_await refuse_after_wait({static_cast<Refusal>(ruling.refusal())});
  if (ruling.has_detour()) co_return co_await take_detour(ruling.detour());
  co_return co_await forward();
}

Task<std::optional<Trouble>> Exchange::read_request() {
  if (const auto trouble = co_await request_.read_head()) co_return trouble;
  has_bad_key_ = service_->keys.has_bad_key(request_.head());
  if (is_guest()) {
    request_.head().remove("Transfer-Encoding");
    request_.head().fields.push_back({"Via", "1.1 seawall"});
  } else if (const auto refusal = prepare_request(request_.head(), sender_)) {
    co_return Trouble{refusal};
  }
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

wire::Question& Exchange::ask() {
  wire::Question& question = ticket_.ask();
  question.set_service(service_->name);
  question.set_client_address(sender_.address.bytes().data(), sender_.address.bytes().size());
  question.set_first_on_connection(history_.is_first);
  question.set_behind_since_ns(context_.poller.behind_since().time_since_epoch().count());
  question.set_long_body(request_.is_long());
  question.set_certified(sender_.certificate.has_value());
  question.set_eager(history_.eager);
  question.set_follows_refusal(history_.follows_shortage);
  question.set_may_last(request_.head().method == "GET");
  if (refused_by_) question.set_refused_by(*refused_by_);
  question.set_route(request_.route());
  if (is_guest()) *question.mutable_passage() = *history_.passage;
  keyed_ = service_->keys.has_key(request_.head());
  if (!keyed_) return question;
  *question.mutable_keyed() = service_->keys.describe(request_.head(), sender_, request_.start_digest());
  key_ = question.keyed().key();
  return question;
}

void Exchange::look_ahead() {
  constexpr size_t kWindowBytes = size_t{32} << 10;
  if (!request_.parser().done() || !request_.parser().keeps_alive() || history_.follows_refusal) return;
  while (client_.input.view().size() < kWindowBytes && client_.try_receive() == Io::done) continue;
  if (client_.input.empty()) return;
  if (!lookahead_) lookahead_ = std::make_unique<Lookahead>(context_);
  lookahead_->scan(client_.input.view().substr(0, kWindowBytes), key_, *service_, sender_);
}

Task<Next> Exchange::answer_repeat(const std::string& stored_bytes) {
  if (const auto trouble =
          co_await replay(context_, service_->hider, sender_, fiber_, request_, reply_, stored_bytes))
    co_return co_await refuse(*trouble);
  outcome_ = "replayed";
  co_return reply_.next();
}

Task<Next> Exchange::forward() {
  // Each holds a connection to the application for as long as it likes, and requests need those too.
  const bool is_websocket = asks_for_websocket(request_.head());
  const IpAddress source = source_of(sender_.address);
  const size_t of_source = is_websocket ? ++context_.websockets[source] : 0;
  const absl::Cleanup uncount = [&] {
    if (is_websocket && --context_.websockets[source] == 0) context_.websockets.erase(source);
  };
  if (is_websocket &&
      (of_source > kFewWebSockets ? service_->pool.is_half_used() : service_->pool.is_mostly_used()))
    co_return co_await refuse({Refusal::gateway_busy});
  std::optional<Pool::Lease> lease;
  const Duration spent_at_home = is_guest() ? history_.passage->spent_ms() * 1ms : 0ms;
  co_await service_->pool.take(fiber_, lease, asked_ + kTimeToConnect - spent_at_home);
  if (!lease) co_return co_await ask_again(true);
  if (client_.was_reset()) co_return Ending::broken;
  ticket_.mark_sent(lease->application());
  std::optional<Trouble> trouble;
  bool is_delivered = false;
  {
    Relay relay(context_, *service_, fiber_, *lease, sender_, request_, reply_);
    relay_ = &relay;
    trouble = co_await relay.run(*this);
    relay_ = nullptr;
    if (trouble && relay.upload_was_cut()) ticket_.leave_key_unused(status_);
    is_delivered = trouble && relay.delivered_request();
  }
  if (trouble && !ticket_.is_known_read()) {
    status_ != 0 ? ticket_.report_received() : abandon(std::move(*lease), is_delivered);
  }
  lease.reset();
  if (trouble) co_return co_await refuse(*trouble);
  co_return reply_.next();
}

Task<Next> Exchange::ask_again(bool found_no_application) {
  ticket_.close();
  wire::Question& question = ask();
  question.set_found_no_application(found_no_application);
  detour::wire::Passage& passage = *question.mutable_passage();
  passage.set_spent_ms(passage.spent_ms() + (Clock::now() - asked_) / 1ms);
  return obey_ruling();
}

// What has not arrived whole never must, so its connection is reset.
void Exchange::abandon(Pool::Lease lease, bool is_delivered) {
  Stream& stream = lease.stream();
  if (stream.was_ended_by_peer()) return ticket_.report_received();
  if (!is_delivered) return;
  ticket_.report_silence(stream.own_end());
  struct Kept {
    std::shared_ptr<Service> service;  // whose pool the lease needs
    Pool::Lease lease;
  };
  context_.abandoned.watch(stream,
                           [kept = std::make_shared<Kept>(service_, std::move(lease)),
                            report = ticket_.report_watched()](bool is_settled) { report(is_settled); });
}

Task<Next> Exchange::take_detour(const wire::Ruling::Detour& ruling) {
  if (client_.was_reset()) co_return Ending::broken;
  outcome_ = "detoured";
  std::optional<Trouble> trouble;
  bool host_was_heard = true;
  {
    Detour detour(context_, *service_, fiber_, ruling, sender_, request_, reply_);
    trouble = co_await detour.run(std::bind_front(&Exchange::withholds, this));
    host_was_heard = detour.host_was_heard();
  }
  if (!trouble) co_return reply_.next();
  // Most likely that host was dead already. If it was not, the key lets only one of the two run.
  if (trouble->refusal == Refusal::outcome_unknown && !host_was_heard && keyed_ && !request_.is_long() &&
      !is_guest() && !std::exchange(is_in_doubt_, true)) {
    make_last();
    asked_ = Clock::now();
    co_return co_await ask_again(false);
  }
  const bool lacked_room = trouble->refusal == Refusal::over_cap ||
                           trouble->refusal == Refusal::gateway_busy ||
                           trouble->refusal == Refusal::no_application;
  if (lacked_room && !refused_by_ && !request_.is_long() && !is_guest() &&
      Clock::now() - asked_ < kEarlyRefusal) {
    refused_by_ = ruling.gateway();
    co_return co_await ask_again(false);
  }
  if (trouble->refusal == Refusal::no_application) reply_.move_on();  // so that the retry starts elsewhere
  co_return co_await refuse_after_wait(*trouble);
}

bool Exchange::on_head(const Head& head, bool ends_at_once) {
  outcome_ = "answered";
  status_ = head.status;
  if (keyed_ && service_->keys.declines(head)) {
    keyed_ = false;
    leaves_trace_ = ledger::sends_elsewhere(status_);
    ticket_.leave_key_unused(status_);
  }
  if (!ends_at_once) ticket_.report_received();
  return keyed_ || leaves_trace_;
}

// To decline leaves the key unused, and so free for the silent host.
bool Exchange::withholds(const Head& head) const {
  return is_in_doubt_ && service_->keys.declines(head);
}

// Only the answer to a whole request is the answer to its retry. That is free to run if the client broke the
// request off, or the application rejected it. Otherwise nobody knows what it did with the part that it had.
// A redirect is stored all the same, or its follower would take the key, and a retry be told to use a new
// one.
void Exchange::on_answer(const Answer* copy) {
  if (leaves_trace_)
    return ticket_.report_answered(status_, encode_stored(copy, request_.tail_digest(), &request_.head()));
  if (!keyed_) return ticket_.report_answered(status_, std::nullopt);
  if (relay_->answers_whole_request() || (copy != nullptr && onward_of(request_.head(), copy->head)))
    return ticket_.report_answered(status_, encode_stored(copy, request_.tail_digest(), &request_.head()));
  const bool rejects = status_ / 100 == 4 || ledger::is_redirect(status_);
  if (!rejects && !relay_->upload_was_cut()) return ticket_.close();
  ticket_.leave_key_unused(status_);
  ticket_.report_answered(status_, std::nullopt);
}

bool Exchange::was_refused_for_room() const {
  return refusal_ == Refusal::over_cap || refusal_ == Refusal::slow_down ||
         refusal_ == Refusal::gateway_busy || refusal_ == Refusal::no_application;
}

Task<Next> Exchange::refuse_after_wait(Trouble trouble) {
  const bool for_shortage =
      trouble.refusal == Refusal::over_cap || trouble.refusal == Refusal::ledger_unavailable;
  if (for_shortage && (held_back_ || Clock::now() - asked_ >= kLongWait)) waited_in_vain_ = trouble.refusal;
  return refuse(trouble);
}

Task<Next> Exchange::refuse(Trouble trouble) {
  ticket_.close();
  if (!trouble.refusal) co_return trouble.ending;
  if (is_in_doubt_) trouble.refusal = Refusal::outcome_unknown;
  refusal_ = trouble.refusal;
  outcome_ = to_string(*trouble.refusal);
  if (is_guest()) {
    client_.pipe()->close(outcome_);
    co_return Ending::finished;
  }
  ++context_.counters.refusals(*trouble.refusal);
  // A client that has closed may never read this, so nothing behind it may be carried out.
  if (closes_connection(*trouble.refusal) || client_.is_closing()) reply_.end_with(trouble.ending);
  co_return co_await reply_.send_whole(answer_for(*trouble.refusal));
}

}  // namespace seawall::proxy
