#include "ledger/keys/key_editions.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

TEST(KeyEditions, TakeKeysOnlyOnceThereIsEnoughEvidence) {
  using enum KeyEditions::Evidence;
  config::MeshConfig mesh;
  mesh.services.emplace_back().name = "payments";
  KeyEditions editions(1);
  editions.configure(mesh, "a");
  const auto admits_after = [&](KeyEditions::Evidence evidence) {
    editions.weigh(evidence);
    return editions.admit({.service = "payments"}) != nullptr;
  };
  EXPECT_FALSE(admits_after(awaited));
  EXPECT_FALSE(admits_after(lacking));
  EXPECT_FALSE(admits_after(against));
  editions.note_found_key();
  EXPECT_FALSE(admits_after(awaited));
  EXPECT_TRUE(admits_after(enough));
  EXPECT_TRUE(admits_after(awaited));
}

}  // namespace
}  // namespace seawall::ledger
