#pragma once

#include <functional>

#include "base/error.hpp"

namespace seawall::lab {

// Scripts rely on these.
constexpr int kPromisesKept = 0;
constexpr int kPromiseBroken = 1;
constexpr int kBadInput = 2;
constexpr int kInvalidRun = 3;

/// What `action` returns. If it throws, this prints the message and returns kBadInput or kInvalidRun.
inline int exit_code_of(const std::function<int()>& action) {
  try {
    return action();
  } catch (const std::exception& error) {
    fmt::print(stderr, "seawall-lab: {}\n", error.what());
    return dynamic_cast<const InputError*>(&error) != nullptr ? kBadInput : kInvalidRun;
  }
}

}  // namespace seawall::lab
