// The store against a plain reference, while its disk loses power, fails, fills and rots.
#include <gtest/gtest.h>

#include "ledger/storage/journal.hpp"
#include "tests/ledger/storage/exercise.hpp"

namespace seawall::ledger::storage {
namespace {

using Blobs = Reference::Blobs;
using Image = SimulatedDisk::Image;

class Seeded : public testing::TestWithParam<int> {
 protected:
  Seeded() {
    run.job_speed = std::array{0.05, 0.5, 1.0}.at(GetParam() % 3);
    run.reopen();
  }

  void steps(int count) {
    for (int step = 0; step < count; ++step) run.step();
  }

  Exercise run{static_cast<std::uint64_t>(GetParam())};
  Random random{static_cast<std::uint64_t>(GetParam()), "faults"};
};
INSTANTIATE_TEST_SUITE_P(LogStore, Seeded, testing::Range(0, 6));

TEST_P(Seeded, HoldsWhatTheReferenceDoes) {
  run.kept_records = 1500;
  for (int round = 0; round < 20; ++round) {
    steps(40);
    run.current.check_all(run.store);
    if (random.chance(0.2)) run.reopen();
  }
  EXPECT_LT(run.disk->list().size(), 400) << "files are left behind";
}

// Some of the recoveries are cut too, at each of their own changes.
TEST_P(Seeded, SurvivesAPowerCutBeforeEveryWriteAndSync) {
  int cuts = 0;
  std::function<void(const SimulatedDisk&, bool)> cut = [&](const SimulatedDisk& from, bool cut_again) {
    const auto disk = std::make_shared<SimulatedDisk>(from.after_power_cut(random));
    if (cut_again) disk->before_change = [&] { cut(*disk, false); };
    LogStore store(disk, run.options());
    run.open(store).check_all(store);
    ++cuts;
  };
  run.disk->before_change = [&] { cut(*run.disk, random.chance(0.03)); };
  for (int round = 0; round < 5; ++round) {
    steps(25);
    run.reopen();
  }
  EXPECT_GT(cuts, 1000);
}

TEST_P(Seeded, GoesOnAfterFailedWritesAndSyncs) {
  int failures = 0;
  run.disk->before_change = [&] {
    if (random.chance(0.02)) throw DiskError("input/output error");
  };
  for (bool has_failed = false; run.committed.commits < 400;) {
    try {
      if (has_failed) run.reopen(), run.current.check_all(run.store);
      has_failed = false;
      run.step();
    } catch (const DiskError& error) {
      ASSERT_STREQ(error.what(), "input/output error");
      has_failed = true;
      ++failures;
      LogStore other(std::make_shared<SimulatedDisk>(run.disk->after_power_cut(random)), run.options());
      run.open(other).check_all(other);
    }
  }
  EXPECT_GT(failures, 20);
}

void damage(Image& image, const std::string& name, Random& random) {
  std::string& bytes = image[name];
  const size_t at = random.below(bytes.size());
  const auto way = bytes.empty() ? 0 : random.below(8);
  if (way == 0) {
    image.erase(name);
  } else if (way == 1) {
    bytes.resize(at);
  } else if (way == 2) {
    std::fill_n(bytes.begin() + at, std::min<size_t>(512, bytes.size() - at), '\0');
  } else if (way == 3) {
    bytes = std::next(image.begin(), random.below(image.size()))->second;
  } else {
    bytes[at] ^= 1 << random.below(8);
  }
}

/// As when their answers have expired. The newest may not be archived.
void drop_old_journals(Image& image) {
  std::vector<std::string> journals;
  for (const auto& [name, bytes] : image) {
    if (name.starts_with("journal")) journals.push_back(name);
  }
  for (size_t index = 0; index + 6 < journals.size(); ++index) image.erase(journals[index]);
}

TEST_P(Seeded, DamagedRecordsAreWrittenAgainFromTheirJournal) {
  run.kept_records = SIZE_MAX;
  steps(120);
  const Image whole = run.disk->image();
  for (int trial = 0; trial < 20; ++trial) {
    Image image = whole;
    for (const auto& [name, bytes] : whole) {
      if (name.starts_with("records") && random.chance(0.3)) damage(image, name, random);
    }
    LogStore store(std::make_shared<SimulatedDisk>(image), run.options());
    run.open(store).check_all(store);
  }
}

TEST_P(Seeded, DamageNeverGivesAWrongAnswer) {
  steps(120);
  for (const bool has_journals : {true, false}) {
    Image whole = run.disk->image();
    if (!has_journals) drop_old_journals(whole);
    int detected = 0;
    for (const auto& [name, bytes] : whole) {
      for (int trial = 0; trial < 10; ++trial) {
        SCOPED_TRACE(name);
        Image image = whole;
        damage(image, name, random);
        LogStore store(std::make_shared<SimulatedDisk>(image), run.options());
        const bool has_blobs = !has_journals || name.starts_with("journal") || name.starts_with("large");
        const auto check = [&] {
          run.open(store).check_all(store, has_blobs ? Blobs::may_be_gone : Blobs::all_kept);
        };
        try {
          check();
        } catch (const DiskError&) {
          ++detected;
          if (name.starts_with("index")) check();  // it is made again
        }
      }
    }
    if (!has_journals) EXPECT_GT(detected, 100);
  }
}

TEST_P(Seeded, AFullDiskCostsAnswersAndNeverKeys) {
  run.disk->capacity = 1 << 20;
  run.kept_records = SIZE_MAX;
  run.job_speed = 1;
  run.large_share = 0;
  while (run.store.has_room()) run.step();
  run.current.check_all(run.store, Blobs::may_be_gone);
  EXPECT_GT(run.current.log.size() * sizeof(Record), run.disk->capacity / 3);

  run.disk->used_by_others = run.disk->capacity;
  EXPECT_THROW(run.step(), DiskError);
  run.disk->used_by_others = 0;
  run.reopen();
  run.current.check_all(run.store, Blobs::may_be_gone);
  run.kept_records = 100;
  for (int step = 0; step < 3; ++step) {
    run.store.expire(run.store.end(), 0);
    run.store.commit();
  }
  EXPECT_TRUE(run.store.has_room());
}

TEST(LogStore, ShortOfSpaceTheOldestAndLargestAnswersGoFirst) {
  const auto disk = std::make_shared<SimulatedDisk>();
  disk->capacity = 4 << 20;
  LogStore store(disk, {.jobs = {[] { return true; }}});
  store.open();
  std::vector<BlobId> small;
  std::vector<BlobId> large;
  for (int round = 0; round < 1000; ++round) {
    small.push_back(store.append_blob(std::string(8000, 's')));
    large.push_back(store.append_blob(std::string(20'000, 'l')));
    store.commit();
    ASSERT_TRUE(store.has_room());
  }
  const auto is_gone = [&](BlobId id) { return !store.read_blob(id); };
  ASSERT_TRUE(std::ranges::is_partitioned(small, is_gone) && std::ranges::is_partitioned(large, is_gone));
  const auto kept = [&](const auto& ids) { return ids.end() - std::ranges::partition_point(ids, is_gone); };
  EXPECT_GT(kept(large), 20);
  EXPECT_GT(kept(small), 6 * kept(large));
}

// Its journal is written in whole blocks, from a buffer of 2 MiB, and read through the page cache.
TEST(LogStore, RealFilesTakeCommitsOfAnySize) {
  const TempDirectory folder;
  LogStore store(folder.path());
  store.open();
  Random random(1);
  Reference reference;
  for (const size_t total : {0, 1, 4000, 30, 5'000'000, 4096, 70'000, 1}) {
    for (const size_t most : {1000, 2 << 20}) {
      for (size_t size = 0; size <= total; size += most) {
        std::string bytes(std::min(most, total), '\0');
        std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
        reference.blobs[store.append_blob(bytes)] = std::make_shared<const std::string>(bytes);
      }
    }
    store.commit();
    reference.check_all(store);
  }
  store.open();
  reference.check_all(store);
}

class Damaged : public testing::Test {
 protected:
  Damaged() {
    run.kept_records = SIZE_MAX;
    run.reopen();
    for (int step = 0; step < 30; ++step) run.step();
    run.reopen();
    for (int step = 0; step < 3; ++step) run.store.commit();
    image = run.disk->image();
  }

  std::string& newest(std::string_view kind) {
    return std::ranges::find_if(image.rbegin(), image.rend(),
                                [&](const auto& file) { return file.first.starts_with(kind); })
        ->second;
  }

  Exercise run{1};
  Image image;
};

TEST_F(Damaged, ARecordWithNoOtherCopyCostsOnlyItsOwnKey) {
  drop_old_journals(image);
  const Key key = run.current.log.front().key;
  for (auto& [name, bytes] : image) {
    for (size_t at = 0;
         name.starts_with("records") && (at = bytes.find(as_text(key), at)) != std::string::npos;)
      bytes[at] ^= 1;
  }
  std::erase_if(image, [](const auto& file) { return file.first == file_name(kJournalKind, 1); });
  const auto disk = std::make_shared<SimulatedDisk>(image);
  LogStore store(disk, run.options());
  for (int opening = 0; opening < 2; ++opening) {
    run.open(store);
    EXPECT_EQ(store.read(0, 1).front().blob, kUnreadable);
    for (const auto& [other, group] : run.current.groups) {
      if (other != key) run.current.check_key(store, other);
    }
  }
  EXPECT_EQ(disk->times_set_aside, 0);
}

TEST_F(Damaged, TheLossOfACommitIsReportedUntilTheNextOne) {
  newest("journal")[20] ^= 1;
  newest("journal").resize(100);
  const auto disk = std::make_shared<SimulatedDisk>(image);
  LogStore store(disk, run.options());
  for (int opening = 0; opening < 2; ++opening) {
    store.open();
    EXPECT_TRUE(store.has_lost_keys());
    run.current.check_all(store);
  }
  store.commit();
  store.open();
  EXPECT_FALSE(store.has_lost_keys());
}

/// Three commits of a record and an answer each, in one journal.
class ThreeCommits : public testing::Test {
 protected:
  ThreeCommits() {
    const auto disk = std::make_shared<SimulatedDisk>();
    LogStore first(disk, options);
    first.open();
    for (const char name : {'a', 'b', 'c'}) {
      Record record{key_of(name), first.append_blob(std::string(200, name))};
      first.append({&record, 1});
      first.commit();
    }
    image = disk->image();
  }

  static Key key_of(char name) {
    Key key;
    key.fill(std::toupper(name));
    return key;
  }

  Store& open_with_a_bad_bit_in(std::string_view bytes) {
    std::string& journal = image.at(file_name(kJournalKind, 1));
    journal.at(journal.find(bytes)) ^= 1;
    store.emplace(std::make_shared<SimulatedDisk>(image), options).open();
    return *store;
  }

  LogStore::Options options{.jobs = {[] { return true; }}};
  Image image;
  std::optional<LogStore> store;
};

TEST_F(ThreeCommits, ADamagedAnswerCostsNoKey) {
  for (const char name : {'a', 'c'}) {
    Store& damaged = open_with_a_bad_bit_in(std::string(200, name));
    EXPECT_FALSE(damaged.has_lost_keys());
    EXPECT_FALSE(damaged.read_blob(damaged.find(key_of(name)).front().blob));
    EXPECT_EQ(damaged.read_blob(damaged.find(key_of('b')).front().blob), std::string(200, 'b'));
  }
}

TEST(LogStore, ABadSectorCostsOnlyWhatItHeldAndNeverPassesForATornWrite) {
  const LogStore::Options options{.jobs = {[] { return true; }}};
  const std::string answer(2000, 'x');
  const auto key_of = [](int number) { return Key{static_cast<std::uint8_t>(number)}; };
  const auto first_disk = std::make_shared<SimulatedDisk>();
  {
    LogStore first(first_disk, options);
    for (int number = 1; number <= 6; ++number) {
      if (number % 3 == 1) first.open();  // which archives and indexes the earlier ones
      Record record{key_of(number), first.append_blob(answer)};
      first.append({&record, 1});
      first.commit();
    }
  }
  Image image = first_disk->image();
  image.at("last-commit").assign(16, '\0');  // as a power cut may leave it
  int harmless = 0;
  for (const auto& [name, bytes] : image) {
    for (size_t offset = 0; offset < bytes.size(); offset += 512) {
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      const auto disk = std::make_shared<SimulatedDisk>(image);
      disk->spoil(name, offset);
      LogStore store(disk, options);
      store.open();
      try {
        store.find(key_of(1));
      } catch (const DiskError&) {  // an index is made again at the next opening
        store.open();
      }
      int keys = 0;
      int answers = 0;
      for (int number = 1; number <= 6; ++number) {
        const Group group = store.find(key_of(number));
        if (group.empty() || group.front().blob >= kFiller) continue;
        ++keys;
        answers += store.read_blob(group.front().blob) == answer ? 1 : 0;
      }
      EXPECT_TRUE(keys == 6 || store.has_lost_keys());
      EXPECT_GE(answers, 4);
      harmless += store.has_lost_keys() ? 0 : 1;
    }
  }
  EXPECT_GT(harmless, 20);
}

TEST_F(ThreeCommits, ADiskThatCannotBeReadAtAllIsLeftAlone) {
  const auto disk = std::make_shared<SimulatedDisk>(image);
  for (const auto& [name, bytes] : image) disk->spoil(name, 0);
  EXPECT_THROW(LogStore(disk, options).open(), DiskError);
  EXPECT_EQ(disk->image(), image);
}

TEST_F(ThreeCommits, ADamagedKeyCostsNoOtherCommitAndIsReported) {
  image.erase("last-commit");  // so that only the later commit shows the loss
  Store& damaged = open_with_a_bad_bit_in(as_text(key_of('b')));
  EXPECT_TRUE(damaged.has_lost_keys());
  EXPECT_EQ(damaged.find(key_of('a')).size(), 1);
  EXPECT_EQ(damaged.find(key_of('c')).size(), 1);
}

}  // namespace
}  // namespace seawall::ledger::storage
