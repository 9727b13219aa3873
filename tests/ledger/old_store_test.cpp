// Stores 1 and 2, written here byte for byte as their release wrote them.
#include "ledger/old_store.hpp"

#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include "ledger/membership/roster.hpp"
#include "ledger/old_store.pb.h"
#include "ledger/storage/log_store.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"
#include "tests/ledger/storage/simulated_disk.hpp"

namespace seawall::ledger {
namespace {

class OldStore : public testing::Test {
 protected:
  static constexpr std::uint64_t kKeys = 300;

  /// Each entry has one key's claim and answer. Entry 0 has expired, and entry 1 is 3,000 s old.
  void write(std::uint32_t format, std::uint64_t missing_entry = 0) {
    rocksdb::DBOptions options;
    options.create_if_missing = options.create_missing_column_families = true;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(
        rocksdb::DB::Open(options, directory, {{"default", {}}, {"log", {}}}, &families, &opened).ok());
    const std::unique_ptr<rocksdb::DB> db(opened);
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      old::Entry entry;
      for (const std::uint32_t state : {0, 5}) {
        old::Update& update = *entry.add_updates();
        update.set_key(std::string(as_text(key_number(number))));
        update.mutable_attempt()->set_state(state);
        update.mutable_attempt()->set_binding(std::string(32, 'b'));
        if (state == 5) update.set_answer(answer(number));
      }
      const auto key = std::bit_cast<std::array<std::uint8_t, 8>>(htobe64(number));
      if (number != missing_entry) db->Put({}, families[1], as_text(key), entry.SerializeAsString());
    }
    old::Head head;
    head.set_format(format);
    head.set_first_entry(1);
    head.set_next_entry(kKeys);
    head.set_running_ms(4'000'000);
    head.add_ages()->set_running_ms(1'000'000);
    head.mutable_ages(0)->set_entry(2);
    db->Put({}, "head", head.SerializeAsString());
    for (auto* family : families) db->DestroyColumnFamilyHandle(family);
  }

  static std::string answer(std::uint64_t number) { return fmt::format("{:100000}", number); }

  void import(bool has_copies = false) {
    import_old_store(directory, has_copies, book.emplace(store, 1, 1h, now));
  }

  size_t keys_with_answers() { return keys_with_answers(*book); }
  static size_t keys_with_answers(Book& book) {
    size_t count = 0;
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      const Attempts attempts = book.attempts(key_number(number));
      count += attempts.size() == 1 && attempts[0].binding().size() == 32 &&
               book.blob(attempts[0]) == answer(number);
    }
    return count;
  }

  TempDirectory folder;
  Path directory = folder.path() / "ledger";
  FakeStore store;
  Instant now{1h};
  std::optional<Book> book;
};

TEST_F(OldStore, ComesInWholeWithItsAges) {
  for (const std::uint32_t format : {1, 2}) {
    store.restore({});
    write(format);
    import();
    EXPECT_TRUE(std::filesystem::is_empty(directory));
    import();
    EXPECT_EQ(keys_with_answers(), kKeys - 1);
    book->set_time(now + 700s);
    EXPECT_EQ(keys_with_answers(), kKeys - 2);
  }
}

TEST_F(OldStore, AnImportThatIsCutShortIsTakenUpAgain) {
  write(2);
  store.failure = FakeStore::Failure::after_writing;
  EXPECT_THROW(import(true), DiskError);
  store.failure = FakeStore::Failure::none;
  import(true);
  EXPECT_EQ(keys_with_answers(), kKeys - 1);
}

TEST_F(OldStore, AnImportSurvivesAPowerCutBeforeEveryWriteAndSync) {
  using storage::SimulatedDisk;
  const auto import_from = [&](const Path& from, const std::shared_ptr<SimulatedDisk>& disk) {
    storage::LogStore log(disk, {.jobs = {[] { return true; }}});
    Book into(log, 1, 1h, now);
    import_old_store(from, false, into);
    EXPECT_EQ(keys_with_answers(into), kKeys - 1);
    EXPECT_TRUE(std::filesystem::is_empty(from));
  };
  write(2);
  Random random(1);
  const Path copy = folder.path() / "copy";
  std::filesystem::copy(directory, copy);
  const auto disk = std::make_shared<SimulatedDisk>();
  int cuts = 0;
  disk->before_change = [&] {
    const Path again = folder.path() / std::to_string(++cuts);
    std::filesystem::copy(
        directory, again,
        std::filesystem::copy_options::create_hard_links | std::filesystem::copy_options::recursive);
    import_from(again, std::make_shared<SimulatedDisk>(disk->after_power_cut(random)));
  };
  import_from(directory, disk);
  EXPECT_GT(cuts, 20);

  // And one while the old files are being deleted.
  remove(copy / "CURRENT");
  import_from(copy, std::make_shared<SimulatedDisk>(disk->after_power_cut(random)));
}

TEST_F(OldStore, DamageStopsALoneVoterAndIsSetAsideByOneWithCopies) {
  write(2, 100);
  EXPECT_THROW(import(false), DiskError);
  import(true);
  EXPECT_EQ(keys_with_answers(), 99);
  EXPECT_TRUE(exists(folder.path() / "ledger.damaged" / "CURRENT"));
}

TEST(OldRoster, IsRead) {
  using namespace std::string_view_literals;
  const auto roster =
      decode_stored("\x01\x02\x08\x03\x12\x0f\x0a\x01o\x12\x08\x0d\x07\0\0\0\x12\x01g\x18\x01"sv);
  EXPECT_EQ(roster.value().version(), 3);
  EXPECT_TRUE(roster->origins(0).retired());
  EXPECT_EQ(name_in(*roster, {7}), "g");
}

}  // namespace
}  // namespace seawall::ledger
