#include "identity/account_key.hpp"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "identity/profile.hpp"

namespace seawall::identity {
namespace {

// Stored rules hold digests under this key.
TEST(AccountKey, FollowsFromTheLedgerKeyUntilItHasAFile) {
  const TempDirectory folder;
  write_file(folder.path() / files::kLedgerKey, absl::BytesToHexString(std::string(32, '^')));
  const auto key = [&] {
    return absl::BytesToHexString(std::string(as_text(read_account_key(folder.path()))));
  };
  EXPECT_EQ(key(), "674731532ea2c2eb6477348d048e81eb");
  write_file(folder.path() / files::kAccountKey, std::string(32, 'a') + "\r\n");
  EXPECT_EQ(key(), std::string(32, 'a'));
  write_file(folder.path() / files::kAccountKey, "aa");
  EXPECT_THROW(key(), InputError);
}

}  // namespace
}  // namespace seawall::identity
