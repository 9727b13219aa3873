#include "admission/cap/unread_file.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace seawall::admission {
namespace {

TEST(UnreadFile, AnOrderlyEndLeavesTheExactNumberForARunAfterAReboot) {
  Loop loop;
  const TempDirectory folder;
  const Path disk = folder.path() / "disk";
  {
    UnreadFile file(loop, folder.path() / "memory", disk);
    EXPECT_EQ(file.get(), 0);
    file.set(40);
    while (!std::filesystem::exists(disk)) loop.run_one();
    EXPECT_EQ(read_file(disk), "40\n");
    file.set(3);
  }
  EXPECT_EQ(UnreadFile(loop, folder.path() / "new memory", disk).get(), 3);
}

TEST(UnreadFile, KeepsTheNumberOfAnEarlierReleaseAndOneBootUntilItsMemoryIsLost) {
  const TempDirectory folder;
  const Path memory = folder.path() / "memory";
  const Path disk = folder.path() / "disk";
  Loop loop;
  write_file(memory, {"\7\0\0\0", 4});
  const std::uint32_t boot = UnreadFile(loop, memory, disk).boot();
  EXPECT_EQ(UnreadFile(loop, memory, disk).get(), 7);
  EXPECT_EQ(UnreadFile(loop, memory, disk).boot(), boot);
  remove(memory);
  EXPECT_NE(UnreadFile(loop, memory, disk).boot(), boot);
}

TEST(UnreadFile, IsWrittenOnceTheDiskTakesIt) {
  Loop loop;
  const TempDirectory folder;
  const Path disk = folder.path() / "state" / "unread";
  UnreadFile file(loop, folder.path() / "memory", disk);
  file.set(40);
  loop.run_for(500ms);
  create_directory(disk.parent_path());
  for (const Instant deadline = Clock::now() + 20s; !exists(disk) && Clock::now() < deadline;)
    loop.run_for(10ms);
  EXPECT_EQ(read_file(disk), "40\n");
}

}  // namespace
}  // namespace seawall::admission
