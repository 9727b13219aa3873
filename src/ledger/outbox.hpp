// What an owner has to tell one voter. Asks are sent once, as their attempt repeats them if need be. Updates
// are kept until the voter has stored them: a lost release would use up the key of a request that was
// refused.
#pragma once

#include <functional>
#include <map>

#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class Outbox {
 public:
  Ask& add_ask() { return *next_.mutable_batch()->add_asks(); }
  Update& add_update() { return *next_.mutable_batch()->add_updates(); }

  /// Passes what was added to `send`, in messages of bounded size.
  void flush(std::uint64_t owner_run, std::uint64_t layout, const std::function<void(const ToVoter&)>& send);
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
    google::protobuf::RepeatedPtrField<Update> updates;
    size_t bytes = 0;
    bool failed = false;
  };

  ToVoter next_;
  std::uint64_t batches_ = 0;
  std::map<std::uint64_t, Sent> unconfirmed_;
  size_t unconfirmed_bytes_ = 0;
};

}  // namespace seawall::ledger
