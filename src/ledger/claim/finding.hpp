// What the votes on one key add up to. The order in which they come makes no difference.
#pragma once

#include "ledger/claim/ticket.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {

/// How asking ended. If the attempt did not win it has been released.
struct Finding {
  std::optional<Ticket> won;
  bool majority_heard = false;  ///< Those who voted know of every claim that has won.
  bool is_stored = false;       ///< Only for read_back().
  Attempts rivals;              ///< The other attempts, from all voters that answered.
  std::string answer;           ///< Of the leading one.
};

/// All that voters have shown of a key's attempts.
class Testimony {
 public:
  void learn(Item rival);
  /// Without the outcomes of the key's earlier uses.
  [[nodiscard]] Attempts rivals(Duration retention) const;
  /// Empty if no voter has sent it.
  std::string take_answer(const Attempt* attempt);

 private:
  Attempts attempts_;
  absl::InlinedVector<std::string, 2> answers_;  ///< One for each attempt.
};

}  // namespace seawall::ledger
