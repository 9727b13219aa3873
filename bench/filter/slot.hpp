// What the benchmark shares with its BPF programs. Freestanding.
#pragma once

#include <stdint.h>

namespace seawall::bench {

/// One frame of a workload. No filter reads a payload, so the frames are all short.
struct Slot {
  static constexpr uint32_t kRoom = 96;

  uint8_t bytes[kRoom];
  uint64_t size;
};

/// The replay's progress through the slots.
struct Replay {
  uint32_t next;
  uint32_t count;
};

struct TrieKey {
  uint32_t length;
  uint32_t address;  ///< In network order.
};

/// How many frames a rival gave each XDP action.
struct Actions {
  uint64_t frames[4];
};

}  // namespace seawall::bench
