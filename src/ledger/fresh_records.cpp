#include "ledger/fresh_records.hpp"

namespace seawall::ledger {

std::optional<std::string_view> FreshRecords::find(const Key& key) const {
  const Part& part = parts_[part_of(key)];
  const auto found = part.records.find(key);
  if (found == part.records.end()) return std::nullopt;
  return std::string_view(part.bytes).substr(found->second.offset, found->second.size);
}

void FreshRecords::put(const Key& key, const Record& record, std::uint64_t entry) {
  Part& part = parts_[part_of(key)];
  if (part.records.empty()) part.oldest_entry = entry;
  Place& place = part.records[key];
  place.offset = part.bytes.size();
  record.AppendToString(&part.bytes);
  place.size = part.bytes.size() - place.offset;
}

Commit::Records FreshRecords::take_due(Instant now) {
  constexpr Duration kTurn = kSweepPeriod / Duration::rep{kPartCount};
  Commit::Records due;
  for (swept_until_ = std::max(swept_until_, now - kSweepPeriod); swept_until_ + kTurn <= now;
       swept_until_ += kTurn) {
    Part& part = parts_[next_part_++ % kPartCount];
    if (part.records.empty()) continue;
    Part next;  // which will get about as many
    next.bytes.reserve(part.bytes.size());
    next.records.reserve(part.records.size());
    for (const auto& [key, place] : part.records)
      due.emplace_back(key, part.bytes.substr(place.offset, place.size));
    part = std::move(next);
  }
  std::ranges::sort(due, {}, &Commit::Records::value_type::first);
  return due;
}

std::optional<std::uint64_t> FreshRecords::oldest_entry() const {
  std::optional<std::uint64_t> oldest;
  for (const Part& part : parts_) {
    if (!part.records.empty() && (!oldest || part.oldest_entry < *oldest)) oldest = part.oldest_entry;
  }
  return oldest;
}

}  // namespace seawall::ledger
