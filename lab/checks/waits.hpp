// How long the mesh kept a connection waiting, once the time that the lab's own faults cost is taken off.
// This is what tells a hang, a late reset or an ignored SYN from a packet that could not arrive.
#pragma once

#include "lab/checks/run.hpp"

namespace seawall::lab::checks {

struct Delivery {
  Instant at;           ///< When all of a request had reached a working site, and the path was clear.
  Duration way_back{};  ///< From that site to the client.
};
/// Nothing if that was not so by `until`.
std::optional<Delivery> delivery_of(const Run& run, const ConnectionStory& story,
                                    const history::Attempt& attempt, Instant until);

/// From the packet that the mesh owed an answer or a reset for, until the connection ended.
Duration last_wait(const Run& run, const ConnectionStory& story);
bool hung(const Run& run, const ConnectionStory& story);
/// Why a timeout that is no hang had no reset.
enum class Excuse : std::uint8_t { unheard, no_cookie, too_late };
Excuse excuse_for_timeout(const Run& run, const ConnectionStory& story);
/// Whether the lab lost every copy of the first byte that was never acknowledged.
bool lacked_bytes(const Run& run, const ConnectionStory& story);
/// For a connection that never opened.
bool syns_were_ignored(const Run& run, const ConnectionStory& story);

}  // namespace seawall::lab::checks
