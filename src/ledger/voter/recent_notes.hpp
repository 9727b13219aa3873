// The notes of the last few seconds' claims. Other voters read the log a second or two behind, and are sent
// each claim that is still open with its note. Without this, a slow application would have the voter read its
// disk for every key, while votes wait.
#pragma once

#include <algorithm>

#include "ledger/storage/store.hpp"

namespace seawall::ledger {

class RecentNotes {
 public:
  /// Ids must rise.
  void add(storage::BlobId id, std::string_view note, std::int32_t now_s) {
    if (now_s - since_s_ >= kSpanS || newer_.bytes.size() + note.size() > kMaxBytes) {
      std::swap(older_, newer_);
      newer_.entries.clear();
      newer_.bytes.clear();
      since_s_ = now_s;
    }
    newer_.entries.push_back(
        {id, static_cast<std::uint32_t>(newer_.bytes.size()), static_cast<std::uint32_t>(note.size())});
    newer_.bytes.append(note);
  }

  /// The view lasts until the next add().
  [[nodiscard]] std::optional<std::string_view> find(storage::BlobId id) const {
    for (const Half* half : {&newer_, &older_}) {
      const auto entry = std::ranges::lower_bound(half->entries, id, {}, &Entry::id);
      if (entry != half->entries.end() && entry->id == id)
        return std::string_view(half->bytes).substr(entry->offset, entry->size);
    }
    return std::nullopt;
  }

 private:
  /// For each half.
  static constexpr std::int32_t kSpanS = 4;
  static constexpr size_t kMaxBytes = 16 << 20;

  struct Entry {
    storage::BlobId id;
    std::uint32_t offset;
    std::uint32_t size;
  };
  struct Half {
    std::vector<Entry> entries;
    std::string bytes;
  };

  Half newer_;
  Half older_;
  std::int32_t since_s_ = 0;
};

}  // namespace seawall::ledger
