// What one request has done to its key. No answer may say that the key is unused while voters may hold a
// claim of that request, since a retry at another gateway could not tell it from one that was sent.
#pragma once

#include <functional>

namespace seawall::ledger {

/// Shared by a request and by its attempts, in every scope.
struct Holds {
  size_t attempts = 0;        ///< Those that have neither an outcome nor a stored release.
  bool is_stuck = false;      ///< A release was not stored in time.
  bool is_withdrawn = false;  ///< The request has been refused, so it needs no more votes.
  std::function<void()> on_none;

  void end_one() {
    if (--attempts == 0 && on_none) on_none();
  }
};

}  // namespace seawall::ledger
