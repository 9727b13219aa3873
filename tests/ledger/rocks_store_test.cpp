// What RocksDB does with files that have rotted, and what RocksStore makes of it.
#include "ledger/storage/rocks_store.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger::storage {
namespace {

class RottenDisk : public testing::Test {
 protected:
  static constexpr std::uint64_t kCommits = 100;

  void fill(RocksStore& disk) {
    disk.open();
    for (std::uint64_t number = 0; number < kCommits; ++number) {
      disk.set_head(std::to_string(number));
      disk.append_blob(std::string(1000, 'e'));
      disk.commit();
    }
  }

  [[nodiscard]] Path largest_file(std::string_view extension) const {
    Path largest;
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (file.path().extension() == extension && (largest.empty() || file.file_size() > file_size(largest)))
        largest = file.path();
    }
    return largest;
  }

  static void flip_a_bit_in(const Path& file) {
    std::string content = read_file(file);
    content.at(content.size() / 2) ^= 1;
    write_file(file, content);
  }

  static void read_everything(RocksStore& disk) {
    for (std::uint64_t number = 0; number < kCommits; ++number) disk.read_blob(number + 1);
  }

  TempDirectory folder;
  Path directory = folder.path() / "ledger";
};

TEST_F(RottenDisk, DamageThatOnlyAReadFindsIsSetAsideToo) {
  {
    RocksStore disk(directory, true, 1h);
    fill(disk);
    disk.open();  // moves the commits into tables
  }
  flip_a_bit_in(largest_file(".sst"));
  RocksStore disk(directory, true, 1h);
  ASSERT_EQ(disk.open(), "99");
  ASSERT_THROW(read_everything(disk), DiskError);
  EXPECT_EQ(disk.open(), std::nullopt);
  EXPECT_TRUE(exists(folder.path() / "ledger.damaged"));
}

TEST_F(RottenDisk, WithoutCopiesItNeverGoesBackToAnEarlierCommit) {
  {
    RocksStore disk(directory, false, 1h);
    fill(disk);
  }
  flip_a_bit_in(largest_file(".log"));
  RocksStore disk(directory, false, 1h);
  EXPECT_THROW(disk.open(), DiskError);
  EXPECT_THROW(disk.open(), DiskError);
  remove(directory / "last-commit");
  EXPECT_LT(std::stoi(disk.open().value_or("")), 99);
}

TEST_F(RottenDisk, ACommitTornByAPowerCutIsNoDamage) {
  {
    RocksStore disk(directory, false, 1h);
    fill(disk);
  }
  const Path log = largest_file(".log");
  write_file(log, read_file(log) + std::string("torn\x40\0\1", 7) + std::string(100, '\0'));
  EXPECT_EQ(RocksStore(directory, false, 1h).open(), "99");
}

}  // namespace
}  // namespace seawall::ledger::storage
