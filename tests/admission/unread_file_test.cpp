#include "admission/unread_file.hpp"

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

}  // namespace
}  // namespace seawall::admission
