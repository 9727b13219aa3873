// What an owner has to tell one voter. Asks are sent once, as their attempt repeats them if need be. Updates
// are kept until the voter has stored them: a lost release would use up the key of a request that was
// refused. Long answers wait apart, so that no number of them holds up anybody's claims.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>

#include "base/time.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {

class Outbox {
 public:
  static constexpr size_t kUsualAnswerBytes = 32 << 10;

  void add_ask(const Attempt& attempt, std::string_view note);
  void add_update(const Attempt& attempt, std::string_view answer);
  /// Makes sure that the voter has something to reply to.
  void probe() {
    if (queue_.empty()) room_for(0);
  }

  /// Passes what was added to `send`, in wrapped batches of bounded size, as far as the window allows. The
  /// rest waits here, where it cannot overfill the session, or be lost with it.
  void flush(std::uint64_t owner_run, size_t window_bytes, const std::function<void(std::string_view)>& send);
  /// Passes the updates that it confirms to `on_stored`.
  void handle_reply(const ReplyHead& reply, Instant now, absl::FunctionRef<void(std::string_view)> on_stored);
  [[nodiscard]] Instant last_reply() const { return last_reply_; }

  /// Queues again the updates that the voter failed to store, or after a new session, all that it has not
  /// stored.
  void repeat_failed();
  void repeat_all();
  /// The updates that the voter has yet to store.
  [[nodiscard]] std::string unstored() const;

  [[nodiscard]] bool has_queue() const { return !queue_.empty() || !long_answers_.empty(); }
  [[nodiscard]] bool empty() const { return !has_queue() && unconfirmed_.empty(); }
  /// Those that wait apart.
  [[nodiscard]] size_t long_answer_bytes() const { return long_answer_bytes_; }
  /// All the rest, sent or not.
  [[nodiscard]] size_t unconfirmed_bytes() const { return unconfirmed_bytes_ + queued_bytes_; }

 private:
  struct Queued {
    std::string message;  ///< Room for its head, and then its updates.
    std::string asks;
  };

  struct Sent {
    std::string message;
    size_t update_bytes = 0;
    bool failed = false;

    [[nodiscard]] std::string_view updates() const;
  };

  /// The batch that so many more bytes go in.
  Queued& room_for(size_t bytes);

  std::deque<Queued> queue_;
  size_t queued_bytes_ = 0;
  std::deque<std::string> long_answers_;  ///< As items.
  size_t long_answer_bytes_ = 0;
  Queued spare_;  ///< The memory of earlier batches.
  std::uint64_t last_batch_ = 0;
  std::map<std::uint64_t, Sent> unconfirmed_;
  size_t unconfirmed_bytes_ = 0;
  Instant last_reply_;
};

}  // namespace seawall::ledger
