// How the proxy asks whether a request may go to an application. The cap and the ledger are behind it.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/address.hpp"
#include "detour/detour.pb.h"
#include "proxy/http/sent_fields.hpp"
#include "proxy/io/task.hpp"
#include "proxy/keys/keyed.hpp"
#include "proxy/outcomes.hpp"
#include "proxy/request/history.hpp"

namespace seawall::proxy {

struct Query {
  std::string_view service;
  IpAddress client;
  std::uint64_t route = 0;  ///< proxy::route_of()
  bool is_first = false;    ///< On its connection.
  bool certified = false;
  bool eager = false;                 ///< It came the moment that the client had the last answer.
  bool follows_refusal = false;       ///< One of admission's.
  std::uint8_t peak_streams = 1;      ///< As in History.
  bool long_body = false;             ///< It goes on at the client's pace, holding its permit meanwhile.
  bool may_last = false;              ///< A GET, which may be a long-poll, a stream or a WebSocket.
  bool is_passthrough = false;        ///< A whole connection, which can take no detour.
  bool is_inherited = false;          ///< An earlier process let it in, so it only takes up its place.
  bool is_asked_again = false;        ///< After an earlier verdict of this gateway's.
  bool found_no_application = false;  ///< So it can only go elsewhere.
  std::optional<std::uint64_t> refused_by;   ///< The host of a detour that it has come back from.
  std::optional<std::uint64_t> silent_host;  ///< It was sent there, and nothing was heard.
  bool stays_home = false;                   ///< That was its second.
  Duration waited{};                         ///< For an earlier verdict of this gateway's.
  Duration held{};                           ///< By a hand-over. Later it is a part of `waited`.
  Backlog backlog{};
  Instant behind_since;                            ///< When the shard saw the oldest work that it has.
  const detour::wire::Passage* passage = nullptr;  ///< Of a guest.
  std::optional<Keyed> keyed;

  // For its traits. They last only while it is being asked about.
  const Head* head = nullptr;  ///< As the application will get it. Null for a passthrough.
  size_t body_bytes = 0;       ///< That have been read.
  std::string_view credential;
  std::string_view fingerprint;  ///< See Ja4.
  // For request rules, likewise.
  const SentFields* sent = nullptr;
  std::string_view subject;                        ///< Of its client's certificate.
  std::span<const std::string> credential_fields;  ///< The service's own, like the next.
  std::span<const std::string> former_names;
};

struct Verdict {
  enum class Kind : std::uint8_t { forward, replay, refuse, detour };

  struct Detour {
    std::uint64_t host = 0;  ///< As detour::Pipes::open() takes it.
    detour::wire::Passage passage;
    bool frees_key = false;  ///< It had claimed its key here, and the host may not have heard of the release.
  };

  Kind kind = Kind::forward;
  Refusal refusal{};
  std::string stored_answer;
  std::optional<Detour> detour;
  bool move_on = false;     ///< Another origin has more room, so close the connection after the answer.
  bool from_bot = false;    ///< With a refusal: its source does not behave like a client.
  bool lacks_room = false;  ///< For it and the streams behind it to go without a wait.
};

class Ticket;

/// Tickets that have had news while their fibers slept.
struct DecidedTickets {
  std::deque<Ticket*> queue;  ///< One that has gone since is null.
  std::function<void()> on_added = [] {};
};

/// One request's question, and then its leave to go to the application. It holds the request's claim, permit
/// and place in flight, and gives each up as what became of the request allows.
class Ticket {
 public:
  /// Whether this request's claims keep a retry from its key.
  enum class Key : std::uint8_t {
    free,
    held,   ///< The voters have yet to confirm a release.
    stuck,  ///< They have not done so in time.
  };

  explicit Ticket(DecidedTickets& decided) : decided_(decided) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  /// A request without an answer may have arrived if mark_sent() was called.
  virtual ~Ticket() {
    if (queued_ != nullptr) *queued_ = nullptr;
  }

  /// Once. Unless the verdict is there when it returns, the fiber is woken for it.
  void ask(Query query, Fiber& fiber) {
    consider(std::move(query));
    fiber_ = &fiber;
  }
  /// Null until it has been decided.
  [[nodiscard]] Verdict* verdict() { return verdict_ && queued_ == nullptr ? &*verdict_ : nullptr; }
  /// For whoever takes it off the DecidedTickets.
  void wake() {
    queued_ = nullptr;
    fiber_->wake();
  }

  /// Lets go of all that its end would.
  virtual void give_up() {}
  /// After give_up(), or a report that has freed the key. False if the key may still be held.
  Task<bool> await_release(Fiber& fiber) {
    fiber_ = &fiber;
    while (watch_key() == Key::held) co_await fiber.wait(Fiber::kNever);
    co_return watch_key() == Key::free;
  }

  /// Call before the first byte goes to the application.
  virtual void mark_sent(const Endpoint& application) = 0;
  /// The end of a long body has been sent.
  virtual void report_uploaded() = 0;
  /// The application has said nothing for a while. Name this end of the connection if all of the request has
  /// arrived.
  virtual void report_silence(const std::optional<Endpoint>& own_end) = 0;
  /// The next report, or the ticket's end, also frees the key. `status` is the answer's, or 0 without one.
  virtual void leave_key_unused(int status) = 0;
  [[nodiscard]] virtual bool leaves_key_unused() const { return false; }
  /// The application's host has had all of the request since then, and the service counts that as read.
  virtual void report_delivered(Instant arrived) = 0;
  /// A passthrough connection's server has sent something.
  virtual void report_accepted() {}
  /// The application has sent an interim answer, with all of the request at hand.
  virtual void report_continued() = 0;
  /// It has read the request, or never will.
  virtual void report_received() = 0;
  /// Whether either has been reported, or an answer.
  [[nodiscard]] virtual bool is_known_read() const = 0;
  /// The final report for a request that is given up while it may still be read. Call what it returns once
  /// its connection has shown that this is over, or has failed. That may be after the ticket's end.
  virtual std::function<void(bool is_settled)> report_watched() = 0;
  /// Its place among its service's requests in flight, which is given up with the last copy.
  virtual std::shared_ptr<void> take_place() { return nullptr; }
  /// `stored` is the answer for the ledger, if there is a claim and the answer is short enough.
  virtual void report_answered(int status, std::optional<std::string> stored) = 0;
  /// Its client has had a 4xx status from an application, here or on a detour.
  virtual void report_rejected() {}

 protected:
  /// Must lead to one call of decide(), now or later.
  virtual void consider(Query query) = 0;
  /// `held` must lead to a call of stir() within a few seconds.
  virtual Key watch_key() { return Key::free; }
  void decide(Verdict verdict) {
    verdict_ = std::move(verdict);
    stir();
  }
  /// Wakes the fiber soon.
  void stir() {
    if (fiber_ == nullptr || queued_ != nullptr) return;
    queued_ = &decided_.queue.emplace_back(this);
    decided_.on_added();
  }

 private:
  DecidedTickets& decided_;
  Ticket** queued_ = nullptr;
  Fiber* fiber_ = nullptr;
  std::optional<Verdict> verdict_;
};

class Admitter {
 public:
  virtual std::unique_ptr<Ticket> new_ticket() = 0;
  /// For a request further down a pipeline: its key may be claimed before it is asked about.
  virtual std::unique_ptr<Ticket> claim_early(std::string_view service, Keyed keyed) = 0;
  /// For a request that the gateway will answer itself, unless this refuses it. It needs no permit, but
  /// passes the rules and counts against its source.
  virtual Verdict judge_own(const Query& /*query*/) { return {}; }
  /// For the access log: a keyed digest, as `top` and request rules know it.
  [[nodiscard]] virtual std::string account_of(std::string_view /*credential*/) const { return {}; }
  /// Likewise, for Transport::site().
  [[nodiscard]] virtual std::string_view name_of_site(std::uint32_t /*site*/) const { return {}; }

  DecidedTickets decided;

 protected:
  ~Admitter() = default;
};

}  // namespace seawall::proxy
