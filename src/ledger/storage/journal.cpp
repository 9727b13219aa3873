#include "ledger/storage/journal.hpp"

#include <spdlog/spdlog.h>

#include <cstring>

namespace seawall::ledger::storage {
namespace {

constexpr std::array kMagic{'s', 'w', 'l', 'j'};
constexpr std::uint32_t kFormat = 3;
constexpr std::uint32_t kNoHead = UINT32_MAX;
constexpr size_t kLargeBlobBytes = 16 << 10;
constexpr size_t kMaxBlobBytes = 2 << 20;

/// Later formats must keep the first four fields, so that this release refuses them.
struct FrameHeader {
  std::array<char, 4> magic = kMagic;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;  ///< Of all that follows it in the frame.
  std::uint32_t format = kFormat;
  std::uint32_t blob_bytes = 0;
  std::uint32_t records = 0;
  std::uint32_t head_bytes = kNoHead;
  Position first = 0;
  StoreState state;
};
constexpr size_t kUncheckedBytes = offsetof(FrameHeader, format);

/// The blob follows, or if it is large, its offset in the other file.
struct BlobHeader {
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
};

std::span<const std::byte> bytes_in(std::string_view text) {
  return std::as_bytes(std::span(text));
}

void append(std::string& out, std::span<const std::byte> bytes) {
  out.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

/// Of a frame but for its blobs, which have their own. It is the last 8 of `blob_bytes`, where a release that
/// does not know it passes over it. That release's frames have none.
std::uint64_t checksum_without_blobs(const FrameHeader& header, std::string_view frame, BlobId place) {
  return checksum(bytes_in(frame).subspan(sizeof header + header.blob_bytes),
                  checksum(bytes_of(header).subspan(kUncheckedBytes), place));
}

bool has_sound_records(const FrameHeader& header, std::string_view frame, BlobId place) {
  std::uint64_t stored = 0;
  if (header.blob_bytes < sizeof stored || header.blob_bytes > frame.size() - sizeof header) return false;
  std::memcpy(&stored, &frame[sizeof header + header.blob_bytes - sizeof stored], sizeof stored);
  return stored == checksum_without_blobs(header, frame, place);
}

struct Frame {
  FrameHeader header;
  bool has_sound_blobs = false;
};

/// Reads the frame at `place`, if its records are sound.
std::optional<Frame> read_frame(SalvagedFile& file, std::uint64_t file_size, BlobId place,
                                std::string& frame) {
  const std::uint32_t offset = place;
  FrameHeader header;
  if (!file.read(offset, writable_bytes_of(header)) || header.magic != kMagic ||
      header.size < sizeof header || header.size > file_size - offset)
    return std::nullopt;
  frame.resize(header.size);
  if (!file.read(offset, std::as_writable_bytes(std::span(frame)))) return std::nullopt;
  const bool is_whole = header.checksum == checksum(bytes_in(frame).subspan(kUncheckedBytes), place);
  if (!is_whole && !has_sound_records(header, frame, place)) return std::nullopt;
  if (header.format != kFormat)
    throw DiskError("it is stored in format {}, and this release reads up to {}", header.format, kFormat);
  return Frame{header, is_whole};
}

/// Keeps the places of the records that were in so many bytes of damaged frames.
void fill_gap(Position end, std::uint64_t bytes, Replay& replay) {
  if (!replay.table || end - replay.table->extent().end > bytes / sizeof(Record)) return;
  for (const Record filler{.blob = kFiller}; replay.table->extent().end < end; replay.has_gap = true)
    replay.table->append({&filler, 1});
}

void apply_frame(const FrameHeader& header, std::string_view frame, Replay& replay) {
  if (!replay.table) replay.table = std::make_unique<Memtable>(header.first);
  const std::uint64_t records_at = sizeof header + header.blob_bytes;
  const std::uint64_t sizes_at = records_at + header.records * sizeof(Record);
  const std::uint64_t head_at = sizes_at + header.records;
  if (head_at + (header.head_bytes == kNoHead ? 0 : header.head_bytes) != frame.size() ||
      header.first != replay.table->extent().end || header.first > INT64_MAX ||
      header.state.begin > header.first + header.records)
    throw Damage("a commit in the journal makes no sense");

  std::array<Record, kMaxGroup> group;
  for (size_t index = 0, size = 0; index < header.records; index += size) {
    size = static_cast<std::uint8_t>(frame[sizes_at + index]);
    if (size == 0 || size > std::min(kMaxGroup, header.records - index))
      throw Damage("a group in the journal makes no sense");
    std::memcpy(group.data(), &frame[records_at + index * sizeof(Record)], size * sizeof(Record));
    replay.table->append(std::span(group).first(size));
  }
  if (header.head_bytes != kNoHead) replay.head = frame.substr(head_at);
  replay.state = header.state;
}

std::optional<BlobId> frame_after(SalvagedFile& file, std::uint64_t file_size, BlobId place) {
  const std::uint32_t offset = place;
  std::string rest(file_size - offset, '\0');
  std::ignore = file.read(offset, std::as_writable_bytes(std::span(rest)));
  const std::string_view magic(kMagic.data(), kMagic.size());
  std::string frame;
  for (size_t at = rest.find(magic, 1); at != std::string::npos; at = rest.find(magic, at + 1)) {
    if (read_frame(file, file_size, place + at, frame)) return place + at;
  }
  return std::nullopt;
}

}  // namespace

JournalWriter::JournalWriter(Disk& disk, Generation generation)
    : disk_(disk),
      generation_(generation),
      file_(disk.create_uncached(file_name(kJournalKind, generation))),
      frame_(sizeof(FrameHeader), '\0') {}

void JournalWriter::start_next() {
  file_ = disk_.create_uncached(file_name(kJournalKind, ++generation_));
  large_file_.reset();
  size_ = large_size_ = 0;
}

BlobId JournalWriter::append_blob(std::string_view bytes) {
  const BlobId id = blobs_end();
  append(frame_, bytes_of(BlobHeader{static_cast<std::uint32_t>(bytes.size()),
                                     static_cast<std::uint32_t>(checksum(bytes_in(bytes), id))}));
  if (bytes.size() < kLargeBlobBytes) {
    frame_.append(bytes);
    return id;
  }
  append(frame_, bytes_of(large_size_ + new_large_.size()));
  new_large_.append(bytes);
  return id;
}

void JournalWriter::seal(const StoreState& state, const Memtable& table, Position first,
                         const std::string* head) {
  frame_.append(sizeof(std::uint64_t), '\0');
  FrameHeader header{.blob_bytes = static_cast<std::uint32_t>(frame_.size() - sizeof header),
                     .records = static_cast<std::uint32_t>(table.extent().end - first),
                     .first = first,
                     .state = state};
  append(frame_, std::as_bytes(table.records_from(first)));
  append(frame_, std::as_bytes(table.group_sizes_from(first)));
  if (head != nullptr) {
    header.head_bytes = head->size();
    frame_.append(*head);
  }
  if (std::max(size_ + frame_.size(), large_size_ + new_large_.size()) > INT32_MAX)
    throw DiskError("a commit is too large");
  header.size = frame_.size();
  const std::uint64_t without_blobs = checksum_without_blobs(header, frame_, committed_end());
  std::memcpy(&frame_[sizeof header + header.blob_bytes - sizeof without_blobs], &without_blobs,
              sizeof without_blobs);
  std::memcpy(frame_.data(), &header, sizeof header);
  size_ += frame_.size();
  large_size_ += new_large_.size();
  frame_.swap(sealed_frame_);
  new_large_.swap(sealed_large_);
  frame_.resize(sizeof header);
  new_large_.clear();
}

void JournalWriter::write() {
  const auto append_to = [this](File& file, std::uint64_t end, std::string_view bytes) {
    file.write(end - bytes.size(), bytes_in(bytes));
    file.sync();
    if (end == bytes.size()) disk_.sync_names();
  };
  const std::uint64_t sum =
      checksum(bytes_in(sealed_frame_).subspan(kUncheckedBytes), committed_end() - sealed_frame_.size());
  std::memcpy(&sealed_frame_[offsetof(FrameHeader, checksum)], &sum, sizeof sum);
  if (!sealed_large_.empty()) {
    if (!large_file_) large_file_ = disk_.create_uncached(file_name(kLargeKind, generation_));
    append_to(*large_file_, large_size_, sealed_large_);
  }
  append_to(*file_, size_, sealed_frame_);
}

void JournalWriter::start_write(const Jobs& jobs) {
  writing_ = jobs.start([this] { write(); });
}

bool JournalWriter::finish_write() {
  if (!writing_.valid()) return false;
  writing_.get();
  return true;
}

bool JournalWriter::read_blob(BlobId id, OpenFiles& files, std::string& out) const {
  const Generation generation = generation_of(id);
  const auto read = [&](std::string_view kind, std::uint64_t offset, std::span<std::byte> into) {
    const std::uint64_t committed = kind == kLargeKind ? large_size_ : size_;
    if (generation != generation_ || offset < committed) {
      if (generation == generation_ && writing_.valid()) writing_.wait();
      return offset <= INT32_MAX && files.read(file_name(kind, generation), offset, into);
    }
    const std::string& fresh = kind == kLargeKind ? new_large_ : frame_;
    offset -= committed;
    return offset <= fresh.size() &&
           fresh.copy(reinterpret_cast<char*>(into.data()), into.size(), offset) == into.size();
  };
  BlobHeader header;
  std::uint64_t offset = static_cast<std::uint32_t>(id);
  if (!read(kJournalKind, offset, writable_bytes_of(header))) return false;
  offset += sizeof header;
  const bool is_large = header.size >= kLargeBlobBytes;
  if (is_large && !read(kJournalKind, offset, writable_bytes_of(offset))) return false;
  out.resize(std::min<size_t>(header.size, kMaxBlobBytes));
  const auto blob = std::as_writable_bytes(std::span(out));
  if (!read(is_large ? kLargeKind : kJournalKind, offset, blob)) return false;
  if (header.size == out.size() && header.checksum == static_cast<std::uint32_t>(checksum(blob, id)))
    return true;
  spdlog::warn("an answer in the ledger's {} is damaged", file_name(kJournalKind, generation));
  return false;
}

Replay replay_journal(Disk& disk, Generation generation, BlobId synced) {
  Replay replay{.end = place_in(generation)};
  const std::unique_ptr<File> file = disk.open(file_name(kJournalKind, generation));
  if (!file) return replay;
  file->sync();  // a process that was killed may have left a commit that is whole, but only in memory
  const std::uint64_t size = std::min<std::uint64_t>(file->size(), INT32_MAX);
  SalvagedFile salvaged(*file);
  std::string bytes;
  for (std::optional<BlobId> place = replay.end; place;) {
    const auto frame = read_frame(salvaged, size, *place, bytes);
    if (frame && (frame->has_sound_blobs || *place < synced || frame_after(salvaged, size, *place))) {
      fill_gap(frame->header.first, *place - replay.end, replay);
      apply_frame(frame->header, bytes, replay);
      place = replay.end = *place + frame->header.size;
    } else {
      place = frame_after(salvaged, size, *place);
    }
  }
  replay.has_bad_sector = salvaged.bad_end() > 0;
  replay.has_unread_end = place_in(generation, std::min(size, salvaged.bad_end())) > replay.end;
  return replay;
}

std::optional<Position> first_in_journal(Disk& disk, Generation generation) {
  const std::unique_ptr<File> file = disk.open(file_name(kJournalKind, generation));
  if (!file) return std::nullopt;
  SalvagedFile salvaged(*file);
  std::string bytes;
  const auto frame = read_frame(salvaged, file->size(), place_in(generation), bytes);
  return frame ? std::optional(frame->header.first) : std::nullopt;
}

}  // namespace seawall::ledger::storage
