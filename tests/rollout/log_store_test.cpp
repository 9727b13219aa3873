#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rollout/recovery.hpp"
#include "tests/rollout/paper_store.hpp"

namespace seawall::rollout {
namespace {

using testing::ElementsAre;

stored::Receipt make_receipt(std::uint64_t version, const std::string& user, size_t undo_bytes) {
  stored::Receipt receipt;
  receipt.set_version(version);
  receipt.set_user(user);
  receipt.set_id(std::to_string(version));
  receipt.set_undo_bytes(undo_bytes);
  return receipt;
}

TEST(History, AFeedPushesOutOnlyItsOwnWrites) {
  History history;
  history.add(make_receipt(1, "person", 10));
  for (size_t i = 0; i < kReceiptsPerUser; ++i)
    ASSERT_TRUE(history.add(make_receipt(2 + i, "feed", 10)).receipts.empty());
  const History::Evicted evicted = history.add(make_receipt(2 + kReceiptsPerUser, "feed", 10));
  EXPECT_THAT(evicted.receipts, ElementsAre(Version{2}));
  EXPECT_THAT(evicted.undos, ElementsAre(Version{2}));
  EXPECT_EQ(history.find("feed", "2"), nullptr);
  EXPECT_EQ(history.find("feed", "1"), nullptr);
  EXPECT_NE(history.find("person", "1"), nullptr);
}

TEST(History, UndoDataThatIsEvictedAtOnceIsNotPutAndErasedInOneWrite) {
  test::VirtualTime time;
  Quorum quorum{time};
  PaperStore store(quorum);
  LogWriter writer(store, quorum.term, {}, [] {});
  History history;
  for (const std::uint64_t version : {1, 2}) {
    const stored::Receipt receipt = make_receipt(version, "feed", kUndoBytesPerUser);
    writer.add_version(receipt, {.applied = {.undo = {{"page"}}}}, history.add(receipt), std::nullopt);
  }
  time.run_for(1s);
  EXPECT_EQ(writer.stored().head(), 2);
  EXPECT_EQ(std::ranges::count(quorum.entries, "page", [](const auto& entry) { return entry.second; }), 1);
}

TEST(LogStore, AVersionWhoseLastWriteOvertookAFailedOneDoesNotCount) {
  test::VirtualTime time;
  Quorum quorum{time};
  PaperStore store(quorum);
  LogWriter writer(store, quorum.term, {}, [] {});
  const std::string large_page(size_t{1} << 20, 'x');
  writer.add_version(make_receipt(1, "feed", 0), {.applied = {.stored = {{large_page, "\x01"}}}}, {},
                     std::nullopt);
  const auto state_key = [](int sequence) { return fmt::format("rules/state/{:020}", sequence); };
  time.run_for(1s);
  ASSERT_EQ(writer.stored().head(), 1);
  ASSERT_EQ(writer.stored().sequence(), 3);

  const auto stored_head = [&] {
    std::vector<store::Entry> entries;
    entries.reserve(quorum.entries.size());
    for (const auto& [key, value] : quorum.entries) entries.push_back({key, value});
    return parse_log(entries).state.head();
  };
  EXPECT_EQ(stored_head(), 1);
  quorum.entries.erase(state_key(2));
  EXPECT_EQ(stored_head(), 0);
}

}  // namespace
}  // namespace seawall::rollout
