//   curl ── its network's route ──▶ one of 3 sites ══▶ gateway ──▶ application
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "tests/lab_system/lab_fixture.hpp"

namespace seawall::lab {
namespace {

TEST_F(LabTest, CurlKeepsOneConnectionWhileItsSiteIsDrainedAndThenWhileItsSiteIsKilled) {
  up();
  constexpr int kRequests = 60;
  Command fetch =
      script(fmt::format("curl -sS --rate 5/s --cacert $SEAWALL_CA -o /dev/null -w "
                         "'%{{stderr}}%{{http_code}} %{{num_connects}}\\n' "
                         "\"$SEAWALL_URL?[1-{}]\"",
                         kRequests));
  const auto answers = [&]() -> Words {
    return absl::StrSplit(read_file(file("answers")), '\n', absl::SkipEmpty());
  };
  fetch.output = file("answers");
  Process curl(fetch);

  for (const char* action : {"drain", "kill"}) {
    const size_t before = answers().size();
    ASSERT_TRUE(eventually([&] { return answers().size() > before + 1; }));
    const auto site = show()["network"]["site"];
    lab({"do", action, "site:" + site.dump()});
    ASSERT_TRUE(eventually([&] {
      const auto now = show()["network"]["site"];
      return !now.is_null() && now != site;
    }));
    ASSERT_LT(answers().size(), kRequests) << "curl was done before the " << action << " had moved it";
  }

  EXPECT_EQ(curl.wait(), 0);
  Words expected(kRequests, "200 0");
  expected.front() = "200 1";
  EXPECT_EQ(answers(), expected);
}

}  // namespace
}  // namespace seawall::lab
