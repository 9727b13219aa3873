#include "proxy/unconfirmed/orphan_file.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace seawall::proxy {
namespace {

TEST(OrphanFile, KeepsTheKernelsTimesOnlyUntilAReboot) {
  const TempDirectory directory;
  const Path path = directory.path() / "unconfirmed";
  const OrphanFile::Connection connection(Endpoint::parse("[fd00::1]:40000").value(),
                                          Endpoint::parse("[fd00::2]:8080").value());
  const OrphanFile::Connections connections{{connection, Instant(90s)}};
  EXPECT_TRUE(OrphanFile::read(path).empty());
  Loop loop;
  OrphanFile file(loop, path);
  file.save(std::make_shared<OrphanFile::Connections>(connections));
  for (const Instant deadline = Clock::now() + 30s; !exists(path) && Clock::now() < deadline;)
    loop.run_for(10ms);
  ASSERT_EQ(OrphanFile::read(path), connections);

  write_file(path, "another-" + read_file(path));
  EXPECT_EQ(OrphanFile::read(path), (OrphanFile::Connections{{connection, Instant()}}));
}

TEST(OrphanFile, IsWrittenOnceTheDiskTakesIt) {
  const TempDirectory directory;
  const Path path = directory.path() / "state" / "unconfirmed";
  const OrphanFile::Connections connections{
      {{Endpoint::parse("10.0.0.1:40000").value(), Endpoint::parse("10.0.0.2:8080").value()}, Instant(90s)}};
  Loop loop;
  int rounds = 0;
  OrphanFile file(loop, path);
  const Ticker saving(loop, 250ms, [&](Instant) {
    if (++rounds == 2) create_directory(path.parent_path());
    file.save(std::make_shared<OrphanFile::Connections>(connections));
  });
  for (const Instant deadline = Clock::now() + 30s; !exists(path) && Clock::now() < deadline;)
    loop.run_for(10ms);
  EXPECT_EQ(OrphanFile::read(path), connections);
}

}  // namespace
}  // namespace seawall::proxy
