// A ledger message is a format byte, a kind byte and a protocol buffer. The kind lets the loop hand a voter's
// messages to its thread without parsing them.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"

namespace seawall::ledger {

constexpr std::uint8_t kWireFormat = 1;

enum class Kind : std::uint8_t { to_voter, reply, roster, health, inquiry };

struct Envelope {
  Kind kind;
  ByteView body;
};

inline std::string header_for(Kind kind) {
  return {static_cast<char>(kWireFormat), static_cast<char>(kind)};
}

std::string wrap(Kind kind, const auto& message) {
  std::string bytes = header_for(kind);
  message.AppendToString(&bytes);
  return bytes;
}

inline std::optional<Envelope> unwrap(ByteView bytes) {
  if (bytes.size() < 2 || bytes[0] != kWireFormat) return std::nullopt;
  return Envelope{static_cast<Kind>(bytes[1]), bytes.subspan(2)};
}

}  // namespace seawall::ledger
