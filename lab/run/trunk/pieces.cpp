#include "lab/run/trunk/pieces.hpp"

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::run {

std::vector<Bytes> cut_into_pieces(ByteView datagram, std::uint64_t number) {
  std::vector<Bytes> pieces((datagram.size() + kPieceBytes - 1) / kPieceBytes);
  for (size_t index = 0; index < pieces.size(); ++index) {
    Bytes& piece = pieces[index];
    world::append_number<std::uint64_t>(piece, number);
    piece.push_back(static_cast<std::uint8_t>(index));
    piece.push_back(static_cast<std::uint8_t>(pieces.size()));
    const ByteView part = datagram.first(std::min(datagram.size(), kPieceBytes));
    piece.insert(piece.end(), part.begin(), part.end());
    datagram = datagram.subspan(part.size());
  }
  return pieces;
}

std::optional<Bytes> Joiner::add(ByteView piece) {
  world::FieldReader fields(piece);
  const auto number = fields.number<std::uint64_t>();
  const auto index = fields.number<std::uint8_t>();
  const auto count = fields.number<std::uint8_t>();
  const ByteView part = fields.rest();
  if (unfinished_.size() == kMaxUnfinished) unfinished_.erase(unfinished_.begin());
  auto& parts = unfinished_[number];
  parts.try_emplace(index, part.begin(), part.end());
  if (parts.size() < count) return std::nullopt;

  Bytes datagram;
  for (const auto& [at, bytes] : parts) datagram.insert(datagram.end(), bytes.begin(), bytes.end());
  unfinished_.erase(number);
  return datagram;
}

}  // namespace seawall::lab::run
