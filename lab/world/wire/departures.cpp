#include "lab/world/wire/departures.hpp"

namespace seawall::lab::world {
namespace {

constexpr Duration kStep = 4ms;
/// A packet with no delay, as inside an origin, waits for the next of these.
constexpr Duration kShortStep = 1ms;
/// Each step costs a datagram to every other machine, so among more than this many both steps are doubled.
constexpr int kManyMachines = 32;

}  // namespace

Departures::Departures(TrunkEnd& trunk, int machines)
    : trunk_(trunk), stretch_(machines > kManyMachines ? 2 : 1) {}

void Departures::add(int machine, Port to, ByteView packet, Instant now, Duration delay) {
  const std::scoped_lock lock(mutex_);
  const Duration step = stretch_ * kStep;
  const Duration short_step = stretch_ * kShortStep;
  // One whose step is already past would leave in a datagram of its own.
  const bool is_due = delay == Duration::zero() || DelayLine::nearest(now + delay, step) <= now;
  Batch& batch = is_due ? line_.at(now + short_step / 2, short_step) : line_.at(now + delay, step);
  batch.add(to, packet, machine);
  next_due_.store(line_.next_due(), std::memory_order_relaxed);
}

void Departures::ship_due(Instant now) {
  if (next_due() > now) return;
  const std::scoped_lock shipping(shipping_);
  std::unique_lock lock(mutex_);
  while (line_.next_due() <= now) {
    Batch batch = line_.take_next();
    next_due_ = line_.next_due();
    lock.unlock();
    Batch::unpack(batch.bytes(),
                  [&](Port to, ByteView packet, int machine) { trunk_.ship(machine, to, packet); });
    lock.lock();
    line_.recycle(std::move(batch));
  }
  lock.unlock();
  trunk_.flush();
}

}  // namespace seawall::lab::world
