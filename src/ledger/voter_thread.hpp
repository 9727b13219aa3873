// Runs a Voter on a thread of its own, so that the loop never waits for the disk. Whatever arrives during one
// sync, or under load within 2 ms of its start, goes into the next: commits grow with the load.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "ledger/rocks_disk.hpp"
#include "ledger/voter.hpp"

namespace seawall::ledger {

class VoterThread {
 public:
  using Letters = std::vector<std::pair<NodeId, std::string>>;

  struct Status : Voter::Status {
    std::uint64_t size_bytes = 0;
  };

  /// `send` is called on the thread, with wrapped messages.
  VoterThread(NodeId self, Layout layout, const Path& directory, Duration retention,
              std::function<void(Letters)> send);

  /// Takes a serialised ToVoter.
  void deliver(NodeId from, ByteView message);
  [[nodiscard]] Status status() const;

 private:
  void run(const std::stop_token& stop);
  void publish_status();

  RocksDisk disk_;
  Voter voter_;
  std::function<void(Letters)> send_;

  mutable std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::vector<Voter::Input> inbox_;  ///< Bounded by the owners' outboxes.
  Status status_;
  Instant published_ = Clock::now();
  std::jthread thread_;
};

}  // namespace seawall::ledger
