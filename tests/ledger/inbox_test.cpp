#include "ledger/voter/inbox.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::ledger {
namespace {

TEST(Inbox, GivesEveryLetterOnceInOrderAndInBoundedBundles) {
  Random random(1);
  Inbox inbox;
  Inbox::Bundle bundle;
  std::deque<Letter> expected;
  for (std::uint32_t round = 0; round < 300 || !inbox.empty(); ++round) {
    for (auto count = round < 300 ? random.below(12) : 0; count > 0; --count) {
      const size_t size = random.chance(0.01) ? Inbox::kBundleBytes + 1 : random.below(1 << random.below(22));
      const Letter& letter =
          expected.emplace_back(Letter{NodeId{round}, std::string(size, static_cast<char>(random()))});
      inbox.add({letter.peer, letter.bytes});
    }
    inbox.exchange(bundle);
    ASSERT_TRUE(bundle.bytes.size() <= Inbox::kBundleBytes || bundle.letters.size() == 1);
    for (const LetterView& letter : bundle.letters) {
      ASSERT_TRUE(letter.peer == expected.front().peer && letter.bytes == expected.front().bytes);
      expected.pop_front();
    }
  }
  EXPECT_TRUE(expected.empty());
}

}  // namespace
}  // namespace seawall::ledger
