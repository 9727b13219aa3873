#pragma once

#include <memory>

#include "ledger/claim/holds.hpp"
#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

/// An attempt, and who knows of it.
struct Ticket {
  using Voters = absl::InlinedVector<NodeId, 4>;

  Attempt attempt;
  std::shared_ptr<Holds> holds;  ///< Its request's, if that waits for releases.
  Voters asked;
  Voters holders;  ///< A voter for each ask, unless it has turned that down.
  /// To be stored again with its outcome: copies of the redirects that it followed, and its footprint.
  std::vector<Attempt> records;
  /// Set whenever its retention starts anew, so that the record keeps its scope for as long as its key.
  bool* edition_was_used = nullptr;

  [[nodiscard]] bool is_withdrawn() const { return holds && holds->is_withdrawn; }
};

}  // namespace seawall::ledger
