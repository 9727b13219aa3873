// A roster as it travels. Every lane sends each version to every lane that it talks to, so nearly all copies
// are no news. They are compressed, and their version is read without unpacking them:
//
//   packed_roster   the version, then the roster as a zstd frame
#pragma once

#include "ledger/ledger.pb.h"
#include "ledger/wire.hpp"
#include "mesh/mesh.hpp"

namespace seawall::ledger {

class RosterMessage {
 public:
  explicit RosterMessage(const Roster& roster);

  /// Wrapped, in a form that the peer can read.
  [[nodiscard]] std::string_view for_peer(const mesh::Peer& peer) const;

 private:
  std::string plain_;
  std::string packed_;
};

constexpr bool is_roster(Kind kind) {
  return kind == Kind::roster || kind == Kind::packed_roster;
}

struct HeardRoster {
  std::uint64_t version = 0;  ///< 0 if the message is malformed.
  std::optional<Roster> news;
};

/// Takes either form. It is news if it is later than the version `known`.
HeardRoster read_roster(const Envelope& envelope, std::uint64_t known);

}  // namespace seawall::ledger
