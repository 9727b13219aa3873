#include "ledger/storage/index.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

namespace seawall::ledger::storage {
namespace {

/// A long merge must not hold up the short ones, or small files would pile up.
constexpr size_t kMaxMerges = 3;
constexpr size_t kMaxParts = 16;
/// A merge makes its largest part this many times larger, which bounds how often an entry is written.
constexpr double kGrowth = 3.5;
/// Or this many, if the result is as large as files get.
constexpr double kLastGrowth = 1.5;
constexpr std::uint64_t kRebuildRecords = 4 << 20;

}  // namespace

// A crash may leave both a merge's parts and its result, so of those that start together the longest is tried
// first.
void Index::open(const Disk::Listing& listing, Extent live, Archive& archive,
                 absl::FunctionRef<void()> on_loss) {
  std::vector<Extent> extents;
  for (const auto& [name, size] : listing) {
    if (const auto extent = extent_in(name, IndexFile::kKind)) extents.push_back(*extent);
  }
  std::ranges::sort(extents, {}, [](Extent extent) { return std::pair(extent.first, ~extent.end); });
  std::vector<IndexFile::Ptr> loaded;
  for (const Extent extent : extents) {
    const bool is_needed = extent.end > live.first && extent.end <= live.end &&
                           (loaded.empty() || extent.first >= loaded.back()->extent().end);
    if (IndexFile::Ptr file = is_needed ? IndexFile::load(disk_, id_, extent) : nullptr) {
      loaded.push_back(std::move(file));
    } else {
      disk_.remove(file_name(IndexFile::kKind, extent));
    }
  }
  for (IndexFile::Ptr& file : loaded) {
    rebuild({live.first, file->extent().first}, archive, on_loss);
    live.first = file->extent().end;
    add(std::move(file));
  }
  rebuild(live, archive, on_loss);
}

void Index::rebuild(Extent extent, Archive& archive, absl::FunctionRef<void()> on_loss) {
  for (Position first = extent.first; first < extent.end; first += kRebuildRecords) {
    const Position end = std::min(extent.end, first + kRebuildRecords);
    spdlog::debug("indexing the ledger's records from {} to {}", first, end);
    std::vector<IndexEntry> entries;
    for (Position position = first; position < end;) {
      for (const Archive::Slot& slot : archive.read(position, std::min<Position>(end - position, 4096))) {
        const std::uint32_t offset = position++ - first;
        if (slot.record.blob == kUnreadable) on_loss();
        if (slot.group_size > 0) entries.push_back({hash_of(slot.record.key), offset});
      }
    }
    add(IndexFile::write(disk_, id_, {first, end}, std::move(entries)));
  }
}

bool Index::may_have(std::uint64_t hash) const {
  const Filter::Probe probe(hash);
  return std::any_of(files_.rbegin(), files_.rend(),
                     [&](const auto& file) { return file->filter().may_have(probe); });
}

void Index::find(std::uint64_t hash, absl::FunctionRef<bool(Position)> take) const {
  const Filter::Probe probe(hash);
  for (const IndexFile::Ptr& file : std::views::reverse(files_)) {
    if (file->filter().may_have(probe) && file->find(hash, take)) return;
  }
}

void Index::maintain(Position begin, std::uint64_t spare_bytes, std::vector<IndexFile::Ptr>& unwanted) {
  const auto first_of = [](const IndexFile::Ptr& file) { return file->extent().first; };
  merges_.remove_if([&](Merge& merge) {
    if (!jobs_.is_done(merge.result)) return false;
    IndexFile::Ptr merged = merge.result.get();
    const auto first = std::ranges::lower_bound(files_, merge.extent.first, {}, first_of);
    const auto end = std::ranges::lower_bound(files_, merge.extent.end, {}, first_of);
    unwanted.insert(unwanted.end(), first, end);
    files_.insert(files_.erase(first, end), std::move(merged));
    return true;
  });
  while (!files_.empty() && files_.front()->extent().end <= begin && !is_in_merge(*files_.front())) {
    unwanted.push_back(files_.front());
    files_.erase(files_.begin());
  }

  const std::span<const IndexFile::Ptr> parts = choose_merge(begin);
  if (parts.empty() || merges_.size() >= kMaxMerges) return;
  std::uint64_t bytes = 0;
  for (const IndexFile::Ptr& part : parts) bytes += part->size_bytes();
  for (const Merge& merge : merges_) spare_bytes -= std::min(spare_bytes, merge.bytes);
  if (bytes > spare_bytes) return;
  auto work = [&disk = disk_, id = id_, parts = std::vector(parts.begin(), parts.end()),
               stop = stop_.get_token()] { return IndexFile::merge(disk, id, parts, stop); };
  merges_.push_back({{first_of(parts.front()), parts.back()->extent().end}, bytes, jobs_.start(work)});
}

bool Index::is_in_merge(const IndexFile& file) const {
  return std::ranges::any_of(merges_, [first = file.extent().first](const Merge& merge) {
    return merge.extent.first <= first && first < merge.extent.end;
  });
}

std::span<const IndexFile::Ptr> Index::choose_merge(Position begin) const {
  if (files_.empty() || files_.back()->extent().end <= begin) return {};
  const std::uint64_t limit =
      std::min((files_.back()->extent().end - begin) / kMinFiles, IndexFile::kMaxRecords);
  for (size_t first = 0; first < files_.size(); ++first) {
    std::span<const IndexFile::Ptr> chosen;
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
    for (size_t last = first; last < std::min(files_.size(), first + kMaxParts); ++last) {
      const Extent extent = files_[last]->extent();
      total += extent.size();
      largest = std::max(largest, extent.size());
      if (total > limit || extent.first < begin || is_in_merge(*files_[last])) break;
      if (total >= largest * (total > limit / 2 ? kLastGrowth : kGrowth))
        chosen = std::span(files_).subspan(first, last + 1 - first);
    }
    if (!chosen.empty()) return chosen;
  }
  return {};
}

std::uint64_t Index::size_bytes() const {
  std::uint64_t bytes = 0;
  for (const IndexFile::Ptr& file : files_) bytes += file->size_bytes();
  return bytes;
}

}  // namespace seawall::ledger::storage
