// What a controller rebuilds from the store when it starts to lead. It takes about a second for a million
// rules, so it is done off the loop.
#pragma once

#include "rollout/log_store.hpp"

namespace seawall::rollout {

struct Recovered {
  stored::State state;
  std::shared_ptr<rules::Book> book = std::make_shared<rules::Book>();
  History history;
  std::vector<DeltaPtr> stored;  ///< A snapshot, and each version after it.
  std::vector<DeltaPtr> served;  ///< The same, as sites get them.
};

/// Throws Error if the entries are damaged or of a later format.
Recovered recover(std::vector<store::Entry> entries);

}  // namespace seawall::rollout
