#include "proxy/hiding/base64.hpp"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace seawall::proxy {
namespace {

// The search rules most places out many at a time, and in steps.
TEST(Base64Words, AreReadWhereverAnyThreeCharactersOfAnAddressFillAGroup) {
  for (const bool with_ipv6 : {false, true}) {
    const std::string_view characters = with_ipv6 ? "0123456789.-:abcdefABCDEF" : "0123456789.-:";
    size_t count = 0;
    for (const char a : characters) {
      for (const char b : characters) {
        for (const char c : characters) {
          const std::string group = absl::Base64Escape(std::string{a, b, c});
          if (group.find_first_of("+/") != std::string::npos) continue;
          const std::string text = std::string(8 + count++ % 120, '_') + group;
          ASSERT_FALSE(read_base64(text, with_ipv6).empty()) << text;
        }
      }
    }
    EXPECT_EQ(count, characters.size() * characters.size() * characters.size());
  }
}

}  // namespace
}  // namespace seawall::proxy
