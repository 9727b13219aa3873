#include "flows/site/regular_lists.hpp"

namespace seawall::flows {
namespace {

/// About a hundred times what the filter takes for it.
constexpr Duration kRestForAPrefix = 4us;

}  // namespace

void RegularLists::take(NodeId gateway, const v1::GatewayMessage::Regulars& listed, Instant now) {
  if (std::cmp_not_equal(listed.addresses_size(), listed.lengths().size())) return;
  std::vector<Prefix>& list = lists_[gateway];
  list.clear();
  for (int index = 0; index < listed.addresses_size(); ++index) {
    const ByteView address = as_bytes(listed.addresses(index));
    if (address.size() != 4 && address.size() != 16) continue;
    list.emplace_back(IpAddress::from_bytes(address),
                      std::min<std::uint8_t>(listed.lengths()[index], 8 * address.size()));
  }
  has_news_ = true;
  tick(now);
}

void RegularLists::tick(Instant now) {
  if (now < rest_until_ || !std::exchange(has_news_, false)) return;
  std::vector<Prefix> all;
  for (const auto& [gateway, list] : lists_) {
    if (config_.find_gateway(gateway) != nullptr) all.insert(all.end(), list.begin(), list.end());
  }
  edge_.set_regulars(all);
  rest_until_ = now + std::ssize(all) * kRestForAPrefix;
}

}  // namespace seawall::flows
