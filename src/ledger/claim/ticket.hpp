#pragma once

#include <memory>

#include "ledger/claim/holds.hpp"
#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

/// What an owner knows of the mark of a use that it has claimed keys under. See keys/use_marks.hpp.
struct UseMark {
  std::uint64_t use = 0;
  bool is_needed = false;  ///< The record may be ageing that use.
  Instant renewed;
};

/// An attempt, and who knows of it.
struct Ticket {
  using Voters = absl::InlinedVector<NodeId, 4>;

  Attempt attempt;
  std::shared_ptr<Holds> holds;  ///< Its request's, if that waits for releases.
  Voters asked;
  Voters holders;  ///< A voter for each ask, unless it has turned that down.
  /// To be stored again with its outcome: copies of the redirects that it followed, and its footprint.
  std::vector<Attempt> records;
  std::vector<Attempt> superseded;  ///< The earlier attempts that it went ahead of.
  UseMark* use_mark = nullptr;
  std::vector<std::uint64_t> ended_uses;  ///< Those that may have stored the redirect that it followed.

  [[nodiscard]] bool is_withdrawn() const { return holds && holds->is_withdrawn; }
};

}  // namespace seawall::ledger
