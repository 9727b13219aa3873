#include "flows/site/doors.hpp"

#include <algorithm>

namespace seawall::flows {

Doors share_out(std::span<const std::vector<OpenGateway>> origins) {
  std::array<double, filter::kGatewaySlots> weights{};
  double left = 1;
  for (const auto appetite : {&Room::wanted, &Room::bearable}) {
    for (const auto& gateways : origins) {
      // An origin takes as much as its keenest gateway would, so one that drains sends nobody far away.
      double most = 0;
      double sum = 0;
      for (const OpenGateway& gateway : gateways) {
        most = std::max(most, gateway.room.*appetite);
        sum += gateway.room.*appetite;
      }
      if (sum == 0) continue;
      for (const OpenGateway& gateway : gateways)
        weights[gateway.slot] += left * most * gateway.room.*appetite / sum;
      left *= 1 - most;
    }
  }
  Doors result{.refused_share = left};
  for (filter::GatewaySlot slot = 0; slot < filter::kGatewaySlots; ++slot) {
    if (weights[slot] > 0) result.doors.push_back({slot, weights[slot]});
  }
  return result;
}

}  // namespace seawall::flows
