// A merchant's server: it sends from one address, one request at a time on each connection of a pool. A
// steady one takes them in turn, and any other takes an idle one or opens another.
#pragma once

#include <deque>

#include "base/random.hpp"
#include "lab/traffic/clients.hpp"

namespace seawall::lab::traffic {

class Merchant {
 public:
  /// Slots and requests are both numbered from `first_number`.
  struct Pool {
    std::uint64_t first_number = 0;
    size_t most_connections = 0;  ///< Beyond that, requests queue.
  };

  /// `settings.rps` is at the run's scale.
  Merchant(const scenario::Merchants& settings, const SourceHost& host, Pool pool, Random random,
           Clients& clients);

  /// Sends what has come due.
  void advance(Instant zero, double until_s);
  /// Makes a last request on each connection, at its usual rate from `end`. Returns whether all are made.
  bool close(Instant end, Instant now);

 private:
  SourceHost host_;
  Pool pool_;
  Random random_;
  Clients& clients_;
  bool steady_;
  double mean_gap_s_;
  double next_s_;
  size_t first_size_;
  size_t size_ = 0;
  size_t closed_ = 0;
  std::uint64_t requests_ = 0;
  std::deque<size_t> idle_;  // slots; as in most HTTP libraries, the last one in is used first
};

}  // namespace seawall::lab::traffic
