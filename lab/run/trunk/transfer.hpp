// The mesh's keys and profiles are made on the first machine, which hands its mesh directory to the others
// over TCP, at the start and after each change. A copy is the run's fingerprint, a length and an archive.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "base/bytes.hpp"
#include "lab/run/trunk/sockets.hpp"

namespace seawall::lab::run {

class Transfer {
 public:
  /// The sockets must outlive this.
  Transfer(const TrunkSockets& sockets, std::uint64_t fingerprint)
      : sockets_(sockets), fingerprint_(fingerprint) {}

  /// On the first machine: from now on the lab's machines, and nobody else, get the directory as it is.
  void offer();
  /// On the others: waits for the first copy, and unpacks it.
  void fetch();
  /// Unpacks a later one, if it has come.
  bool refresh();

 private:
  void serve(const std::stop_token& stop);
  /// Returns what recv() does.
  ssize_t read_some(int flags);
  bool unpack();

  const TrunkSockets& sockets_;
  std::uint64_t fingerprint_;
  Bytes received_;
  std::mutex mutex_;
  std::shared_ptr<const Bytes> offer_;
  std::jthread server_;
};

}  // namespace seawall::lab::run
