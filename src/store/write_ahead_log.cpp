#include "store/write_ahead_log.hpp"

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <set>

#include "mesh/mesh.hpp"
#include "store/store.pb.h"

namespace seawall::store {
namespace {

constexpr std::int64_t kMetadataRecord = 1;
constexpr std::int64_t kEntryRecord = 2;
constexpr std::int64_t kStateRecord = 3;
constexpr std::int64_t kChecksumRecord = 4;
constexpr std::int64_t kSnapshotRecord = 5;
constexpr std::int32_t kMemberChangeEntry = 1;
constexpr std::int32_t kAddVoter = 0;

// A frame is a little-endian word, then a record padded to whole words. The word has the record's length in
// its low 56 bits, and the padding's in its top byte.
constexpr size_t kWord = 8;

size_t padded(size_t length) {
  return (length + kWord - 1) / kWord * kWord;
}

/// Empty at the end of the log, or if the file ends within the record.
ByteView record_at(ByteView file, size_t offset) {
  if (file.size() - offset < kWord) return {};
  const size_t length = boost::endian::load_little_u64(&file[offset]) & ((1ULL << 56) - 1);
  return padded(length) > file.size() - offset - kWord ? ByteView() : file.subspan(offset + kWord, length);
}

std::string to_frame(const wire::WalRecord& record) {
  const std::uint64_t length = record.ByteSizeLong();
  const std::uint64_t padding = padded(length) - length;
  std::array<std::uint8_t, kWord> word{};
  boost::endian::store_little_u64(word.data(), length | (padding == 0 ? 0 : (0x80 | padding) << 56));
  return std::string(as_text(word)) + record.SerializeAsString() + std::string(padding, '\0');
}

/// Each record bears the CRC-32C of all data so far.
std::uint32_t extend_checksum(std::uint32_t so_far, std::string_view data) {
  boost::crc_optimal<32, 0x1edc6f41, ~0U, ~0U, true, true> crc(__builtin_bitreverse32(~so_far));
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

/// What a file holds, up to its first bad record.
struct Scan {
  LogPosition last;
  LogPosition snapshot;  ///< One from the leader stands for entries that this log never held.
  wire::WalState state;
  wire::WalMetadata owner;
  bool gives_vote = false;
  std::uint32_t checksum = 0;
  size_t end = 0;
  bool is_damaged = false;  ///< More follows the bad record, so that was not just a torn last write.
};

bool makes_voter(const wire::WalEntry& entry, std::uint64_t member) {
  wire::WalMemberChange change;
  return entry.type() == kMemberChangeEntry && change.ParseFromString(entry.data()) &&
         change.type() == kAddVoter && change.member() == member;
}

Scan scan(ByteView file) {
  Scan found;
  for (ByteView bytes; !(bytes = record_at(file, found.end)).empty();) {
    const size_t next = found.end + kWord + padded(bytes.size());
    const bool is_last = record_at(file, next).empty();
    const auto record = mesh::decode<wire::WalRecord>(bytes);
    // Only the last can be torn. Checking the others is etcd's job.
    if (!record || (is_last && record->type() != kChecksumRecord &&
                    record->checksum() != extend_checksum(found.checksum, record->data()))) {
      found.is_damaged = !is_last;
      break;
    }
    if (record->type() == kMetadataRecord) found.owner.ParseFromString(record->data());
    if (wire::WalEntry entry; record->type() == kEntryRecord && entry.ParseFromString(record->data())) {
      found.last = {entry.term(), entry.index()};
      found.gives_vote |= makes_voter(entry, found.owner.member());
    }
    if (wire::WalSnapshot mark; record->type() == kSnapshotRecord && mark.ParseFromString(record->data()))
      found.snapshot = std::max(found.snapshot, {mark.term(), mark.index()});
    if (record->type() == kStateRecord) found.state.ParseFromString(record->data());
    found.checksum = record->checksum();
    found.end = next;
  }
  return found;
}

std::set<Path, std::greater<>> newest_first(const Path& data_directory) {
  std::set<Path, std::greater<>> files;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/wal", absent)) {
    if (entry.path().extension() == ".wal") files.insert(entry.path());
  }
  return files;
}

}  // namespace

LogPosition read_log_position(const Path& data_directory) {
  LogPosition end;
  for (const Path& file : newest_first(data_directory)) {
    const Scan found = scan(as_bytes(read_file(file)));
    end = std::max({end, found.last, found.snapshot});
    if (found.last != LogPosition{}) break;
  }
  return end;
}

bool log_gives_vote(const Path& data_directory) {
  return std::ranges::any_of(newest_first(data_directory),
                             [](const Path& file) { return scan(as_bytes(read_file(file))).gives_vote; });
}

void commit_whole_log(const Path& data_directory) {
  const LogPosition last = read_log_position(data_directory);
  if (last == LogPosition{}) return;
  const Path newest = *newest_first(data_directory).begin();
  const std::string content = read_file(newest);
  Scan found = scan(as_bytes(content));
  if (found.is_damaged || found.state.commit() >= last.index) return;

  found.state.set_term(std::max(found.state.term(), last.term));
  found.state.set_commit(last.index);
  wire::WalRecord record;
  record.set_type(kStateRecord);
  record.set_data(found.state.SerializeAsString());
  record.set_checksum(extend_checksum(found.checksum, record.data()));
  write_file(newest, content.substr(0, found.end) + to_frame(record), 0600);
}

}  // namespace seawall::store
