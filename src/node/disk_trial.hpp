// A node's end waits for its disks, and so does its next start. So a restart goes ahead only while they are
// quick.
#pragma once

#include "base/thread_pool.hpp"
#include "node/node.hpp"

namespace seawall::node {

class DiskTrial {
 public:
  /// How long a restart waits for that, and what it says then.
  static constexpr Duration kPatience = 20s;
  static constexpr const char* kComplaint = "its disk is too slow, or hangs; the old program serves on";

  DiskTrial(Node& node, Duration longest_write) : node_(node), longest_write_(longest_write) {}

  /// Whether a recent write ended in time, even if in an error. Writes go on for as long as this is called.
  bool passes(Instant now);

 private:
  void begin();

  Node& node_;
  Duration longest_write_;
  Instant next_;
  Instant good_until_;
  ThreadPool thread_{node_.loop(), 1};
};

}  // namespace seawall::node
