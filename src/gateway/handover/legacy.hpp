// What a gateway leaves to the program that replaces it. It holds TLS keys, so it never touches a disk, and
// only the one process that the exec makes can read it, once.
#pragma once

#include <deque>
#include <optional>

#include "base/files.hpp"
#include "base/unique_fd.hpp"
#include "gateway/handover/handover.pb.h"

namespace seawall::gateway {

/// Of what this release writes. Each release must also read that of the one before.
constexpr int kLegacyFormat = 1;

struct Legacy {
  struct Connection {
    handover::Connection state;
    UniqueFd application;  ///< Of passthrough.
  };

  handover::Header header;
  std::deque<Connection> connections;
  std::vector<UniqueFd> stores;
};

/// What a predecessor left, if there was one.
std::optional<Legacy> take_legacy();

/// Runs `program` with this process's arguments. Returns only by throwing.
[[noreturn]] void become_successor(const Path& program, Legacy legacy);

}  // namespace seawall::gateway
