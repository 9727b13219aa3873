// Watches the packets that cross between the sites and the outside.
#pragma once

#include <atomic>

#include "lab/history/recorder.hpp"
#include "lab/traffic/leak_scanner.hpp"
#include "lab/traffic/population.hpp"

namespace seawall::lab::traffic {

/// Any thread may call it.
class Boundary {
 public:
  Boundary(const Stage& stage, bool encrypted, size_t sites, const Population& population,
           history::Recorder& recorder);

  void on_leaving(int site, ByteView packet);
  void on_client(int site, history::Fate fate, ByteView packet);
  /// Records how many packets were scanned since the last call.
  void record_count(Instant now);

 private:
  struct alignas(64) Count {
    std::atomic<std::uint64_t> packets;
  };

  int witnesses_;
  LeakScanner scanner_;
  const Population& population_;
  history::Recorder& recorder_;
  std::vector<Count> scanned_;  // by site, so that the wire's threads do not share a cache line
  std::array<std::atomic<std::uint64_t>, 3> leaks_{};  // by position
  std::vector<std::atomic<bool>> next_is_awaited_;     // after a SYN or a loss; by a hash of the connection
};

}  // namespace seawall::lab::traffic
