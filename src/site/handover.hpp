// A planned restart or upgrade. The process replaces itself with the program that is now installed, keeping
// its process id, and passes on the keeper of its BGP sessions, so no neighbour sees anything happen.
#pragma once

#include "announce/announcer.hpp"

namespace seawall::site {

/// How long announcements stand for a successor that has yet to catch up.
constexpr Duration kHandoverGrace = 20s;

/// What a predecessor left, or nothing.
announce::Announcer::Legacy take_legacy();

/// Runs `program` with this process's arguments. Returns only by throwing.
[[noreturn]] void become_successor(const Path& program, const announce::Announcer::Legacy& legacy);

}  // namespace seawall::site
