#include "base/landlock.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

namespace seawall {
namespace {

TEST(Landlock, ForbidsOneFolderByAnyNameAndNoOther) {
  const TempDirectory top;
  const Path profile = top.path() / "profile";
  create_directory(profile);
  create_directory_symlink(profile, top.path() / "link");
  write_file(profile / "node.key", "secret");
  write_file(top.path() / "other", "open");
  const auto can_read = [](const Path& file) { return std::ifstream(file).is_open(); };
  std::jthread([&] {
    if (!forbid_reading(top.path() / "link")) GTEST_SKIP() << "this kernel has no Landlock";
    EXPECT_FALSE(can_read(profile / "node.key"));
    EXPECT_FALSE(can_read(top.path() / "link/node.key"));
    EXPECT_FALSE(can_read("/proc/self/root" / profile.relative_path() / "node.key"));
    EXPECT_TRUE(can_read(top.path() / "other"));
    EXPECT_TRUE(can_read("/proc/self/status"));
  }).join();
}

}  // namespace
}  // namespace seawall
