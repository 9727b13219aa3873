#include "flows/site/doors.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::flows {

namespace {

using Origin = std::vector<OpenGateway>;
using Weights = std::array<double, filter::kGatewaySlots>;

/// An origin takes as much as its keenest gateway would, so one that drains sends nobody far away.
double keenest(const Origin& origin, double Room::* appetite) {
  double most = 0;
  for (const OpenGateway& gateway : origin) most = std::max(most, gateway.room.*appetite);
  return most;
}

void give(Weights& weights, const Origin& origin, double Room::* appetite, double share) {
  if (share == 0) return;
  double sum = 0;
  for (const OpenGateway& gateway : origin) sum += gateway.room.*appetite;
  for (const OpenGateway& gateway : origin) weights[gateway.slot] += share * gateway.room.*appetite / sum;
}

// An origin that wants less charges every site the same toll, so it loses those first that have another
// nearby. A long way counts double, since that is what makes a client late: two short detours are better than
// one long.
double cost_ms(const Origin& origin) {
  constexpr double kTollMs = 500;
  constexpr double kLongWayMs = 100;
  const double wanted = keenest(origin, &Room::wanted);
  if (wanted == 0) return HUGE_VAL;
  const double way_ms = to_milliseconds(std::ranges::min(origin, {}, &OpenGateway::round_trip).round_trip);
  return way_ms * (1 + way_ms / kLongWayMs) - kTollMs * std::log(wanted);
}

/// Returns the share that nobody wants.
double give_wanted(Weights& weights, std::span<const Origin> origins) {
  constexpr double kSmoothingMs = 15;
  double left = 1;
  double least = HUGE_VAL;
  for (const Origin& origin : origins) {
    left *= 1 - keenest(origin, &Room::wanted);
    least = std::min(least, cost_ms(origin));
  }
  if (left == 1) return left;
  const auto appeal = [&](const Origin& origin) {
    return std::exp((least - cost_ms(origin)) / kSmoothingMs);
  };
  double sum = 0;
  for (const Origin& origin : origins) sum += appeal(origin);
  for (const Origin& origin : origins)
    give(weights, origin, &Room::wanted, (1 - left) * appeal(origin) / sum);
  return left;
}

Doors share_by_room(std::span<const Origin> origins) {
  Weights weights{};
  double left = give_wanted(weights, origins);
  for (const Origin& origin : origins) {
    const double most = keenest(origin, &Room::bearable);
    give(weights, origin, &Room::bearable, left * most);
    left *= 1 - most;
  }
  Doors result{.refused_share = left};
  for (filter::GatewaySlot slot = 0; slot < filter::kGatewaySlots; ++slot) {
    if (weights[slot] > 0) result.doors.push_back({slot, weights[slot]});
  }
  for (const Origin& origin : origins) {
    for (const OpenGateway& gateway : origin) {
      if (gateway.room.takes_regulars) result.for_regulars.push_back({gateway.slot, 1});
    }
    if (!result.for_regulars.empty()) break;
  }
  return result;
}

}  // namespace

// A filling gateway may have taken its origin's last place, which its siblings have yet to hear.
Doors share_out(std::span<const Origin> origins) {
  const auto is_filling = [](const Origin& origin) {
    return std::ranges::any_of(origin, &OpenGateway::is_filling);
  };
  if (std::ranges::none_of(origins, is_filling)) return share_by_room(origins);
  for (const bool avoids_siblings : {true, false}) {
    std::vector<Origin> others(origins.begin(), origins.end());
    for (Origin& origin : others) {
      const bool avoids_all = avoids_siblings && is_filling(origin);
      for (OpenGateway& gateway : origin) {
        if (avoids_all || gateway.is_filling) gateway.room = {};
      }
    }
    if (Doors doors = share_by_room(others); doors.refused_share == 0) return doors;
  }
  return share_by_room(origins);
}

}  // namespace seawall::flows
