// What an owner has to tell one voter. Asks are sent once, as their attempt repeats them if need be. Updates
// are kept until the voter has stored them: a lost release would use up the key of a request that was
// refused.
//
// Protocol buffers that are joined end to end parse as one. So each item is kept as the bytes of a ToVoter
// that holds it alone, and a batch costs no more than copying those.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class Outbox {
 public:
  void add_ask(std::string_view item) { asks_.append(item); }
  void add_update(std::string_view item);

  /// Passes what was added to `send`, in messages of bounded size.
  void flush(std::uint64_t owner_run, std::uint64_t layout,
             const std::function<void(std::string_view)>& send);
  void handle_reply(const Reply& reply);

  /// Queues again the updates that the voter failed to store, or after a new session, all that it has not
  /// stored.
  void repeat_failed();
  void repeat_all();

  /// The voter is so far behind that it should be given no new work.
  [[nodiscard]] bool congested() const { return unconfirmed_bytes_ > kMaxUnconfirmedBytes; }

 private:
  static constexpr size_t kMaxUnconfirmedBytes = size_t{64} << 20;

  struct Sent {
    std::string message;  ///< Its updates come first.
    size_t update_bytes = 0;
    bool failed = false;
  };

  std::deque<std::string> updates_;  ///< One for each batch to come.
  std::string asks_;
  std::uint64_t batches_ = 0;
  std::map<std::uint64_t, Sent> unconfirmed_;
  size_t unconfirmed_bytes_ = 0;
};

}  // namespace seawall::ledger
