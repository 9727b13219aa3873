#include "mesh/cipher.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "mesh/replay_window.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {
namespace {

constexpr std::uint64_t kEpoch = 1ULL << Cipher::kCounterBitsPerKey;

TEST(Cipher, FollowsKeysAcrossEpochsWithPacketsOutOfOrder) {
  Cipher sender(Secret{1});
  Cipher receiver(Secret{1});
  const auto survives = [&](std::uint64_t counter) {
    Bytes body(5 + wire::kTagBytes, 'x');
    sender.seal(counter, as_bytes("header"), body);
    Bytes out(5);
    const auto plain = receiver.open(counter, as_bytes("header"), body, out);
    return plain && as_text(*plain) == "xxxxx";
  };
  for (std::uint64_t epoch = 1; epoch < 6; ++epoch) {
    EXPECT_TRUE(survives(epoch * kEpoch));
    EXPECT_TRUE(survives(epoch * kEpoch - 1));
  }
  EXPECT_FALSE(survives(3 * kEpoch));
  EXPECT_FALSE(survives(7 * kEpoch));
}

TEST(ReplayWindow, AgreesWithRememberingEverything) {
  Random random(1);
  ReplayWindow window;
  std::set<std::uint64_t> seen;
  for (std::uint64_t base = 0; seen.size() < 20'000;
       base += random.chance(0.001) ? random.below(200'000) : 1) {
    const std::uint64_t counter = base - std::min(base, random.below(random.chance(0.1) ? 100'000 : 8));
    const bool is_too_old = !seen.empty() && counter + ReplayWindow::kSize <= *seen.rbegin();
    ASSERT_EQ(window.is_fresh(counter), !is_too_old && !seen.contains(counter)) << counter;
    if (!window.is_fresh(counter)) continue;
    window.record(counter);
    seen.insert(counter);
  }
}

}  // namespace
}  // namespace seawall::mesh
