#include "proxy/worker/held_bytes.hpp"

#include "proxy/worker/context.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kAlwaysFits = size_t{32} << 10;
constexpr size_t kWorkerLimit = size_t{256} << 20;
constexpr size_t kReserve = size_t{64} << 20;
/// A source must leave so many bytes of the reserve free for each that it holds anywhere.
constexpr size_t kFreeForEachHeld = 4;

}  // namespace

HeldBytes::HeldBytes(Context& context, const std::optional<IpAddress>& client) : memory_(context.bodies) {
  if (client) source_ = source_of(*client);
}

void HeldBytes::release() {
  (std::exchange(is_in_reserve_, false) ? memory_.in_reserve : memory_.held) -= own_;
  if (source_ && own_ > kAlwaysFits) {
    const size_t left = memory_.by_source[*source_] -= own_;
    if (left == 0) memory_.by_source.erase(*source_);
  }
  own_ = 0;
}

bool HeldBytes::grow_to(size_t bytes, Need need) {
  release();
  own_ = bytes;
  const size_t of_source = source_ && bytes > kAlwaysFits ? memory_.by_source[*source_] += bytes : bytes;
  const bool fits =
      bytes <= kAlwaysFits || (need == Need::must_hold ? memory_.held + bytes <= kWorkerLimit
                                                       : memory_.held + of_source <= kWorkerLimit / 2);
  is_in_reserve_ = source_ && !fits && need == Need::must_hold &&
                   memory_.in_reserve + bytes + kFreeForEachHeld * of_source <= kReserve;
  (is_in_reserve_ ? memory_.in_reserve : memory_.held) += bytes;
  return fits || is_in_reserve_;
}

}  // namespace seawall::proxy
