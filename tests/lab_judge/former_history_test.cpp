#include <gtest/gtest.h>

#include "lab/history/file.hpp"

namespace seawall::lab::history {
namespace {

TEST(FormerHistory, TheRecordsOfFormat2AreReadWhole) {
  const TempDirectory directory;
  const Path path = directory.path() / "old.records";
  Batch batch;
  batch.add(Connection{.id = 7, .detail = "reset"});
  batch.bytes.pop_back();  // http2
  batch.add(Fault{.action = static_cast<Action>(static_cast<int>(Action::remove) + 1)});
  FileWriter file(path, false);
  file.write(batch);
  file.seal();
  std::string bytes = read_file(path);
  bytes[bytes.find('\n') - 1] = '2';
  write_file(path, bytes);

  std::vector<Record> records;
  EXPECT_EQ(read_records(path, [&](Record& record) { records.push_back(record); }), std::nullopt);
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(std::get<Connection>(records[0]).detail, "reset");
  EXPECT_EQ(std::get<Fault>(records[1]).action, Action::crash);
}

}  // namespace
}  // namespace seawall::lab::history
