// A connection on which the gateway sends an application requests of its own, one at a time. Each counts
// against the origin's cap like a client's, and keeps its permit until it is known to have been read.
#pragma once

#include <functional>
#include <memory>

#include "proxy/http/parser.hpp"
#include "proxy/unconfirmed/requests.hpp"
#include "proxy/upstream/pool.hpp"
#include "proxy/worker/abandoned.hpp"

namespace seawall::proxy {

constexpr Duration kCheckTimeout = 3s;

/// Calls back once, with null for a refusal. The cap limits the unread requests of each `route`.
using AskPermit = std::function<void(std::uint64_t route, std::function<void(SharedPermit)>)>;

/// What the checks of one gateway share.
struct CheckContext {
  UnconfirmedRequests& unconfirmed_requests;
  AskPermit ask_permit;
  /// Of the requests that are not known to have been read.
  std::multimap<Endpoint, std::weak_ptr<void>> permits;
  Poller poller;
  Abandoned abandoned;
};

class CheckConnection {
 public:
  /// `tls` is null for plain HTTP, and must outlive this.
  CheckConnection(CheckContext& context, const Endpoint& application, const TlsContext* tls,
                  Protocol protocol = Protocol::http1)
      : context_(context), application_(application), tls_(tls), protocol_(protocol) {}

  /// For the next request. False if the cap refuses, or the application is barred.
  Task<bool> take_permit();
  Task<bool> connect();
  /// Sends a request, or its start. Needs a permit.
  Task<Io> begin_request(std::string bytes);
  /// Reads until the final answer's head has come, or with `whole` all of it. Its body is dropped. `blocked`
  /// if the deadline passed first, after which it may be called again.
  Task<Io> read_answer(Instant deadline, bool whole);
  /// The connection of a request without an answer is handed over, with its permit, to be watched.
  void close();
  /// Call it a few times a second.
  void tick(Instant now);

  /// The permit that it has taken, unless it has sent a request with it.
  [[nodiscard]] SharedPermit unused_permit() const { return permit_.value_or(nullptr); }
  /// How many of its requests since the last answer may lie unread.
  [[nodiscard]] size_t unconfirmed() const { return unconfirmed_.size(); }
  [[nodiscard]] Protocol protocol() const { return protocol_; }
  Fiber& fiber() { return fiber_; }
  Stream& stream() { return *stream_; }
  Parser& answer() { return answer_; }

  bool counts_on_ack = false;  ///< As the service's requests do.

 private:
  CheckContext& context_;
  Endpoint application_;
  const TlsContext* tls_;
  Protocol protocol_;
  std::optional<SharedPermit> permit_;  // once the cap has ruled
  SharedPermit unanswered_;             // from the sending of a request until its answer
  WeakPermits unconfirmed_;
  std::optional<Instant> connecting_since_;
  Fiber fiber_;
  std::shared_ptr<Stream> stream_;
  Parser answer_ = Parser::for_answer("GET");
  Lifetime lifetime_;
};

}  // namespace seawall::proxy
