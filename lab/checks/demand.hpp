// How many requests were sent, received and refused in any stretch of the run, over all machines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/history/history.hpp"

namespace seawall::lab::checks {

/// Counts one machine's records into history::Demand, which is small enough for every part to have.
class DemandCounter {
 public:
  explicit DemandCounter(size_t origins) : origins_(origins) {}

  void add(const history::Attempt& attempt);
  void add(const history::Connection& connection);
  void add(const history::Receipt& receipt);
  [[nodiscard]] std::vector<history::Demand> counts() const;

 private:
  history::Demand& counts_at(Instant at);

  size_t origins_;
  absl::flat_hash_map<std::int64_t, history::Demand> counts_;  // by step
};

/// Counts over time, in steps of 10 ms.
class Tally {
 public:
  /// In order of time.
  void add(Instant at, std::uint64_t count);

  [[nodiscard]] std::uint64_t between(Instant from, Instant until) const;
  /// The most in any one second that ends between these times.
  [[nodiscard]] std::uint64_t peak(Instant from, Instant until) const;

 private:
  [[nodiscard]] std::uint64_t before(std::int64_t step) const;

  std::int64_t first_step_ = 0;
  std::vector<std::uint64_t> totals_;  // up to and including each step
};

/// Demand is counted twice: as clients sent it, and as it reached the mesh, which differs after an outage.
struct Demand {
  Demand(const std::vector<history::Demand>& counts, size_t origins);

  [[nodiscard]] std::uint64_t peak(Instant from, Instant until) const {
    return std::max(sent.peak(from, until), arrived.peak(from, until));
  }

  Tally sent;
  Tally arrived;                ///< Received or refused.
  std::vector<Tally> received;  ///< By origin.
  std::vector<Tally> slow;      ///< Of those, the ones whose answers took longer than kSlowestAnswer.
};

}  // namespace seawall::lab::checks
