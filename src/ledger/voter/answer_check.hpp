// Reads a voter's answers back, a few at a time, so that a damaged one is copied again while another voter
// has it.
#pragma once

#include "ledger/voter/book.hpp"

namespace seawall::ledger {

class AnswerCheck {
 public:
  AnswerCheck(Book& book, storage::Store& store) : book_(book), store_(store) {}

  /// The ranges in which it has just found an answer missing.
  RangeSet go_on(Instant now);

 private:
  Book& book_;
  storage::Store& store_;
  Position next_ = 0;
  std::optional<Instant> due_;
};

}  // namespace seawall::ledger
