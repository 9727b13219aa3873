#pragma once

#include <string>
#include <vector>

#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

/// A wrapped message, and whom it is from or for. An empty one says that a new session has begun.
template <class Bytes>
struct BasicLetter {
  NodeId peer;
  Bytes bytes;
};
using Letter = BasicLetter<std::string>;
using LetterView = BasicLetter<std::string_view>;
using Letters = std::vector<Letter>;

}  // namespace seawall::ledger
