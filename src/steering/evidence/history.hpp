// What the mesh has announced lately. A change takes up to the settling time to reach a network, so at any
// moment several epochs may be in force somewhere. Each change also earns a flap-damping penalty.
#pragma once

#include <deque>

#include "base/time.hpp"
#include "steering/layout.hpp"

namespace seawall::steering {

constexpr size_t kMaxEpochs = 8;

/// Counts up for ever, while old epochs are forgotten.
using EpochNumber = std::uint32_t;

struct Epoch {
  Instant began;
  Levers levers;
};

/// RFC 2439's penalty, as a neighbour with Cisco's defaults and one with Junos's would reckon it (RFC 7196).
/// Cisco suppresses sooner, but only Junos charges for an announcement that follows a withdrawal.
class FlapPenalty {
 public:
  struct Points {
    double cisco = 0;
    double junos = 0;
  };
  static constexpr Points kSuppressAbove = {2000, 3000};

  /// A graceful withdrawal is two updates: the route is first tagged.
  explicit FlapPenalty(bool shuts_down_gracefully = false)
      : withdrawal_(shuts_down_gracefully ? 1500 : 1000) {}

  [[nodiscard]] Points of_change(Lever from, Lever to) const;
  [[nodiscard]] Points at(Instant now) const;
  void add(Points points, Instant now);
  /// Whether neither would suppress the route for this change, nor for its return after a withdrawal.
  [[nodiscard]] bool affords(Lever from, Lever to, Instant now) const;

 private:
  double withdrawal_;
  Points points_;
  Instant as_of_;
};

struct History {
  /// As if `levers` had stood for a long time.
  History(Levers levers, Instant now);

  /// Begins an epoch if anything differs. Changes that follow each other closely make one epoch.
  void record(const Levers& levers, Instant now);

  [[nodiscard]] const Epoch& newest() const { return epochs.back(); }
  /// The newest epoch that had begun by then, or else the oldest that is remembered.
  [[nodiscard]] EpochNumber epoch_at(Instant time) const;

  std::deque<Epoch> epochs;  ///< Never empty.
  EpochNumber oldest = 0;
  std::vector<FlapPenalty> penalties;  ///< By link.
};

}  // namespace seawall::steering
