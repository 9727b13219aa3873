// What the mesh has announced lately. A change takes up to the settling time to reach a network, so at any
// moment several epochs may be in force somewhere. Each change also earns a flap-damping penalty.
#pragma once

#include <deque>

#include "base/time.hpp"
#include "steering/layout.hpp"

namespace seawall::steering {

constexpr size_t kMaxEpochs = 8;
constexpr size_t kMaxSentEpochs = 32;

/// Counts up for ever, while old epochs are forgotten.
using EpochNumber = std::uint32_t;

struct Epoch {
  Instant began;
  ExportActions actions;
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
  static constexpr Duration kHalfLife = 15min;

  /// A graceful withdrawal is two updates: the route is first tagged.
  explicit FlapPenalty(bool shuts_down_gracefully = false)
      : withdrawal_(shuts_down_gracefully ? 1500 : 1000) {}

  [[nodiscard]] Points of_change(ExportAction from, ExportAction to) const;
  [[nodiscard]] Points at(Instant now) const;
  void add(Points points, Instant now);
  /// Whether neither would suppress the route for this change, nor for its return after a withdrawal.
  [[nodiscard]] bool affords(ExportAction from, ExportAction to, Instant now) const;

 private:
  double withdrawal_;
  Points points_;
  Instant as_of_;
};

struct History {
  /// As if `actions` had stood for a long time.
  History(ExportActions actions, Instant now);

  /// Begins an epoch if anything differs. Changes that follow each other closely make one epoch.
  void record(const ExportActions& actions, Instant now);

  [[nodiscard]] const Epoch& newest() const { return epochs.back(); }
  /// The newest epoch that had begun by then, or else the oldest that is remembered.
  [[nodiscard]] EpochNumber epoch_at(Instant time) const;

  std::deque<Epoch> epochs;  ///< Never empty.
  EpochNumber oldest = 0;
  /// What this mesh itself has announced in the last hour, which distant routers may still hold against it.
  std::deque<Epoch> sent;
  std::vector<FlapPenalty> penalties;  ///< By link.
};

}  // namespace seawall::steering
