#include "proxy/worker/held_bytes.hpp"

#include "proxy/worker/context.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kSmall = size_t{32} << 10;
// These three are for each worker.
constexpr size_t kSmallOfEachSource = size_t{16} << 20;  // which always fit
constexpr size_t kLimit = size_t{256} << 20;
constexpr size_t kReserve = size_t{64} << 20;
/// A source must leave so many bytes of the reserve free for each that it holds anywhere.
constexpr size_t kFreeForEachHeld = 4;
/// Other shards hear of no smaller change, so ordinary requests write nothing that is shared.
constexpr std::int64_t kNotable = 256 << 10;

}  // namespace

HeldBytes::HeldBytes(Context& context, const std::optional<IpAddress>& client)
    : memory_(context.bodies), usage_(context.usage) {
  if (client) source_ = source_of(*client);
}

HeldBytes::~HeldBytes() {
  count(0, false);
}

void HeldBytes::count(size_t bytes, bool is_in_reserve) {
  const size_t before = std::exchange(own_, bytes);
  const bool was_in_reserve = std::exchange(is_in_reserve_, is_in_reserve);
  const auto change = [&](bool counts, bool counted) {
    return static_cast<std::int64_t>((counts ? bytes : 0) - (counted ? before : 0));
  };
  if (const auto more = change(is_in_reserve, was_in_reserve)) usage_.add(Usage::kBytesInReserve, more);
  memory_.held += change(!is_in_reserve, !was_in_reserve);
  if (const auto news = static_cast<std::int64_t>(memory_.held - memory_.told);
      std::abs(news) >= kNotable || (memory_.held == 0 && news != 0)) {
    usage_.add(Usage::kHeldBytes, news);
    memory_.told = memory_.held;
  }
  if (!source_) return;
  if (const auto more = change(bytes > kSmall, before > kSmall)) usage_.add(*source_, more);
  if (const auto more = change(bytes <= kSmall, before <= kSmall)) {
    const size_t left = memory_.small_by_source[*source_] += more;
    if (left == 0) memory_.small_by_source.erase(*source_);
  }
}

size_t HeldBytes::held_by_others() const {
  return usage_.total(Usage::kHeldBytes) - memory_.told + memory_.held - (is_in_reserve_ ? 0 : own_);
}

size_t HeldBytes::of_source_with(size_t bytes) const {
  if (!source_) return bytes;
  if (bytes > kSmall) return usage_.total(*source_) - (own_ > kSmall ? own_ : 0) + bytes;
  const auto found = memory_.small_by_source.find(*source_);
  const size_t here = found == memory_.small_by_source.end() ? 0 : found->second;
  // It takes hundreds of connections to matter, and those are spread evenly.
  return (here - (own_ > kSmall ? 0 : own_)) * usage_.shards() + bytes;
}

bool HeldBytes::would_fit(size_t bytes, Need need) const {
  if (bytes <= kSmall && of_source_with(bytes) <= kSmallOfEachSource * usage_.workers) return true;
  const size_t limit = kLimit * usage_.workers;
  const size_t others = held_by_others();
  if (bytes > kSmall && need == Need::must_hold) return others + bytes <= limit;
  // While little is held, it need not be looked up whose that is.
  return (bytes > kSmall && 2 * others + kReserve * usage_.workers + bytes <= limit / 2) ||
         others + of_source_with(bytes) <= limit / 2;
}

bool HeldBytes::grow_to(size_t bytes, Need need) {
  const bool fits = bytes == 0 || would_fit(bytes, need);
  const bool takes_reserve = source_ && !fits && need == Need::must_hold &&
                             usage_.total(Usage::kBytesInReserve) - (is_in_reserve_ ? own_ : 0) + bytes +
                                     kFreeForEachHeld * of_source_with(bytes) <=
                                 kReserve * usage_.workers;
  count(bytes, takes_reserve);
  return fits || takes_reserve;
}

}  // namespace seawall::proxy
