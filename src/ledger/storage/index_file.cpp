#include "ledger/storage/index_file.hpp"

namespace seawall::ledger::storage {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kPageEntries = 340;
constexpr size_t kReadAheadPages = 64;

struct Footer {
  std::uint64_t entries = 0;
  std::uint64_t checksum = 0;  ///< Of the filter and the last hashes.
};

size_t pages_for(std::uint64_t entries) {
  return (entries + kPageEntries - 1) / kPageEntries;
}

std::uint64_t bytes_for(std::uint64_t entries) {
  return pages_for(entries) * (kPageBytes + sizeof(std::uint64_t)) + Filter::bytes_for(entries) +
         sizeof(Footer);
}

bool comes_before(const IndexEntry& left, const IndexEntry& right) {
  return left.hash != right.hash ? left.hash < right.hash : left.offset > right.offset;
}

}  // namespace

struct IndexFile::Page {
  std::array<IndexEntry, kPageEntries> entries;
  std::uint64_t count;
  std::uint64_t checksum;

  [[nodiscard]] std::uint64_t checksum_at(std::uint64_t seed) const {
    static_assert(sizeof(Page) == kPageBytes);
    return storage::checksum(bytes_of(*this).first(offsetof(Page, checksum)), seed);
  }
};

class IndexFile::Writer {
 public:
  Writer(Disk& disk, StoreId id, Extent extent, std::uint64_t entries)
      : index_(std::make_shared<IndexFile>(disk, id, extent, entries)), file_(disk, index_->name()) {}

  /// In order.
  void add(IndexEntry entry) {
    index_->filter_.add(Filter::Probe(entry.hash));
    page_.entries[page_.count++] = entry;
    if (page_.count == kPageEntries) end_page();
  }

  Ptr finish() {
    if (page_.count > 0) end_page();
    file_.append(index_->filter_.bytes());
    file_.append(std::as_bytes(std::span(index_->last_hashes_)));
    file_.append(bytes_of(Footer{index_->entries_, index_->summary_checksum()}));
    file_.finish();
    index_->file_ = index_->disk_.open(index_->name());
    if (!index_->file_) throw DiskError("{} has vanished", index_->name());
    return index_;
  }

 private:
  void end_page() {
    index_->last_hashes_.at(pages_) = page_.entries[page_.count - 1].hash;
    page_.checksum = page_.checksum_at(index_->seed_ + pages_++);
    file_.append(bytes_of(page_));
    page_.count = 0;
  }

  std::shared_ptr<IndexFile> index_;
  NewFile file_;
  Page page_{};
  size_t pages_ = 0;
};

/// Goes through the entries in order, with their offsets counted from an earlier position.
class IndexFile::Reader {
 public:
  Reader(const IndexFile& index, Position base) : index_(&index), shift_(index.extent_.first - base) {}

  /// False at the end.
  bool advance() {
    if (next_ == entries_.size() && !refill()) return false;
    entry = entries_[next_++];
    entry.offset += shift_;
    return true;
  }

  IndexEntry entry{};

 private:
  bool refill() {
    pages_.resize(std::min(kReadAheadPages, index_->last_hashes_.size() - next_page_));
    index_->read_pages(next_page_, pages_);
    next_page_ += pages_.size();
    next_ = 0;
    entries_.clear();
    for (const Page& page : pages_)
      entries_.insert(entries_.end(), page.entries.begin(), page.entries.begin() + page.count);
    return !entries_.empty();
  }

  const IndexFile* index_;
  std::uint32_t shift_;
  std::vector<Page> pages_;
  size_t next_page_ = 0;
  std::vector<IndexEntry> entries_;
  size_t next_ = 0;
};

IndexFile::IndexFile(Disk& disk, StoreId id, Extent extent, std::uint64_t entries)
    : disk_(disk),
      seed_(checksum(bytes_of(extent), id)),
      extent_(extent),
      entries_(entries),
      filter_(entries),
      last_hashes_(pages_for(entries)) {}

IndexFile::Ptr IndexFile::load(Disk& disk, StoreId id, Extent extent) {
  std::unique_ptr<File> file = disk.open(file_name(kKind, extent));
  const std::uint64_t size = file ? file->size() : 0;
  Footer footer;
  if (size < sizeof footer || !read_soundly(*file, size - sizeof footer, writable_bytes_of(footer)) ||
      footer.entries > size || bytes_for(footer.entries) != size)
    return nullptr;
  const auto index = std::make_shared<IndexFile>(disk, id, extent, footer.entries);
  const std::uint64_t filter_at = pages_for(footer.entries) * kPageBytes;
  const std::span filter = index->filter_.bytes();
  if (!read_soundly(*file, filter_at, filter) ||
      !read_soundly(*file, filter_at + filter.size(),
                    std::as_writable_bytes(std::span(index->last_hashes_))) ||
      footer.checksum != index->summary_checksum())
    return nullptr;
  index->file_ = std::move(file);
  return index;
}

IndexFile::Ptr IndexFile::write(Disk& disk, StoreId id, Extent extent, std::vector<IndexEntry> entries) {
  std::ranges::sort(entries, [](const auto& left, const auto& right) { return comes_before(left, right); });
  Writer writer(disk, id, extent, entries.size());
  for (const IndexEntry& entry : entries) writer.add(entry);
  return writer.finish();
}

// A key's older entries are kept: there are few, and only the records could tell them from another key's.
IndexFile::Ptr IndexFile::merge(Disk& disk, StoreId id, std::span<const Ptr> parts,
                                const std::stop_token& stop) {
  const Extent extent{parts.front()->extent_.first, parts.back()->extent_.end};
  std::uint64_t entries = 0;
  std::vector<Reader> readers;
  for (const Ptr& part : parts) {
    entries += part->entries_;
    if (!readers.emplace_back(*part, extent.first).advance()) readers.pop_back();
  }
  Writer writer(disk, id, extent, entries);
  while (!readers.empty()) {
    if (stop.stop_requested()) return nullptr;
    size_t least = 0;
    std::uint64_t least_hash = UINT64_MAX;
    for (size_t index = 0; index < readers.size(); ++index) {
      const std::uint64_t hash = readers[index].entry.hash;
      least = hash <= least_hash ? index : least;  // the newest of equals
      least_hash = std::min(hash, least_hash);
    }
    writer.add(readers[least].entry);
    if (!readers[least].advance()) readers.erase(readers.begin() + least);
  }
  return writer.finish();
}

bool IndexFile::find(std::uint64_t hash, absl::FunctionRef<bool(Position)> take) const {
  Page page;
  for (auto last = std::ranges::lower_bound(last_hashes_, hash); last != last_hashes_.end(); ++last) {
    read_pages(last - last_hashes_.begin(), {&page, 1});
    for (const IndexEntry& entry : std::span(page.entries).first(page.count)) {
      if (entry.hash > hash) return false;
      if (entry.hash == hash && take(extent_.first + entry.offset)) return true;
    }
  }
  return false;
}

void IndexFile::read_pages(size_t first, std::span<Page> pages) const {
  bool is_whole = read_soundly(*file_, first * kPageBytes, std::as_writable_bytes(pages));
  for (const Page& page : pages) {
    is_whole = is_whole && page.checksum == page.checksum_at(seed_ + first) &&
               page.count == std::min(kPageEntries, entries_ - first * kPageEntries);
    ++first;
  }
  if (is_whole) return;
  disk_.remove(name());
  throw DiskError("{} is damaged, and will be made again", name());
}

std::uint64_t IndexFile::summary_checksum() const {
  return checksum(filter_.bytes(), checksum(std::as_bytes(std::span(last_hashes_)), seed_ + entries_));
}

std::uint64_t IndexFile::size_bytes() const {
  return bytes_for(entries_);
}

}  // namespace seawall::ledger::storage
