// The keeper is a site's dead man's switch. It is the only process that talks to BIRD, and it keeps the
// announcements up only until the deadline that the daemon last gave it.
//
//   daemon ── orders: two configs and a deadline ──▶ keeper ── control socket ──▶ BIRD ── BGP ──▶ neighbours
//          ◀── reports: sessions, and "withdrawn" ──
//
// If the daemon freezes, the deadline passes. If it dies, its socket closes and the keeper stops BIRD. If the
// keeper dies, the kernel stops BIRD. If the keeper freezes, the kernel kills it.
#pragma once

#include "base/files.hpp"

namespace seawall::announce {

/// Runs in `runtime` until the daemon closes `channel`, a SOCK_SEQPACKET socket.
void run_keeper(int channel, const Path& runtime);

}  // namespace seawall::announce
