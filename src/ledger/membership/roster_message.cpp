#include "ledger/membership/roster_message.hpp"

#include <zstd.h>

#include "mesh/capabilities.hpp"

namespace seawall::ledger {
namespace {

/// Each lane packs a version once, while its claims wait.
constexpr int kLevel = 6;

std::optional<Roster> unpack(std::string_view frame) {
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > mesh::kMaxMessageBytes) return std::nullopt;
  std::string plain(size, '\0');
  if (ZSTD_decompress(plain.data(), size, frame.data(), frame.size()) != size) return std::nullopt;
  return parse<Roster>(plain);
}

}  // namespace

RosterMessage::RosterMessage(const Roster& roster) : plain_(wrap(Kind::roster, roster)) {
  const std::string_view body = unwrap(plain_)->body;
  std::string frame(body.size(), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), body.data(), body.size(), kLevel);
  if (ZSTD_isError(size) != 0) return;  // it would not be smaller
  packed_ = header_for(Kind::packed_roster);
  put(packed_, roster.version());
  packed_.append(frame, 0, size);
}

std::string_view RosterMessage::for_peer(const mesh::Peer& peer) const {
  return (peer.capabilities & mesh::kUnpacksRosters) != 0 && !packed_.empty() ? packed_ : plain_;
}

HeardRoster read_roster(const Envelope& envelope, std::uint64_t known) {
  std::string_view body = envelope.body;
  const bool is_packed = envelope.kind == Kind::packed_roster;
  if (const auto version = is_packed ? take<std::uint64_t>(body) : std::nullopt; version && *version <= known)
    return {*version};
  std::optional<Roster> roster = is_packed ? unpack(body) : parse<Roster>(body);
  const std::uint64_t version = roster ? roster->version() : 0;
  return {version, version > known ? std::move(roster) : std::nullopt};
}

}  // namespace seawall::ledger
