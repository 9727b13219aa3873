// All that steering remembers. The leader stores it before any site hears of a change, so its successor knows
// the plan, what is still in flight, and what has been learnt.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "config/steering_settings.hpp"
#include "steering/planner/situation.hpp"
#include "steering/stamp.hpp"
#include "steering/upstream/filter_planner.hpp"

namespace seawall::steering {

using Mode = config::SteeringMode;
using MachineNames = std::set<std::string>;

/// In the stored state and in exported plans, where the list is optional.
constexpr const char* kDrainedMachinesKey = "drained_machines";

/// A round that changes something uses two, and one that finds nothing uses one.
constexpr int kShapingTries = 6;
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
  std::string cause;  ///< "shape", "relieve", "rescue", "restore", "import", or a command such as "unpin".
  bool advice = false;
  std::vector<Change> changes;
  std::optional<Figures> without_changes;
  std::optional<Figures> forecast;
  std::optional<Figures> outcome;  ///< Measured once routes had settled.
};

/// The junk that the whole mesh is offered.
struct FloodSize {
  double before_bps = 0;
  double peak_bps = 0;
};

struct State {
  State(const Layout& layout, Instant now);

  /// The plan with pins and drains laid over it: what sites are told.
  [[nodiscard]] ExportActions orders(const Layout& layout) const;
  /// Notes a command for the site's drain, or for the pin of that neighbour.
  void stamp(const std::string& site, const std::string& subject, std::uint64_t term);
  /// Stamps each drain and pin that differs from `before`.
  void stamp_changes(const State& before, const Layout& layout, std::uint64_t term);

  std::optional<Mode> mode;  ///< If an operator has set one.
  ExportActions plan;
  ExportActions baseline;  ///< The plan for peacetime.
  std::vector<std::optional<ExportAction>> pins;
  std::vector<bool> drained;  ///< By site.
  /// Of links and sites that the layout lacks. Our config may be the one that is out of date, so they are
  /// kept, and apply once their names are back.
  std::map<std::string, ExportAction> other_pins;
  std::set<std::string> other_drains;
  MachineNames drained_machines;         ///< Likewise with those that our config lacks.
  std::map<std::string, Stamps> stamps;  ///< By site.

  std::map<std::string, std::string> held_back;  ///< By site: what it must first learn of.
  std::set<std::uint32_t> common_gateways;       ///< The ids of those that every announcing site knows.

  int shaping_tries_left = kShapingTries;
  double change_penalty = 1;  ///< Multiplies the price of a change. It grows for as long as one flood lasts.
  std::optional<Instant> overloaded_at;
  std::optional<FloodSize> flood;          ///< The one for which the plan left the baseline.
  Duration hold_down = kShortestHoldDown;  ///< The calm that must pass before the baseline is restored.
  std::optional<Instant> restored_at;      ///< Unless the plan has left the baseline since.

  History history;
  Clients clients;
  Upstream upstream;
  std::deque<Decision> decisions;  ///< The oldest first.
};

/// Times are kept as ages, because controllers share no clock. The time that a state lies stored is not
/// counted, so its reader takes changes to be younger than they are, which is the safe side.
nlohmann::json save_state(const State& state, const Layout& layout, Instant now);
/// A saved state as text. To fit, it gives up the log of decisions, and then what it has learnt of clients.
std::string dump_within(nlohmann::json saved, size_t max_bytes);
/// Of sites and links that the layout lacks, it keeps only pins and drains. Throws InputError for another
/// format.
State load_state(const nlohmann::json& saved, const Layout& layout, Instant now);

/// The plan, what was learnt, and the operator's mode, pins and drains.
nlohmann::json export_plan(const State& state, const Layout& layout, Instant now);
/// Throws InputError if the document is no plan, or names a site or link that is neither in the layout nor
/// in the one that it was exported from.
State read_exported_plan(const nlohmann::json& exported, const Layout& layout, Instant now);

nlohmann::json describe(const Decision& decision, Instant now);

}  // namespace seawall::steering
