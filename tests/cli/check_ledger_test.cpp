#include "cli/check_ledger.hpp"

#include <gmock/gmock.h>

#include "tests/ledger/mesh_shape.hpp"

namespace seawall::cli {
namespace {

using Level = filter::Finding::Level;
using testing::HasSubstr;

TEST(CheckLedger, SaysWhatIsTooSmallForTheCaps) {
  config::MeshConfig mesh = ledger::mesh_of(3, 2, 100'000);
  mesh.ledger = {24h, 1h};
  // With its sibling down it has all 300,000 keys a second.
  const auto findings = [&](double disk_bytes, double memory_bytes) {
    return check_ledger(mesh, {0}, {disk_bytes, memory_bytes});
  };
  EXPECT_THAT(findings(7e12, 256e9), testing::Each(testing::Field(&filter::Finding::level, Level::ok)));
  EXPECT_THAT(findings(6e12, 256e9).at(0).text, HasSubstr("answers would last about 992 s"));
  EXPECT_THAT(findings(5e12, 256e9).at(0).text, HasSubstr("would refuse new keys"));
  EXPECT_EQ(findings(7e12, 128e9).at(1).level, Level::warning);
  EXPECT_TRUE(check_ledger(mesh, mesh.controllers[0].id, {}).empty());
}

TEST(CheckLedger, MeasuresAStateDirectoryThatIsNotThereYet) {
  const TempDirectory folder;
  EXPECT_GT(measure_ledger_room(folder.path() / "not" / "yet").memory_bytes, 0);
}

}  // namespace
}  // namespace seawall::cli
