// Cuts a datagram that does not fit a 1,500-byte path into pieces, and joins them again.
//
// IP fragments would not do. A duplicate that arrives after its packet is whole holds the kernel's reassembly
// memory for 30 s, and once that is full every large packet is lost.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace seawall::lab::run {

/// The most that a piece carries. It leaves room for the piece's label, the trunk's, UDP and IP.
constexpr size_t kPieceBytes = 1440;

/// Each piece is `number`, which its sender uses only once, its index, the count of pieces, and its bytes.
std::vector<Bytes> cut_into_pieces(ByteView datagram, std::uint64_t number);

/// Takes one sender's pieces in any order, and forgets the oldest unfinished datagram when it has too many.
class Joiner {
 public:
  static constexpr size_t kMaxUnfinished = 4096;

  /// Returns the datagram that this piece completes.
  std::optional<Bytes> add(ByteView piece);

 private:
  std::map<std::uint64_t, std::map<std::uint8_t, Bytes>> unfinished_;  // by number, then by index
};

}  // namespace seawall::lab::run
