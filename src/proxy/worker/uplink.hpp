// A worker's dealings with the main process, which alone holds the cap and the ledger. What a worker has to
// say in one turn of its loop leaves as one message.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "base/address.hpp"
#include "proxy/io/task.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

class Ticket;

class Uplink {
 public:
  /// The next message to the main process.
  wire::FromWorker& outbox() {
    has_news_ = true;
    return outbox_;
  }
  /// That message, if there is anything in it.
  std::optional<std::string> take_message();

  void on_ruling(wire::Ruling& ruling);
  std::uint64_t new_ticket() { return next_ticket_++; }
  wire::Report& report(std::uint64_t ticket, wire::Report::Outcome outcome);

 private:
  friend class Ticket;

  wire::FromWorker outbox_;
  bool has_news_ = false;
  std::uint64_t next_ticket_ = 1;
  absl::flat_hash_map<std::uint64_t, Ticket*> waiting_;
};

/// One request's question, and then its leave to go to the application. However the request ends, the main
/// process hears whether it may have arrived.
class Ticket {
 public:
  Ticket(Uplink& uplink, Fiber& fiber) : uplink_(uplink), fiber_(fiber) {}
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket() { close(); }

  /// Takes over the ticket of a forecast, unless it is 0.
  void adopt(std::uint64_t number) {
    number_ = number;
    owes_report_ = number != 0;
  }
  /// Fill the question in at once, and then await ruling(). After close() it can ask anew.
  wire::Question& ask();
  Task<const wire::Ruling*> ruling();
  [[nodiscard]] bool has_ruling() const { return ruling_.ticket() != 0; }

  /// Call before the first byte goes to the application.
  void mark_sent(const Endpoint& application) { sent_to_ = application.to_string(); }
  /// The end of a long body has been sent.
  void report_uploaded();
  /// The application has said nothing for a while. Name this end of the connection if all of the request has
  /// arrived.
  void report_silence(const std::optional<Endpoint>& own_end);
  /// The next report also frees the key. `status` is the answer's, or 0 without one.
  void leave_key_unused(int status) { key_unused_by_ = status; }
  /// The application has sent an interim answer, with all of the request at hand.
  void report_continued();
  /// It has read the request, or never will.
  void report_received();
  /// Whether the main process has been told either.
  [[nodiscard]] bool is_known_read() const { return is_known_read_; }
  /// The final report for a request that is given up while it may still be read. Call what it returns once
  /// its connection has shown that this is over, or has failed.
  std::function<void(bool is_settled)> report_watched();
  /// `stored` is the answer for the ledger, if there is a claim and the answer is short enough.
  void report_answered(int status, std::optional<std::string> stored);
  /// Reports an attempt without an answer, unless a final report has been made.
  void close();

 private:
  friend class Uplink;

  wire::Report& report(wire::Report::Outcome outcome);

  Uplink& uplink_;
  Fiber& fiber_;
  std::uint64_t number_ = 0;
  wire::Ruling ruling_;
  bool owes_report_ = false;
  bool in_flight_ = false;
  bool is_known_read_ = false;
  std::optional<int> key_unused_by_;
  std::string sent_to_;  // empty until then
};

}  // namespace seawall::proxy
