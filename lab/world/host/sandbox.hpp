// The seal round a whole lab. The lab runs as the first process of a new PID namespace, with mounts and an
// empty network stack of its own, so the kernel ends every process, device and mount of it when it ends. The
// process that the user started stays outside, and only waits.
#pragma once

#include <functional>

#include "base/files.hpp"

namespace seawall::lab::world {

/// Where a sealed lab sees its own directory. That hides the host's /run, and with it the host's sockets.
inline Path inside(const Path& name = {}) {
  return Path("/run/lab") / name;
}

/// Runs `lab` sealed, in a child, and returns its exit code once nothing of it is left. SIGINT, SIGTERM or
/// SIGHUP ends it at once, for 128 plus the signal. So does this process's death. Call before any thread
/// starts.
int run_sealed(const Path& directory, const std::function<int()>& lab);

/// Call inside the lab. Where Linux shares the cores out by session, each node is one. The wire and the
/// clients stand for the whole rest of the world, and must not starve beside 70 of them. Beside a few they
/// weigh as much as three, or they would starve those on a machine that is short of cores.
void weigh_against_nodes(size_t nodes);

}  // namespace seawall::lab::world
