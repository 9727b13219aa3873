#include "lab/run/trunk/pieces.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace seawall::lab::run {
namespace {

Bytes datagram_of(size_t size, std::uint8_t first) {
  Bytes datagram(size);
  std::iota(datagram.begin(), datagram.end(), first);
  return datagram;
}

TEST(Pieces, JoinInAnyOrderAndAmongOthers) {
  const Bytes large = datagram_of(2 * kPieceBytes + 1, 0);
  const Bytes small = datagram_of(2 * kPieceBytes, 7);
  const auto of_large = cut_into_pieces(large, 1);
  const auto of_small = cut_into_pieces(small, 2);
  ASSERT_EQ(of_large.size(), 3U);
  ASSERT_EQ(of_small.size(), 2U);
  Joiner joiner;
  for (const Bytes& piece : {of_large[2], of_small[0], of_large[2], of_large[0]}) {
    EXPECT_FALSE(joiner.add(piece));
  }
  EXPECT_EQ(joiner.add(of_large[1]), large);
  EXPECT_EQ(joiner.add(of_small[1]), small);
}

TEST(Pieces, LateDuplicatesNeverCrowdOutNewDatagrams) {
  Joiner joiner;
  for (std::uint64_t number = 0; number < 3 * Joiner::kMaxUnfinished; ++number) {
    const Bytes datagram = datagram_of(1515, static_cast<std::uint8_t>(number));
    const auto pieces = cut_into_pieces(datagram, number);
    ASSERT_FALSE(joiner.add(pieces[0]));
    ASSERT_EQ(joiner.add(pieces[1]), datagram);
    ASSERT_FALSE(joiner.add(pieces[0]));
  }
}

}  // namespace
}  // namespace seawall::lab::run
