// The product's steering on virtual time: its load meters at the sites, and its scheduler and planner at a
// leader that can die. It is told only what they would be told in a run with real packets.
#pragma once

#include <deque>
#include <functional>

#include "lab/internet/links.hpp"
#include "lab/model/faults.hpp"
#include "steering/scheduler.hpp"
#include "steering/site/load_meter.hpp"

namespace seawall::model {

/// What the system is given. An operator may lack either.
struct Aids {
  bool public_map = true;
  bool neighbour_counters = true;
};

class Control {
 public:
  using Planner = std::function<steering::Proposal(const steering::Situation&)>;

  Control(const scenario::Scenario& scenario, const internet::Topology& topology, Aids aids, Planner planner);

  /// A client's request has reached a site.
  void on_arrival(internet::NetworkIndex network, internet::LinkIndex link);
  /// Ends a second. A plan that is begun in one second is sent in the next. `junk` is a part of what each
  /// link is offered.
  void tick(double now_s, const internet::Links& links, const std::vector<internet::Rate>& junk,
            const std::vector<double>& clean_bps, const Health& health);

  /// By link: what each site was last told.
  [[nodiscard]] const steering::ExportActions& orders() const { return orders_; }
  [[nodiscard]] const steering::UpstreamFilters& filters() const { return filters_; }
  [[nodiscard]] std::string export_plan(double now_s) const;

 private:
  struct Counters {
    steering::Received received;
    double sent = 0;
    double discards = 0;
    std::deque<steering::Sent> on_their_way;
  };

  steering::SiteReport measure(internet::SiteIndex site, const internet::Links& links, Instant now);
  void change_leader(std::optional<int> leader, Instant now);

  const internet::Topology& topology_;
  Aids aids_;
  Planner planner_;
  Random random_;
  Random report_losses_;
  std::shared_ptr<const steering::Layout> layout_;
  std::shared_ptr<const steering::Atlas> atlas_;
  std::vector<steering::Source> sources_;  // By network.

  std::vector<steering::LoadMeter> meters_;  // By site, as are the next two.
  std::vector<double> counter_biases_;
  std::vector<std::vector<steering::Arrivals>> arrivals_;
  std::vector<Counters> counters_;  // By link.
  steering::ExportActions orders_;
  steering::UpstreamFilters filters_;

  std::optional<int> leader_;
  std::optional<steering::Scheduler> scheduler_;
  std::optional<steering::Proposal> proposal_;
  nlohmann::json stored_;
  std::uint64_t stored_revision_ = 0;
};

}  // namespace seawall::model
