#include "store/digest.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/random.hpp"

namespace seawall::store {
namespace {

std::uint64_t hash_of(const Entry& checksum) {
  return stable_hash(checksum.key + checksum.value);
}

std::uint64_t sum_of(const std::vector<Entry>& checksums) {
  std::uint64_t sum = 0;
  for (const Entry& checksum : checksums) sum += hash_of(checksum);
  return sum;
}

}  // namespace

std::vector<Entry> Digest::first_parts(const std::vector<Entry>& checksums) {
  std::vector<Entry> parts{encode(0, {sum_of(checksums)})};
  while (parts.size() < kParts) parts.push_back(encode(parts.size(), {}));
  return parts;
}

bool Digest::agrees(const std::vector<Entry>& checksums, const std::vector<Entry>& parts) {
  if (parts.size() != kParts) return false;
  Part whole;
  std::array<std::uint64_t, kParts> most_seen{};
  for (size_t index = 0; index < kParts; ++index) {
    const std::optional<Part> part = decode(parts[index]);
    if (!part) return false;
    whole.sum += part->sum;
    whole.writes[index] = part->writes[index];
    std::ranges::transform(most_seen, part->writes, most_seen.begin(), std::ranges::max);
  }
  return whole.sum == sum_of(checksums) && whole.writes == most_seen;
}

Digest::Digest(const std::vector<Entry>& checksums, const std::vector<Entry>& parts) {
  for (const Entry& checksum : checksums) hashes_[checksum.key] = hash_of(checksum);
  for (size_t index = 0; index < kParts; ++index) {
    const Part part = decode(parts.at(index)).value();
    sums_[index] = part.sum;
    committed_[index] = part.writes[index];
  }
}

void Digest::apply(const Write& change, const std::function<void(Entry)>& commit) {
  const Ranges ranges = ranges_of(change);
  const auto is_free = [](const std::optional<Ranges>& flight) { return !flight; };
  const auto is_in_the_way = [&](const std::optional<Ranges>& flight) {
    return flight && overlap(*flight, ranges);
  };
  std::unique_lock lock(mutex_);
  turn_.wait(lock, [&] {
    return std::ranges::any_of(in_flight_, is_free) && std::ranges::none_of(in_flight_, is_in_the_way);
  });
  if (has_failed_) throw Error("an earlier write of this term has failed");

  const size_t index = std::ranges::find_if(in_flight_, is_free) - in_flight_.begin();
  in_flight_[index] = ranges;
  for (const auto& [first, end] : ranges) {
    for (auto old = hashes_.lower_bound(first); old != hashes_.end() && old->first < end;
         old = hashes_.erase(old))
      sums_[index] -= old->second;
  }
  for (const Entry& checksum : change.puts) sums_[index] += hashes_[checksum.key] = hash_of(checksum);
  Part part{sums_[index], committed_};
  ++part.writes[index];
  lock.unlock();

  bool has_committed = false;
  const absl::Cleanup end_turn = [&] {
    lock.lock();
    has_failed_ |= !has_committed;
    ++committed_[index];
    in_flight_[index].reset();
    turn_.notify_all();
  };
  commit(encode(index, part));
  has_committed = true;
}

Entry Digest::encode(size_t index, const Part& part) {
  return {kDigestFolder + std::to_string(index), fmt::format("{} {}", part.sum, fmt::join(part.writes, " "))};
}

std::optional<Digest::Part> Digest::decode(const Entry& entry) {
  std::istringstream text(entry.value);
  Part part;
  text >> part.sum;
  for (std::uint64_t& count : part.writes) text >> count;
  return text ? std::optional(part) : std::nullopt;
}

Digest::Ranges Digest::ranges_of(const Write& write) {
  Ranges ranges = write.range_erases;
  std::erase_if(ranges, [](const auto& range) { return range.first >= range.second; });
  for (const Entry& put : write.puts) ranges.emplace_back(put.key, put.key + '\0');
  for (const std::string& key : write.erases) ranges.emplace_back(key, key + '\0');
  std::ranges::sort(ranges);
  return ranges;
}

bool Digest::overlap(const Ranges& first, const Ranges& second) {
  for (auto one = first.begin(), other = second.begin(); one != first.end() && other != second.end();) {
    if (one->first < other->second && other->first < one->second) return true;
    ++(one->second <= other->first ? one : other);
  }
  return false;
}

}  // namespace seawall::store
