#include "proxy/worker/usage.hpp"

#include <fcntl.h>

#include "base/random.hpp"

namespace seawall::proxy {

using Access = ipc::SharedMemory::Access;

ipc::SharedMemory Usage::make_memory() {
  return ipc::SharedMemory(sizeof(Table), Access::write);
}

Usage::Usage() {
  join(UniqueFd(fcntl(make_memory().fd(), F_DUPFD_CLOEXEC, 0)), 0);
}

void Usage::join(UniqueFd memory, size_t shard) {
  table_ = reinterpret_cast<Table*>(memory_.emplace(std::move(memory), Access::write).bytes().data());
  shard_ = shard;
  std::uint64_t no_seed = 0;
  table_->seed.compare_exchange_strong(no_seed, secret_number() | 1);
  size_t shards = table_->shards;
  while (shards <= shard) {
    if (table_->shards.compare_exchange_weak(shards, shard + 1)) return;
  }
  for (auto& parts : table_->gauges) parts[shard] = 0;  // a predecessor's
}

size_t Usage::total(Gauge gauge) const {
  size_t sum = 0;
  for (const auto& part : std::span(table_->gauges[gauge]).first(table_->shards)) sum += part;
  return sum;
}

bool Usage::try_take(Gauge gauge, size_t most) {
  if (total(gauge) >= most) return false;
  add(gauge, 1);
  if (total(gauge) <= most) return true;
  add(gauge, -1);
  return false;
}

Usage::Pair Usage::gauges_of(Gauge first, const IpAddress& source, std::uint64_t route) const {
  std::uint64_t hash = Random(table_->seed ^ route)();
  for (const std::uint8_t byte : source.bytes()) hash = Random(hash ^ byte)();
  return {first + hash % kSourceGauges, first + kSourceGauges + (hash >> 32) % kSourceGauges};
}

void Usage::add(const IpAddress& source, std::int64_t bytes) {
  for (const Gauge gauge : gauges_of(kFirstOfBodies, source)) add(gauge, bytes);
}

}  // namespace seawall::proxy
