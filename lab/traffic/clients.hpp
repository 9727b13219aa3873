// Clean clients, which behave as payment SDKs do: they keep connections open, give up after a timeout, and
// try a keyed request again on a new connection. Every attempt and every connection goes into the history.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>

#include "lab/history/recorder.hpp"
#include "lab/traffic/board.hpp"
#include "lab/traffic/http_connection.hpp"
#include "lab/traffic/leak_scanner.hpp"

namespace seawall::lab::traffic {

class Clients {
 public:
  /// Requests that are due together on one slot's connection. More than one are pipelined, or
  /// concurrent streams.
  struct Order {
    Instant due;
    size_t slot = 0;
    SourceHost host;
    std::uint64_t first_request = 0;
    int requests = 1;
    history::Purpose purpose = history::Purpose::scheduled;
    std::deque<size_t>* idle_slots = nullptr;  ///< Gets the slot back when the first attempt has ended.
  };

  /// Connections are numbered from `first_connection`.
  Clients(const scenario::Scenario& scenario, Dialer& dialer, const LeakScanner& scanner,
          history::Recorder& recorder, Board& board, std::uint64_t first_connection);
  /// Closes every connection.
  ~Clients();

  /// Opens a connection if the slot has none.
  void send(const Order& order);
  /// The slot's connection closes once its requests have their answers.
  void retire(size_t slot);
  /// Makes a last request on the slot's connection, if it has one, and retires it.
  void send_closing(size_t slot, Instant due);
  /// Starts the retries that are due, and gives up on what has timed out.
  void tick(Instant now);
  /// The requests that have no outcome yet.
  [[nodiscard]] size_t unfinished() const { return unfinished_; }

 private:
  struct Payment;
  struct Session;
  using PaymentPtr = std::shared_ptr<Payment>;

  Session& open(size_t slot, const SourceHost& host);
  Session& session_of(size_t slot, const SourceHost& host);
  PaymentPtr begin(const Order& order, const PaymentRequest& request, Random random);
  void lend(Payment& payment);
  void enqueue(Session& session, const PaymentPtr& payment);
  void write_waiting(Session& session);
  void on_response(Session& session, history::Ending ending, const Response& response);
  void close(Session& session, history::Ending ending);
  void conclude(const Session& session, const PaymentPtr& payment, history::Ending ending,
                const Response& response);
  Answer::Reading read(const Session& session, const Response& response, bool whole);
  void retry(const PaymentPtr& payment);
  void expire(Instant now);

  scenario::Clients settings_;
  bool application_speaks_http2_;
  std::uint64_t seed_;
  Dialer& dialer_;
  const LeakScanner& scanner_;
  history::Recorder& recorder_;
  Board& board_;
  std::optional<SourceHost> last_answered_;
  std::uint64_t next_connection_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<size_t, Session*> slots_;
  std::multimap<Instant, PaymentPtr> retries_;
  std::deque<std::pair<Instant, std::uint64_t>> deadlines_;  // of each attempt, with its connection
  std::deque<PaymentPtr> last_second_;
  size_t unfinished_ = 0;
  std::uint64_t responses_scanned_ = 0;
};

}  // namespace seawall::lab::traffic
