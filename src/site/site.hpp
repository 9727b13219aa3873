// The daemon of a scrubbing site.
//
//   neighbours ──▶ filter::Dataplane ──▶ flows::SiteEnd ══ tunnels ══▶ gateways
//              ◀── Uplinks ◀─────────────┘
//   rollout::SiteEnd ── rules ──▶ Dataplane;  its lease ──▶ LeaseGate ──▶ Dataplane and announce::Announcer
#pragma once

#include "node/node.hpp"

namespace seawall::site {

/// Runs until a shutdown. In a handover the process becomes its successor instead of returning.
void run(const node::Directories& directories);

/// Carries the traffic of the site that started this, during its handover. `channel` leads to that site.
void run_standby(const node::Directories& directories, int channel);

}  // namespace seawall::site
