#include "admission/counts.hpp"

#include <span>

#include "base/random.hpp"

namespace seawall::admission {
namespace {

constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

/// The place of a hash, which takes the first free one of `tries` from `first` if it has none.
size_t find_or_add(std::span<std::atomic<std::uint64_t>> table, std::uint64_t hash, size_t first,
                   size_t tries) {
  for (size_t step = 0; step < tries; ++step) {
    const size_t place = (first + step) % table.size();
    std::uint64_t seen = table[place];
    if ((seen == 0 && table[place].compare_exchange_strong(seen, hash)) || seen == hash) return place;
  }
  return hash % table.size();
}

}  // namespace

std::uint64_t Counts::hash_of(size_t whole, std::uint64_t holder) const {
  const std::uint64_t hash = (holder ^ seed) * kOddMultiplier + whole;
  return (hash ^ hash >> 32) * kOddMultiplier;
}

Counts::Gauge Counts::part_of(Gauge whole, std::uint64_t holder) const {
  const size_t table = whole < kUnread ? whole : kUnread + (whole - kFirstOfServices) % kOfEachService;
  return kFirstOfHolders + (table << kHolderBits) + (hash_of(whole, holder) >> (64 - kHolderBits));
}

size_t Counts::number_of(std::string_view service) {
  const size_t place = find_or_add(service_hashes_, stable_hash(service), 0, kServices);
  return (place + service_shifts_[place]) % kServices;
}

void Counts::assign(std::string_view service, size_t number) {
  const size_t place = find_or_add(service_hashes_, stable_hash(service), 0, kServices);
  service_shifts_[place] = kServices + number - place;
}

size_t Counts::number_of(const Endpoint& application) {
  constexpr size_t kTries = 16;
  const std::uint64_t hash = stable_hash(as_text(application.address.bytes())) + application.port;
  return find_or_add(application_hashes_, hash, hash % kApplications, kTries);
}

void Counts::remove(ShardIndex shard) {
  pool.give_back(parts_[shard][kUnread]);
  for (Gauge gauge = 0; gauge < kGauges; ++gauge) add(shard, gauge, -parts_[shard][gauge]);
}

bool Counts::has_room(Gauge gauge, std::uint64_t source, double most, bool is_counted) const {
  constexpr int kHeldForEachFree = 8;
  const int itself = is_counted ? 1 : 0;
  const int left_free = ((*this)[part_of(gauge, source)] - itself) / kHeldForEachFree;
  return (*this)[gauge] - itself + 1 + left_free <= std::ceil(most);
}

}  // namespace seawall::admission
