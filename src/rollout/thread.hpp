#pragma once

#include "base/thread_pool.hpp"
#include "rollout/protocol.hpp"

namespace seawall::rollout {

/// A Background on a pool of one thread. Work that throws has left its state unknown, so the daemon stops.
inline Background on_thread(ThreadPool& thread) {
  return [&thread](std::function<void()> work, std::function<void()> then) {
    thread.run([work = std::move(work)]() noexcept { return work(), true; },
               [then = std::move(then)](const Outcome<bool>&) { then(); });
  };
}

}  // namespace seawall::rollout
