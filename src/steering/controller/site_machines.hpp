// Makes one site of its machines, for the planner: their loads add up, a link is usable while any of them
// could announce there, and the capacity is that of those in service. It knows a gateway or a
// service only if all do that are not drained.
#pragma once

#include "steering/scheduler.hpp"

namespace seawall::steering {

class SiteMachines {
 public:
  SiteMachines(config::Site site, Instant now);

  /// `machine` is an index into site().machines. Returns the whole site's report, with these arrivals. At the
  /// start there is none until all have reported or had the time to, so that a part is not taken for the
  /// whole.
  std::optional<SiteReport> on_report(size_t machine, SiteReport report, const MachineNames& drained,
                                      Instant now);
  /// They replace the machine's own once its daemon has long been silent. Returns the whole site's.
  std::vector<LinkLoad> on_standbys_loads(size_t machine, std::vector<LinkLoad> loads, Instant now);
  /// It was heard in another way, as during a handover, so its last report stands.
  void presume_alive(size_t machine, Instant at);

  [[nodiscard]] const config::Site& site() const { return site_; }
  /// It is alive, and could announce to some neighbour.
  [[nodiscard]] bool is_up(size_t machine, Instant now) const;
  [[nodiscard]] size_t in_service(const MachineNames& drained, Instant now) const;
  /// The whole site's report, if those machines were the drained ones.
  [[nodiscard]] SiteReport sum(const MachineNames& drained, Instant now) const;
  /// Why the site should not go from one set of drained machines to the other, if there is a reason.
  [[nodiscard]] std::optional<std::string> objection(const MachineNames& before, const MachineNames& after,
                                                     Instant now) const;

 private:
  struct Heard {
    std::optional<SiteReport> report;
    Instant alive_at;
    std::optional<Instant> reported_at;  // By its daemon.
  };

  [[nodiscard]] const SiteReport* standing_report(size_t machine, Instant now) const;

  config::Site site_;
  Instant started_;
  std::vector<Heard> heard_;
};

}  // namespace seawall::steering
