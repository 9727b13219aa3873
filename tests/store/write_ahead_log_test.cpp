#include "store/write_ahead_log.hpp"

#include <gtest/gtest.h>

#include "store/store.pb.h"

namespace seawall::store {
namespace {

std::string frame(std::int64_t type, const std::string& data) {
  wire::WalRecord record;
  record.set_type(type);
  record.set_data(data);
  std::string body = record.SerializeAsString();
  std::string length(8, '\0');
  length[0] = static_cast<char>(body.size());
  body.resize((body.size() + 7) / 8 * 8);
  return length + body;
}

template <class Record>
std::string frame_at(std::int64_t type, LogPosition position) {
  Record record;
  record.set_term(position.term);
  record.set_index(position.index);
  return frame(type, record.SerializeAsString());
}

std::string entry(LogPosition position) {
  return frame_at<wire::WalEntry>(2, position);
}

std::string snapshot(LogPosition position) {
  return frame_at<wire::WalSnapshot>(5, position);
}

LogPosition position_of(const std::vector<std::string>& files) {
  const TempDirectory data;
  const Path folder = data.path() / "member/wal";
  create_directories(folder);
  // Only a last record's checksum is looked at, and not if it is a checksum record.
  for (int number = 0; const std::string& records : files)
    write_file(folder / (std::to_string(number++) + ".wal"), records + frame(4, ""));
  return read_log_position(data.path());
}

TEST(WriteAheadLog, EndsAtTheLeadersSnapshotIfNoEntryHasFollowed) {
  EXPECT_EQ(position_of({entry({2, 40}) + snapshot({3, 900})}), (LogPosition{3, 900}));
  EXPECT_EQ(position_of({entry({2, 40}), snapshot({3, 900})}), (LogPosition{3, 900}));
}

TEST(WriteAheadLog, DoesNotEndAtASnapshotOfItsOwnPast) {
  EXPECT_EQ(position_of({entry({2, 40}) + snapshot({2, 30})}), (LogPosition{2, 40}));
  EXPECT_EQ(position_of({entry({2, 40}), snapshot({2, 30})}), (LogPosition{2, 40}));
}

}  // namespace
}  // namespace seawall::store
