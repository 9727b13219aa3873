#include "store/write_ahead_log.hpp"

#include <boost/endian/conversion.hpp>
#include <set>

#include "mesh/mesh.hpp"
#include "store/store.pb.h"

namespace seawall::store {
namespace {

constexpr std::int64_t kEntryRecord = 2;

/// A frame is a little-endian word, with the length in its low 56 bits, then a record padded to 8 bytes.
LogPosition last_entry_in(ByteView file) {
  LogPosition last;
  while (file.size() >= 8) {
    const size_t length = boost::endian::load_little_u64(file.data()) & ((1ULL << 56) - 1);
    const size_t padded = (length + 7) / 8 * 8;
    if (length == 0 || padded > file.size() - 8) break;
    const auto record = mesh::decode<wire::WalRecord>(file.subspan(8, length));
    if (!record) break;
    if (record->type() == kEntryRecord) {
      const auto entry = mesh::decode<wire::WalEntry>(as_bytes(record->data()));
      if (!entry) break;
      last = {entry->term(), entry->index()};
    }
    file = file.subspan(8 + padded);
  }
  return last;
}

}  // namespace

LogPosition read_log_position(const Path& data_directory) {
  std::set<Path, std::greater<>> newest_first;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/wal", absent)) {
    if (entry.path().extension() == ".wal") newest_first.insert(entry.path());
  }
  for (const Path& file : newest_first) {
    if (const LogPosition last = last_entry_in(as_bytes(read_file(file))); last != LogPosition{}) return last;
  }
  return {};
}

}  // namespace seawall::store
