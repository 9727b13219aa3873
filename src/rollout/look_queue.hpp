// Reads of the rule book that wait for its thread.
#pragma once

#include "base/turns.hpp"
#include "rules/book.hpp"

namespace seawall::rollout {

struct Look {
  std::string user;
  std::function<void(const rules::Book&)> run;  ///< Off the loop, between two edits.
  std::function<void(Version)> done;            ///< With the version that it saw.
};

using LookQueue = Turns<Look, 32>;

}  // namespace seawall::rollout
