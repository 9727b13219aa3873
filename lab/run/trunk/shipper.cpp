#include "lab/run/trunk/shipper.hpp"

namespace seawall::lab::run {
namespace {

/// So that the lane's own devices get their turn.
constexpr size_t kMostBytesPerTurn = 256 << 10;

}  // namespace

void Shipper::ship(int machine, world::Port to, ByteView packet) {
  world::Batch& batch = batches_[machine];
  if (batch.bytes().size() + world::Batch::kLabelBytes + packet.size() > datagrams_.room()) send(machine);
  batch.add(to, packet);
}

void Shipper::flush() {
  for (int machine = 0; machine < std::ssize(batches_); ++machine) send(machine);
}

void Shipper::send(int machine) {
  world::Batch& batch = batches_[machine];
  if (!batch.bytes().empty() && is_there_(machine)) datagrams_.send(machine, batch.bytes());
  batch.clear();
}

void Shipper::receive(const std::function<void(ByteView batch)>& take) {
  size_t bytes = 0;
  const auto count_and_take = [&](int /*machine*/, ByteView batch) {
    bytes += batch.size();
    take(batch);
  };
  while (bytes < kMostBytesPerTurn && datagrams_.receive(MSG_DONTWAIT, count_and_take)) ++bytes;
}

}  // namespace seawall::lab::run
