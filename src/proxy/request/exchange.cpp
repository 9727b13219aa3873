#include "proxy/request/exchange.hpp"

#include <absl/cleanup/cleanup.h>

#include "ledger/request.hpp"
#include "proxy/http/forwarding.hpp"
#include "proxy/http/grpc.hpp"
#include "proxy/keys/redirect.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/request/head_work.hpp"
#include "proxy/worker/detour.hpp"
#include "proxy/worker/replay.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kLongWait = 250ms;
/// A host's refusal that comes within this leaves time to try another.
constexpr Duration kEarlyRefusal = 600ms;
/// The least that a host has to show itself alive.
constexpr Duration kTimeForWord = 400ms;
constexpr size_t kFewWebSockets = 8;
/// To the applications of one origin.
constexpr int kMostResends = 3;

}  // namespace

Exchange::Exchange(Context& context, std::shared_ptr<Service>& service, Fiber& fiber,
                   IncomingRequest& request, Reply& reply, Sender sender, History history)
    : context_(context),
      newest_service_(service),
      service_(service),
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
  if (context_.access_log.is_on()) log(next);
  co_return next;
}

void Exchange::log(Next next) {
  const bool broke_off = next && (outcome_.empty() || next == Ending::answer_cut || next == Ending::broken ||
                                  (next == Ending::stalled && !refusal_));
  const Head& head = request_.head();
  const std::string* traceparent = head.find("traceparent");
  const auto time_until = [&](Instant end) {
    return end == Instant() ? std::nullopt : std::optional(std::max(end - request_.began(), Duration()));
  };
  context_.access_log.add(
      {.service = service_->name,
       .client = sender_.address,
       .method = head.method,
       .target = head.target,
       .status = reply_.status(),
       .outcome = broke_off ? to_string(*next) : outcome_,
       .sent_bytes = reply_.sent_bytes(),
       .took = Clock::now() - request_.began(),
       .id = reply_.request_id.text(),
       .host = authority_of(head),
       .key = service_->keys.key_of(head),
       .account = context_.admitter.account_of(service_->keys.credential_of(head, sender_)),
       .key_account = context_.admitter.account_of(service_->keys.key_account_of(head, sender_)),
       .traceparent = traceparent != nullptr ? std::string_view(*traceparent) : "",
       .site = context_.admitter.name_of_site(request_.stream().site()),
       .application = application_,
       .read = time_until(asked_),
       .decided = time_until(decided_),
       .sent = time_until(sent_),
       .responded = time_until(reply_.began())});
}

Exchange::Phase Exchange::phase() {
  if (reply_.status() == 0) return request_.is_whole() ? Phase::waiting : Phase::reading;
  return reply_.is_open_ended() ? Phase::streaming : Phase::answering;
}

void Exchange::count() {
  ServiceCounts& counts = context_.counters.service(service_->name);
  const int status = reply_.status();
  if (refusal_ && is_clients_doing(*refusal_)) return counts.add_rejected();
  if (refusal_ && status != 502 && status != 504)
    return counts.add(from_bot_ ? Served::bot : Served::refused);
  if (result_.is_rejection() && ticket_) ticket_->report_rejected();
  if (status == 0) return counts.add(Served::failed, Clock::now() - request_.began());
  counts.add(result_.is_failure() ? Served::failed : Served::answered, reply_.began() - request_.began());
}

// An answer that its client has left is no failure.
void Exchange::note_result(Outcome outcome, const std::optional<Trouble>& trouble) {
  const bool is_cut = trouble && (trouble->refusal ||
                                  (trouble->ending == Ending::answer_cut && !request_.stream().is_closing()));
  result_ = is_cut ? Outcome() : outcome;
}

Task<Next> Exchange::serve() {
  ticket_ = request_.take_early_ticket();
  if (const auto trouble = co_await read_request()) co_return co_await refuse(*trouble);
  if (has_bad_key_ || is_last_hop_) co_return co_await answer_alone();
  is_counted_ = !is_guest();
  if (history_.turn != nullptr && !is_guest()) {
    co_await await_turn();
    if (request_.is_abandoned()) co_return Ending::broken;
  }
  // Were each of a pipeline to wait its own turn for a refusal, the last would time out.
  waited_in_vain_ = history_.waited_behind;
  if (waited_in_vain_) co_return co_await refuse({waited_in_vain_});
  held_back_ = history_.follows_refusal && !request_.are_earlier_answers_delivered();
  if (held_back_) {
    if (const auto trouble = co_await await_acknowledgement()) co_return co_await refuse(*trouble);
  }
  if (service_ != newest_service_) {
    service_ = newest_service_;
    if (const auto trouble = check_host()) co_return co_await refuse(*trouble);
  }
  if (context_.is_refusing) co_return co_await refuse({Refusal::gateway_busy});
  asked_ = Clock::now() - request_.held_for;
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
  if (context_.access_log.is_on()) decided_ = Clock::now();
  if (history_.turn != nullptr && verdict.lacks_room) history_.turn->on_shortage();
  if (verdict.move_on) reply_.move_on();
  from_bot_ = verdict.from_bot;
  if (verdict.kind == Verdict::Kind::forward) co_return co_await forward();
  if (verdict.kind == Verdict::Kind::replay) co_return co_await answer_repeat(verdict.stored_answer);
  if (verdict.kind == Verdict::Kind::detour) co_return co_await take_detour(std::move(*verdict.detour));
  co_return co_await refuse_after_wait({verdict.refusal});
}

Task<std::optional<Trouble>> Exchange::read_request() {
  if (const auto trouble = co_await request_.read_head()) co_return trouble;
  while (request_.pace().must_wait() && !request_.is_abandoned()) co_await fiber_.wait(Fiber::kNever);
  if (newest_service_->virtual_hosts != nullptr && !sender_.uses_tls && !is_guest()) {
    VirtualHosts::Slot* named = newest_service_->virtual_hosts->find(authority_of(request_.head()));
    if (named != nullptr && !(*named)->tls) newest_service_ = *named;
  }
  service_ = newest_service_;
  HeadWork work(request_);
  std::vector<Field> sent = request_.head().fields;
  has_bad_key_ = service_->keys.has_bad_key(request_.head());
  if (is_guest()) {
    request_.held_for = Clock::now() - request_.began();  // by its home, until that had our word
    request_.head().remove("Transfer-Encoding");
    request_.head().fields.push_back({"Via", "1.1 seawall"});
    if (const std::string* id = request_.head().find(kRequestIdField))
      reply_.request_id = RequestId::parse(*id).value_or(reply_.request_id);
  } else {
    if (const auto refusal = prepare_request(request_.head(), sender_)) co_return Trouble{refusal};
    request_.head().fields.push_back({std::string(kRequestIdField), std::string(reply_.request_id.text())});
  }
  if (const auto trouble = check_host()) co_return trouble;
  is_call_ = service_->application_http2 && is_grpc(request_.head());
  // A key stands for the whole request, so such a call is not sent in parts. And its retry needs the outcome,
  // where a server that knew the deadline would store DEADLINE_EXCEEDED while its handler ran on.
  const bool is_keyed_call = is_call_ && service_->keys.has_key(request_.head());
  if (is_keyed_call) request_.head().remove("grpc-timeout");
  is_last_hop_ = !is_guest() && !count_hop(request_.head());
  sent_fields_ = SentFields(std::move(sent), request_.head());
  work.end();
  if (const auto trouble = request_.judge_trailers_by({service_, &service_->keys})) co_return trouble;
  if (const auto trouble = co_await request_.read_start_of_body(is_call_ && !is_keyed_call))
    co_return trouble;
  if (request_.is_whole()) sent_fields_.add_trailers(request_.trailers());
  co_return std::nullopt;
}

Task<> Exchange::await_turn() {
  const std::string_view key = request_.is_long() ? "" : service_->keys.key_of(request_.head());
  return history_.turn->await(history_, key, [this] {
    ticket_ = context_.admitter.claim_early(service_->name,
                                            request_.describe_key(service_->keys, sender_, sent_fields_));
  });
}

void Exchange::pass_turn(Placed placed) {
  if (history_.turn != nullptr && !is_in_doubt_) history_.turn->pass(placed);
}

// While nodes differ in their description, a guest's home may give its Host to another service.
std::optional<Trouble> Exchange::check_host() {
  if (service_->is_named_by(request_.head())) return std::nullopt;
  // Scanners name wrong hosts all the time, but send no key.
  is_counted_ |= !is_guest() && !service_->keys.key_of(request_.head()).empty();
  return Trouble{is_guest() ? Refusal::no_application : Refusal::misdirected};
}

// If the refusal is lost with its connection, the client will take the request before this one to have
// run. Acknowledgements raise no event, so this looks again at every sweep.
Task<std::optional<Trouble>> Exchange::await_acknowledgement() {
  const Instant began = Clock::now();
  while (!request_.are_earlier_answers_delivered()) {
    if (request_.is_abandoned()) co_return Trouble{std::nullopt, Ending::broken};
    if (Clock::now() >= began + kClientPatience) co_return Trouble{std::nullopt, Ending::stalled};
    co_await fiber_.wait(Clock::now());
  }
  history_.backlog.waited += Clock::now() - began;
  co_return std::nullopt;
}

Query Exchange::describe(Duration waited, bool found_no_application) {
  return {.service = service_->name,
          .client = sender_.address,
          .route = request_.route(),
          .is_first = history_.is_first,
          .certified = sender_.certificate.has_value(),
          .eager = history_.eager,
          .follows_refusal = history_.follows_shortage,
          .peak_streams = history_.peak_streams,
          .long_body = request_.is_long(),
          .may_last = request_.head().method == "GET",
          .found_no_application = found_no_application,
          .refused_by = refused_by_,
          .silent_host = silent_host_,
          .stays_home = stays_home_,
          .waited = waited,
          .held = std::exchange(request_.held_for, {}),
          .backlog = history_.backlog,
          .behind_since = context_.poller.behind_since(),
          .passage = history_.passage,
          .head = &request_.head(),
          .body_bytes = request_.start_of_body().size(),
          .credential = service_->keys.credential_of(request_.head(), sender_),
          .fingerprint = request_.connection().fingerprint(),
          .sent = &sent_fields_,
          .subject = sender_.certificate ? std::string_view(sender_.certificate->subject) : "",
          .credential_fields = service_->keys.credential_fields(),
          .former_names = service_->former_names};
}

Task<Next> Exchange::answer_alone() {
  HeadWork work(request_);
  const Verdict verdict = context_.admitter.judge_own(describe({}, false));
  work.end();
  if (verdict.move_on) reply_.move_on();
  from_bot_ = verdict.from_bot;
  const bool is_refused = verdict.kind == Verdict::Kind::refuse;
  is_counted_ = is_refused || !has_bad_key_;
  if (is_refused || has_bad_key_) return refuse({is_refused ? verdict.refusal : Refusal::bad_key});
  outcome_ = "last_hop";
  request_.pace().charge_own_answer();
  pass_turn();
  Answer answer = answer_at_last_hop(request_.head());
  result_ = Outcome::of(answer);
  return reply_.send_whole(std::move(answer));
}

void Exchange::ask(Duration waited, bool found_no_application) {
  const HeadWork work(request_);
  Query query = describe(waited, found_no_application);
  query.is_asked_again = std::exchange(was_asked_, true);
  keyed_ = service_->keys.has_key(request_.head());
  if (keyed_) {
    query.keyed = request_.describe_key(service_->keys, sender_, sent_fields_);
    key_ = query.keyed->key;
  }
  if (!ticket_) ticket_ = context_.admitter.new_ticket();
  ticket_->ask(std::move(query), fiber_);
}

Task<Next> Exchange::answer_repeat(const std::string& stored_bytes) {
  pass_turn();
  Outcome stored;
  const auto trouble =
      co_await replay(context_, service_->hider, sender_, fiber_, request_, reply_, stored_bytes, stored);
  note_result(stored, trouble);
  if (trouble) co_return co_await refuse(*trouble);
  outcome_ = "replayed";
  co_return reply_.next();
}

Task<Next> Exchange::forward() {
  // Each holds a connection to the application for as long as it likes, and requests need those too.
  const bool is_websocket = asks_for_websocket(request_.head());
  const bool lasts = is_websocket || request_.is_stream();
  const IpAddress source = source_of(sender_.address);
  const size_t of_source = lasts ? ++context_.websockets[source] : 0;
  const absl::Cleanup uncount = [&] {
    if (lasts && --context_.websockets[source] == 0) context_.websockets.erase(source);
  };
  if (lasts && (of_source > kFewWebSockets ? service_->pool.is_half_used() : service_->pool.is_mostly_used()))
    co_return co_await refuse({Refusal::gateway_busy});
  std::optional<Pool::Lease> lease;
  const Duration spent_at_home = is_guest() ? history_.passage->spent_ms() * 1ms : 0ms;
  const Pool::Use use{.is_websocket = is_websocket,
                      .first_byte = std::string_view(request_.head().method).substr(0, keyed_ ? 1 : 0),
                      .alarms = &context_.alarms};
  co_await service_->pool.take(fiber_, lease, asked_ + kTimeToConnect - spent_at_home, use);
  if (!lease) co_return co_await ask_again(true);
  if (request_.is_abandoned()) co_return Ending::broken;
  const BodyGuard guard = lease->guard_for(request_.head(), request_.start_of_body(), request_.is_long());
  if (guard == BodyGuard::refuse) {
    lease.reset();
    co_return co_await refuse({Refusal::malformed});
  }
  ticket_->mark_sent(lease->application());
  application_ = lease->application();
  if (context_.access_log.is_on()) sent_ = Clock::now();
  std::optional<Trouble> trouble;
  bool is_delivered = false;
  {
    Relay relay(context_, *service_, fiber_, *lease, sender_, request_, reply_, history_.turn != nullptr,
                guard == BodyGuard::close);
    relay_ = &relay;
    if (keyed_ && lease->stream().translates_to_http2()) co_await relay.announce();
    trouble = Trouble{Refusal::outcome_unknown};
    if (!lease->stream().refused_request()) trouble = co_await relay.run(*this);
    relay_ = nullptr;
    status_ = relay.outcome().status;  // unless it is 0, the lease may have given its connection back
    note_result(relay.outcome(), trouble);
    // What follows can take long, and a cancelled upload will never arrive whole.
    if (relay.upload_was_cut() && request_.is_abandoned() && !relay.has_sent_message() &&
        !relay.delivered_request())
      pass_turn(Placed::all);
    if (trouble && relay.upload_was_cut()) co_await relay.break_off();
    is_delivered = trouble && relay.delivered_request();
  }
  if (status_ != 0 || !trouble || trouble->refusal) lease->count_outcome(!result_.is_success());
  if (trouble && status_ == 0 && lease->stream().refused_request()) {
    const bool is_too_large = lease->stream().exceeded_head_limit();
    lease.reset();
    co_return co_await take_back(is_too_large);
  }
  // Over HTTP/2 its stream is reset instead, after which the server says no more of it.
  const bool runs_on = trouble && status_ == 0 && trouble->refusal == Refusal::application_timeout &&
                       !lease->stream().translates_to_http2();
  if (trouble && ticket_ && (runs_on || !ticket_->is_known_read())) {
    status_ != 0 ? ticket_->report_received() : abandon(std::move(*lease), is_delivered);
  }
  lease.reset();
  if (trouble) co_return co_await refuse(*trouble);
  co_return reply_.next();
}

// The request never ran, so it starts afresh, with a new permit.
Task<Next> Exchange::take_back(bool is_too_large) {
  ++context_.counters.refused_streams();
  ticket_->leave_key_unused(0);
  ticket_->report_received();
  if (is_too_large) return refuse({Refusal::head_too_large});
  return ask_again(++refused_streams_ > kMostResends);
}

Task<Next> Exchange::ask_again(bool found_no_application) {
  ticket_->give_up();
  if (!co_await await_release()) co_return co_await refuse({Refusal::key_held});
  ticket_.reset();
  ask(Clock::now() - asked_, found_no_application);
  co_return co_await obey_verdict();
}

// What has not arrived whole never must, so its connection is reset.
void Exchange::abandon(Pool::Lease lease, bool is_delivered) {
  Stream& stream = lease.stream();
  if (stream.was_ended_by_peer()) return ticket_->report_received();
  if (!is_delivered) return;
  ticket_->report_silence(stream.own_end());
  struct Kept {
    std::shared_ptr<Service> service;  // whose pool the lease needs
    Pool::Lease lease;
  };
  // Its server may still be working on it. One that gets no more requests must not keep them from the others.
  auto review = [place = ticket_->take_place(), &context = context_, name = service_->name,
                 server = lease.application()]() mutable {
    if (!context.servers_in_use[name].contains(server)) place.reset();
  };
  context_.abandoned.watch(
      stream,
      [kept = std::make_shared<Kept>(service_, std::move(lease)),
       report = ticket_->report_watched()](bool is_settled) { report(is_settled); },
      std::move(review));
}

Task<Next> Exchange::take_detour(Verdict::Detour route) {
  if (request_.is_abandoned()) co_return Ending::broken;
  outcome_ = "detoured";
  std::optional<Trouble> trouble;
  bool host_was_heard = true;
  // A request that cannot be repeated is sent only to a host that has just shown itself alive.
  const bool may_repeat = keyed_ && !request_.is_long() && !is_guest();
  Duration word_took{};  // which says nothing of the host's room
  {
    Detour detour(context_, *service_, fiber_, route, sender_, request_, reply_);
    const auto on_placed = [&](Placed placed) {
      if (history_.turn != nullptr && detour.take_shortage()) history_.turn->on_shortage();
      pass_turn(placed);
    };
    if (!may_repeat) {
      const Instant began = Clock::now();
      trouble = co_await detour.await_host(std::max(asked_ + kTimeToConnect, began + kTimeForWord));
      if (!trouble) word_took = std::min(Clock::now() - began, kTimeForWord);
    }
    if (!trouble) trouble = co_await detour.run(std::bind_front(&Exchange::withholds, this), on_placed);
    host_was_heard = detour.host_was_heard();
    note_result(detour.outcome(), trouble);
  }
  if (!trouble) co_return reply_.next();
  // The host may have met this request's own claim. Here that can be told from a duplicate's.
  if (route.frees_key && trouble->refusal == Refusal::key_running && may_repeat) {
    stays_home_ = true;
    co_return co_await ask_again(false);
  }
  // Most likely that host was dead already. If it was not, the key lets only one of the two run.
  if (trouble->refusal == Refusal::outcome_unknown && !host_was_heard && may_repeat &&
      !std::exchange(is_in_doubt_, true)) {
    silent_host_ = route.host;
    make_last();
    asked_ = Clock::now();
    co_return co_await ask_again(false);
  }
  const bool lacked_room = trouble->refusal == Refusal::over_cap ||
                           trouble->refusal == Refusal::gateway_busy ||
                           trouble->refusal == Refusal::no_application;
  // A guest may not wait for a place at its host, so after two hosts it waits for one at home.
  const bool may_return = !refused_by_ || (trouble->refusal == Refusal::gateway_busy && !stays_home_);
  if (lacked_room && may_return && !request_.is_long() && !is_guest() &&
      Clock::now() - asked_ - word_took < kEarlyRefusal) {
    stays_home_ = refused_by_.has_value();
    refused_by_ = route.host;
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
    ticket_->leave_key_unused(status_);
  }
  if (!ends_at_once || frees_key()) ticket_->report_received();
  return keyed_ || leaves_trace_;
}

// To decline leaves the key unused, and so free for the silent host.
bool Exchange::withholds(const Head& head) const {
  return is_in_doubt_ && service_->keys.declines(head);
}

// A handler may act on the start of a body, so a request of which any has arrived keeps its key. An answer to
// a part is the answer to its retry only if the application chose to give it: a failure, or what it says to
// an upload that was cut, leaves the outcome in doubt. A redirect is stored all the same, or its follower
// would take the key, and a retry be told to use a new one.
void Exchange::on_answer(const Answer* copy) {
  const Outcome outcome = relay_->outcome();
  status_ = outcome.status;
  const auto stored = [&] {
    return encode_stored(copy, request_.tail_digest(), &request_.head(), relay_->unmasked_addresses());
  };
  if (leaves_trace_) return ticket_->report_answered(status_, stored());
  if (!keyed_) return ticket_->report_answered(status_, std::nullopt);
  if (relay_->answers_whole_request() || (copy != nullptr && onward_of(request_.head(), copy->head)))
    return ticket_->report_answered(status_, stored());
  if (relay_->has_begun_to_arrive()) {
    const bool was_chosen =
        !relay_->upload_was_cut() && (!outcome.is_failure() || relay_->has_sent_message());
    return was_chosen ? ticket_->report_answered(status_, stored()) : ticket_.reset();
  }
  if (!outcome.is_rejection()) return ticket_.reset();
  ticket_->leave_key_unused(status_);
  ticket_->report_answered(status_, std::nullopt);
}

Task<Next> Exchange::refuse_after_wait(Trouble trouble) {
  const bool for_shortage =
      trouble.refusal == Refusal::over_cap || trouble.refusal == Refusal::ledger_unavailable;
  if (for_shortage && (held_back_ || Clock::now() - asked_ + history_.backlog.waited >= kLongWait))
    waited_in_vain_ = trouble.refusal;
  return refuse(trouble);
}

// Its client may retry elsewhere the moment that it hears, and this gateway may be cut off by then.
Task<Next> Exchange::refuse(Trouble trouble) {
  if (ticket_ && trouble.refusal) {
    ticket_->give_up();
    if (!co_await await_release() && implies_unused_key(*trouble.refusal))
      trouble.refusal = Refusal::key_held;
  }
  ticket_.reset();
  if (!trouble.refusal) co_return trouble.ending;
  if (is_in_doubt_) trouble.refusal = Refusal::outcome_unknown;
  refusal_ = trouble.refusal;
  if (!is_for_room(*refusal_)) request_.pace().charge_own_answer();
  outcome_ = to_string(*trouble.refusal);
  if (history_.turn != nullptr) history_.turn->on_refused(*refusal_, waited_in_vain_.has_value());
  if (!is_guest()) ++context_.counters.refusals(*trouble.refusal);
  co_return co_await reply_.refuse(*trouble.refusal, trouble.ending);
}

}  // namespace seawall::proxy
