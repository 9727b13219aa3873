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

// It would take minutes if each review compared the hosts of every edition with those of every entry.
TEST(KeyEditions, FollowAHundredEditsAndStillJudgeTheOldest) {
  config::MeshConfig mesh;
  mesh.services.resize(2);
  mesh.services[0].name = "payments";
  mesh.services[1].name = "default";
  for (int host = 0; host < 500; ++host) mesh.services[0].hosts.push_back(std::to_string(host));
  const KeyedRequest oldest{.service = "payments",
                            .edition = config::key_edition(mesh, mesh.services[0], "a")};
  KeyEditions editions(1);
  editions.weigh(KeyEditions::Evidence::enough);
  KeyRecord record;
  constexpr int kEdits = 100;
  for (int edit = 0; edit < kEdits; ++edit) {
    editions.configure(mesh, "a");
    for (KeyUse& use : editions.present_uses()) *record.add_entries()->mutable_use() = std::move(use);
    editions.follow(record);
    mesh.services[0].hosts.push_back("added-" + std::to_string(edit));
  }
  EXPECT_EQ(editions.find_present("payments")->relations().others.size(), kEdits - 1)
      << "the former defaults";
  ASSERT_NE(editions.admit(oldest), nullptr);
  EXPECT_TRUE(editions.admit(oldest)->relations().others.empty());

  KeyUse& rival = *record.add_entries()->mutable_use() = record.entries(0).use();
  rival.set_service("rival");
  rival.add_hosts("0");
  rival.set_scopes(0, config::to_string(config::KeyScope{"rival"}));
  editions.follow(record);
  EXPECT_EQ(editions.admit(oldest), nullptr);
  record.mutable_entries(0)->set_unused_s(1);
  editions.follow(record);
  EXPECT_EQ(editions.admit(oldest), nullptr) << "a conflict outlasts the review that found it";
  record.mutable_entries()->RemoveLast();
  editions.follow(record);
  EXPECT_NE(editions.admit(oldest), nullptr);
}

}  // namespace
}  // namespace seawall::ledger
