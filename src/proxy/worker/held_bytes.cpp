#include "proxy/worker/held_bytes.hpp"

#include "proxy/worker/context.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kSmall = size_t{32} << 10;
constexpr size_t kSmallOfEachSource = size_t{16} << 20;  // which always fit
constexpr size_t kWorkerLimit = size_t{256} << 20;
constexpr size_t kReserve = size_t{64} << 20;
/// A source must leave so many bytes of the reserve free for each that it holds anywhere.
constexpr size_t kFreeForEachHeld = 4;

}  // namespace

HeldBytes::HeldBytes(Context& context, const std::optional<IpAddress>& client) : memory_(context.bodies) {
  if (client) source_ = source_of(*client);
}

absl::flat_hash_map<IpAddress, size_t>& HeldBytes::by_source() {
  return own_ > kSmall ? memory_.by_source : memory_.small_by_source;
}

void HeldBytes::release() {
  (std::exchange(is_in_reserve_, false) ? memory_.in_reserve : memory_.held) -= own_;
  if (source_ && own_ > 0) {
    const size_t left = by_source()[*source_] -= own_;
    if (left == 0) by_source().erase(*source_);
  }
  own_ = 0;
}

bool HeldBytes::grow_to(size_t bytes, Need need) {
  release();
  own_ = bytes;
  const size_t of_source = source_ && bytes > 0 ? by_source()[*source_] += bytes : bytes;
  const bool leaves_as_much = memory_.held + of_source <= kWorkerLimit / 2;
  const bool fits = bytes <= kSmall           ? of_source <= kSmallOfEachSource || leaves_as_much
                    : need == Need::must_hold ? memory_.held + bytes <= kWorkerLimit
                                              : leaves_as_much;
  is_in_reserve_ = source_ && !fits && need == Need::must_hold &&
                   memory_.in_reserve + bytes + kFreeForEachHeld * of_source <= kReserve;
  (is_in_reserve_ ? memory_.in_reserve : memory_.held) += bytes;
  return fits || is_in_reserve_;
}

}  // namespace seawall::proxy
