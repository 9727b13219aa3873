// The reports of several gateways, added up.
#pragma once

#include "admission/cap.pb.h"
#include "admission/fairness/weight.hpp"

namespace seawall::admission {

/// Above this share of the caps, a request may be refused.
constexpr double kBusyLoad = 0.9;
/// And above this one, some must be.
constexpr double kFullLoad = 0.97;

/// Above this share of the sockets or flow entries, a source that holds many gets no more.
constexpr double kVeryCrowded = 0.96;

/// How many requests should wait under excess demand, so that no lull leaves a permit unused: two deviations
/// of a second's arrivals, and a little for demand that is falling.
inline double reserve_for(double permits) {
  return std::max(2 * std::sqrt(permits) + permits / 10, std::min(8.0, permits));
}

struct Load {
  double home = 0;
  Demand demand;
  double staying = 0;    ///< Light requests on used connections that are not being closed.
  double sent_away = 0;  ///< Detours, less guests.
  double waiting = 0;
  double unread = 0;
  double connections = 0;
  double new_connections = 0;
  double lingering = 0;
  bool takes_clients = false;

  Load() = default;
  explicit Load(const Report& report)
      : home(report.home()),
        sent_away(report.detours() - report.guests()),
        waiting(report.waiting()),
        unread(report.unread()),
        connections(report.connections()),
        new_connections(report.new_connections()),
        lingering(report.lingering()),
        takes_clients(!report.withdrawn()) {
    std::ranges::copy(report.demand(), demand.by_weight.begin());
    if (takes_clients) staying = report.later_requests();
  }

  Load& operator+=(const Load& other) {
    for (double Load::* sum : {&Load::home, &Load::staying, &Load::sent_away, &Load::waiting, &Load::unread,
                               &Load::connections, &Load::new_connections, &Load::lingering})
      this->*sum += other.*sum;
    demand += other.demand;
    takes_clients |= other.takes_clients;
    return *this;
  }

  /// The requests a second that it can be relied on to serve.
  [[nodiscard]] double capacity() const { return std::clamp(home - unread, 0.0, kFullLoad * home); }
  /// The weights that it serves. The light ones are always among them.
  [[nodiscard]] double level() const { return std::max<double>(kHeavy, demand.level_for(capacity())); }
  /// What its own connections ask for at those weights, in permits.
  [[nodiscard]] double asked(double level) const { return demand.below(level) + sent_away + unread; }
};

}  // namespace seawall::admission
