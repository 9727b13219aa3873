#include "lab/traffic/clients.hpp"

#include "lab/traffic/draws.hpp"
#include "lab/traffic/text.hpp"

namespace seawall::lab::traffic {

using history::Ending;
using history::Purpose;

namespace {

constexpr Duration kOnTime = 1s;
/// Retries wait while so many connections are open beside those of the slots, lest descriptors run out.
constexpr size_t kMostSpareConnections = 6000;
/// Opening requests wait out a mesh that is still starting, so that time zero finds every client connected.
constexpr int kOpeningRetries = 30;
/// After the schedule's end. Without it, one request that times out again and again holds up the verdict for
/// minutes.
constexpr Duration kLastRetry = 30s;

bool is_worth_retrying(Ending ending, const Response& response) {
  return ending != Ending::answered || response.status == kDeclinedStatus ||
         (!response.answer && (response.status == 409 || response.status > 500));
}

}  // namespace

struct Clients::Payment {
  Order order;
  PaymentRequest request;
  Random random;
  int attempt = 0;
  int position = -1;
  bool new_connection = false;
  bool on_time = false;
  Instant started;  ///< This attempt.
  Instant sent;
  std::uint64_t end_byte = 0;
};

struct Clients::Session {
  std::uint64_t id = 0;
  size_t slot = 0;
  SourceHost host;
  std::unique_ptr<HttpConnection> http;
  std::vector<PaymentPtr> waiting;
  std::vector<PaymentPtr> written;
  int next_position = 0;
  bool retired = false;
};

Clients::Clients(const scenario::Scenario& scenario, Dialer& dialer, const LeakScanner& scanner,
                 history::Recorder& recorder, Board& board, std::uint64_t first_connection)
    : settings_(scenario.clients),
      application_speaks_http2_(scenario.origins.http2),
      seed_(scenario.seed),
      dialer_(dialer),
      scanner_(scanner),
      recorder_(recorder),
      board_(board),
      next_connection_(first_connection) {}

Clients::~Clients() {
  for (const auto& [id, session] : sessions_) {
    history::Connection record = session->http->record(Ending::closed);
    record.id = id;
    recorder_.add(std::move(record));
  }
  recorder_.add(history::Scanned{.at = Clock::now(), .responses = responses_scanned_});
}

void Clients::send(const Order& order) {
  Session& session = session_of(order.slot, order.host);
  for (std::uint64_t id = order.first_request; id < order.first_request + order.requests; ++id) {
    Random random(Random(seed_)() + id, "payment");
    const bool keyed = random.chance(settings_.keyed_share) || order.purpose == Purpose::opening;
    const PaymentRequest request{id, Persona::of_client(settings_, order.host, order.slot), keyed,
                                 static_cast<size_t>(draw(settings_.request_bytes, random))};
    enqueue(session, begin(order, request, random));
  }
  write_waiting(session);
}

Clients::PaymentPtr Clients::begin(const Order& order, const PaymentRequest& request, Random random) {
  const SourceHost& host = order.host;
  recorder_.add(history::Request{order.due, Clock::now() - order.due, request.id, order.purpose,
                                 request.hash(), request.keyed, host.network, host.timestamps, host.small_mtu,
                                 host.direct_round_trip, host.merchant, request.lender});
  auto payment = std::make_shared<Payment>(Payment{order, request, random});
  if (order.purpose == Purpose::scheduled) last_second_.push_back(payment);
  ++unfinished_;
  return payment;
}

// The payment has its answer, so a copy can no longer take its key. The client that was answered before it
// may now send one, under its own credentials.
void Clients::lend(Payment& payment) {
  const std::optional<SourceHost> stranger = std::exchange(last_answered_, payment.order.host);
  const PaymentRequest& original = payment.request;
  if (!stranger || stranger->address == payment.order.host.address ||
      !payment.random.chance(settings_.borrowing_share))
    return;
  Persona persona = original.persona;
  persona.credential = Persona::of_client({}, *stranger, 0).credential;  // never a key that others share
  const PaymentRequest copy{kBorrowedRequests + original.id, persona, true, original.bytes, original.id};
  retry(begin({.due = Clock::now(), .host = *stranger, .purpose = Purpose::borrowed}, copy, payment.random));
}

void Clients::retire(size_t slot) {
  const auto found = slots_.extract(slot);
  if (!found) return;
  found.mapped()->retired = true;
  write_waiting(*found.mapped());
}

void Clients::send_closing(size_t slot, Instant due) {
  const auto found = slots_.find(slot);
  if (found == slots_.end()) return;
  if (found->second->http->is_open())
    send({due, slot, found->second->host, kClosingRequests + found->second->id, 1, Purpose::closing});
  retire(slot);
}

void Clients::tick(Instant now) {
  while (!retries_.empty() && retries_.begin()->first <= now &&
         sessions_.size() - slots_.size() < kMostSpareConnections)
    retry(retries_.extract(retries_.begin()).mapped());
  for (; !last_second_.empty() && now - last_second_.front()->order.due > kOnTime; last_second_.pop_front()) {
    ++board_.due;
    board_.on_time += last_second_.front()->on_time ? 1 : 0;
  }
  expire(now);
}

void Clients::expire(Instant now) {
  for (; !deadlines_.empty() && deadlines_.front().first <= now; deadlines_.pop_front()) {
    const auto found = sessions_.find(deadlines_.front().second);
    if (found == sessions_.end()) continue;
    Session& session = *found->second;
    const std::vector<PaymentPtr>& oldest = session.written.empty() ? session.waiting : session.written;
    if (!oldest.empty() && oldest.front()->started + from_seconds(settings_.timeout_s) <= now)
      close(session, Ending::timeout);
  }
}

Clients::Session& Clients::open(size_t slot, const SourceHost& host) {
  const std::uint64_t id = next_connection_++;
  Session& session = *(sessions_[id] = std::make_unique<Session>(Session{id, slot, host}));
  const bool is_http2 = Random(seed_, "http2 " + host.address.to_string()).chance(settings_.http2_share);
  session.http = std::make_unique<HttpConnection>(
      dialer_, host,
      HttpConnection::Handlers{
          .on_open = [this, &session] { write_waiting(session); },
          .on_response = [this, &session](
                             const Response& response) { on_response(session, Ending::answered, response); },
          .on_end = [this, &session](Ending ending) { close(session, ending); },
          .on_failure = std::bind_front(&Clients::on_response, this, std::ref(session))},
      is_http2 ? HttpConnection::Depth::http2 : HttpConnection::Depth::full,
      Persona::of_client(settings_, host, slot).hello);
  ++board_.connections;
  return session;
}

Clients::Session& Clients::session_of(size_t slot, const SourceHost& host) {
  if (const auto found = slots_.find(slot); found != slots_.end() && !found->second->http->is_draining())
    return *found->second;
  return *(slots_[slot] = &open(slot, host));
}

void Clients::enqueue(Session& session, const PaymentPtr& payment) {
  payment->started = payment->sent = Clock::now();
  payment->position = -1;
  payment->end_byte = 0;
  payment->new_connection = !session.http->is_open();
  session.waiting.push_back(payment);
  deadlines_.emplace_back(payment->started + from_seconds(settings_.timeout_s), session.id);
}

void Clients::write_waiting(Session& session) {
  if (session.retired && session.waiting.empty() && session.written.empty() && !session.http->is_draining())
    return close(session, Ending::closed);
  while (
      session.http->is_open() && !session.waiting.empty() &&
      (session.written.empty() || session.http->is_http2() || session.waiting.front()->order.requests > 1)) {
    Payment& payment = *session.written.emplace_back(session.waiting.front());
    session.waiting.erase(session.waiting.begin());
    payment.sent = Clock::now();
    payment.position = session.next_position++;
    session.http->write(payment.request, history::Sender::client, payment.attempt);
    payment.end_byte = session.http->end_of_last_request();
  }
}

void Clients::on_response(Session& session, Ending ending, const Response& response) {
  const auto found = response.position
                         ? std::ranges::find(session.written, *response.position, &Payment::position)
                         : session.written.begin();
  if (found == session.written.end()) {
    read(session, response, true);
    return close(session, Ending::garbled);
  }
  const PaymentPtr payment = std::move(*found);
  session.written.erase(found);
  conclude(session, payment, ending, response);
  write_waiting(session);
}

void Clients::close(Session& session, Ending ending) {
  const std::unique_ptr<Session> owner = std::move(sessions_.extract(session.id).mapped());
  if (const auto found = slots_.find(session.slot); found != slots_.end() && found->second == &session)
    slots_.erase(found);
  --board_.connections;
  history::Connection record = session.http->record(ending);
  record.id = session.id;
  recorder_.add(std::move(record));

  for (const PaymentPtr& payment : session.written) {
    const bool may_have_part = session.http->is_http2() || payment == session.written.front();
    conclude(session, payment, ending,
             may_have_part ? session.http->partial_response(payment->position) : Response());
  }
  for (const PaymentPtr& payment : session.waiting) {
    if (session.next_position == 0 || payment->order.purpose == Purpose::closing) {
      conclude(session, payment, ending, {});
    } else {
      retries_.emplace(Clock::now(), payment);  // it was only queued, so this is still the same attempt
    }
  }
}

void Clients::conclude(const Session& session, const PaymentPtr& payment, Ending ending,
                       const Response& response) {
  const Instant now = Clock::now();
  const Answer::Reading reading = read(session, response, ending == Ending::answered);
  recorder_.add(history::Attempt{now, payment->sent, payment->request.id, payment->attempt, session.id,
                                 payment->position, payment->new_connection, ending, response.status,
                                 response.retry_after, response.answer ? response.answer->request_hash() : 0,
                                 response.answer ? response.answer->nonce() : 0,
                                 static_cast<std::uint32_t>(reading.checked_bytes), reading.intact,
                                 response.reason, reading.fields_intact, payment->end_byte});
  if (auto* idle_slots = std::exchange(payment->order.idle_slots, nullptr))
    idle_slots->push_back(session.slot);

  const Purpose purpose = payment->order.purpose;
  const int retries = purpose == Purpose::scheduled ? settings_.retries
                      : purpose == Purpose::opening ? kOpeningRetries
                                                    : 0;
  const Instant end = board_.end;
  const bool wanted = purpose == Purpose::opening ? board_.zero.load() == Instant()
                                                  : end == Instant() || now < end + kLastRetry;
  if (is_worth_retrying(ending, response) && payment->request.keyed && payment->attempt < retries && wanted) {
    ++payment->attempt;
    retries_.emplace(now + from_seconds(payment->random.uniform(0.5, 5)), payment);
    return;
  }
  const bool answered = ending == Ending::answered && response.answer && response.status != kDeclinedStatus;
  if (answered && purpose == Purpose::scheduled && payment->request.keyed) lend(*payment);
  payment->on_time = answered && now - payment->order.due <= kOnTime;
  if (purpose == Purpose::opening && answered) --board_.openings_left;
  --unfinished_;
}

Answer::Reading Clients::read(const Session& session, const Response& response, bool whole) {
  if (response.status == 0) return {};
  const std::string inflated = response.compressed ? gunzip(response.body) : "";
  const std::string_view body = response.compressed ? inflated : response.body;
  ++responses_scanned_;
  std::optional<history::Leak> leak = scanner_.scan_text(response.head, "a response's header");
  if (!leak) leak = scanner_.scan_text(body, "a response's body");
  if (leak) {
    leak->at = Clock::now();
    recorder_.add(std::move(*leak));
  }
  return response.answer ? response.answer->compare(response.head, response.body, body, whole,
                                                    application_speaks_http2_ || session.http->is_http2())
                         : Answer::Reading{body.size()};
}

// The new connection takes the place of one that was lost. Otherwise it closes after its answer, as a
// merchant's always does, whose pool has gone on without it.
void Clients::retry(const PaymentPtr& payment) {
  const Order& order = payment->order;
  Session& session = open(order.slot, order.host);
  session.retired = board_.end.load() != Instant() || order.host.merchant ||
                    order.purpose == Purpose::borrowed || !slots_.emplace(order.slot, &session).second;
  enqueue(session, payment);
}

}  // namespace seawall::lab::traffic
