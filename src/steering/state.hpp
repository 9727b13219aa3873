// All that steering remembers. The leader stores it before any site hears of a change, so its successor knows
// the plan, what is still in flight, and what has been learnt.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "config/steering_settings.hpp"
#include "steering/planner/situation.hpp"

namespace seawall::steering {

using Mode = config::SteeringMode;

/// A round that changes something uses two, and one that finds nothing uses one.
constexpr int kShapingTries = 8;
constexpr Duration kShortestHoldDown = 5min;

/// A Forecast, by site name.
struct Figures {
  double missed_share = 0;
  std::map<std::string, double> utilisation;
};

/// One entry in the log that operators read. It names sites and links, so it outlives changes to the mesh.
struct Decision {
  struct Change {
    std::string link;
    std::string from;
    std::string to;
    std::string reason;
  };

  Instant at;
  std::string cause;  ///< "shape", "relieve", "restore", "import", "pin", "unpin", "drain" or "undrain".
  bool advice = false;
  std::vector<Change> changes;
  std::optional<Figures> without_changes;
  std::optional<Figures> forecast;
  std::optional<Figures> outcome;  ///< Measured once routes had settled.
};

struct State {
  State(const Layout& layout, Instant now);

  /// The plan with pins and drains laid over it: what sites are told.
  [[nodiscard]] Levers orders(const Layout& layout) const;

  std::optional<Mode> mode;  ///< If an operator has set one.
  Levers plan;
  Levers posture;  ///< The plan for peacetime.
  std::vector<std::optional<Lever>> pins;
  std::vector<bool> drained;  ///< By site.

  int shaping_tries_left = kShapingTries;
  double reluctance = 1;  ///< Multiplies the price of a change. It grows for as long as one flood lasts.
  std::optional<Instant> overloaded_at;
  Duration hold_down = kShortestHoldDown;  ///< The calm that must pass before the posture is restored.

  History history;
  Clients clients;
  std::deque<Decision> decisions;  ///< The oldest first.
};

/// Times are kept as ages, because controllers share no clock. The time that a state lies stored is not
/// counted, so its reader takes changes to be younger than they are, which is the safe side.
nlohmann::json save_state(const State& state, const Layout& layout, Instant now);
/// A saved state as text. To fit, it gives up the log of decisions, and then what it has learnt of clients.
std::string dump_within(nlohmann::json saved, size_t max_bytes);
/// Leaves out the sites and links that the layout lacks. Throws InputError for another format.
State load_state(const nlohmann::json& saved, const Layout& layout, Instant now);

/// The plan, what was learnt, and the operator's mode, pins and drains.
nlohmann::json export_plan(const State& state, const Layout& layout, Instant now);
/// Throws InputError if the document is no plan, or names a site or link that the layout lacks.
State read_exported_plan(const nlohmann::json& exported, const Layout& layout, Instant now);

nlohmann::json describe(const Decision& decision, Instant now);

}  // namespace seawall::steering
