#include "steering/controller/site_machines.hpp"

#include <fmt/format.h>

namespace seawall::steering {
namespace {

/// BFD has moved a dead machine's load to the others by then, so its last report would count that twice.
constexpr Duration kSilenceMeansGone = 1500ms;

double fullness_of(const SiteReport& report) {
  LinkLoad total;
  for (const LinkLoad& load : report.loads) total += load;
  return std::max(total.bits_per_s / report.capacity_bps, total.packets_per_s / report.capacity_pps);
}

/// Only the machines that lack something obey an order to wait for it, so only their silence counts.
void add_gateways(SiteReport& whole, const SiteReport& machine) {
  if (!machine.unknown.empty()) {
    whole.is_silent = machine.is_silent && (whole.is_silent || whole.unknown.empty());
    whole.unknown = machine.unknown;
    whole.is_unmet = machine.is_unmet;
  }
  if (machine.gateways.empty()) return;
  if (whole.gateways.empty()) whole.gateways = machine.gateways;
  std::erase_if(whole.gateways, [&](std::uint32_t gateway) { return !machine.gateways.contains(gateway); });
}

}  // namespace

SiteMachines::SiteMachines(config::Site site, Instant now)
    : site_(std::move(site)), started_(now), heard_(site_.machines.size()) {}

std::optional<SiteReport> SiteMachines::on_report(size_t machine, SiteReport report,
                                                  const MachineNames& drained, Instant now) {
  std::vector<Arrivals> arrivals = std::exchange(report.arrivals, {});
  heard_[machine] = {std::move(report), now, now};
  const bool all_heard =
      std::ranges::all_of(heard_, [](const Heard& heard) { return heard.report.has_value(); });
  if (!all_heard && now - started_ < kSilenceMeansGone) return std::nullopt;
  SiteReport whole = sum(drained, now);
  whole.arrivals = std::move(arrivals);
  return whole;
}

std::vector<LinkLoad> SiteMachines::on_standbys_loads(size_t machine, std::vector<LinkLoad> loads,
                                                      Instant now) {
  Heard& heard = heard_[machine];
  heard.alive_at = now;
  if (!heard.report) heard.report = SiteReport{.usable = std::vector(loads.size(), true)};
  if (!heard.reported_at || now - *heard.reported_at >= kSilenceMeansDown)
    heard.report->loads = std::move(loads);
  return sum({}, now).loads;
}

void SiteMachines::presume_alive(size_t machine, Instant at) {
  heard_[machine].alive_at = std::max(heard_[machine].alive_at, at);
}

const SiteReport* SiteMachines::standing_report(size_t machine, Instant now) const {
  const Heard& heard = heard_[machine];
  return heard.report && now - heard.alive_at < kSilenceMeansGone ? &*heard.report : nullptr;
}

bool SiteMachines::is_up(size_t machine, Instant now) const {
  const SiteReport* report = standing_report(machine, now);
  return report != nullptr && std::count(report->usable.begin(), report->usable.end(), true) > 0;
}

size_t SiteMachines::in_service(const MachineNames& drained, Instant now) const {
  size_t count = 0;
  for (size_t machine = 0; machine < heard_.size(); ++machine)
    count += is_up(machine, now) && !drained.contains(site_.machines[machine].name);
  return count;
}

SiteReport SiteMachines::sum(const MachineNames& drained, Instant now) const {
  const size_t links = site_.neighbours.size();
  SiteReport whole{std::vector<LinkLoad>(links), std::vector<bool>(links)};
  for (size_t machine = 0; machine < heard_.size(); ++machine) {
    const SiteReport* report = standing_report(machine, now);
    if (report == nullptr) continue;
    const bool is_drained = drained.contains(site_.machines[machine].name);
    if (!is_drained) add_gateways(whole, *report);
    for (size_t link = 0; link < links; ++link) {
      whole.loads[link] += report->loads[link];
      if (!report->usable[link] || is_drained) continue;
      // The link carries a family while any machine does.
      whole.lacking[link] = report->lacking_on(link) & (whole.usable[link] ? whole.lacking[link] : ~0);
      whole.usable[link] = true;
      if (report->unknown.empty()) whole.up_to_date.insert(link);
    }
  }
  // A site with none in service announces nothing, and is forecast as it will be when they are all back.
  const size_t serving = in_service(drained, now);
  whole.capacity_bps = 1e9 * site_.gbps_with(serving > 0 ? serving : heard_.size());
  whole.capacity_pps = 1e6 * site_.mpps_with(serving > 0 ? serving : heard_.size());
  return whole;
}

std::optional<std::string> SiteMachines::objection(const MachineNames& before, const MachineNames& after,
                                                   Instant now) const {
  const SiteReport with = sum(before, now);
  const SiteReport without = sum(after, now);
  if (with.unknown.empty() && !without.unknown.empty()) {
    return fmt::format("moved connections could hang: the machine's mesh.toml lacks {}",
                       describe_unknown(without.unknown));
  }
  if (in_service(after, now) >= in_service(before, now)) return std::nullopt;
  for (size_t link = 0; link < with.usable.size(); ++link) {
    if (with.usable[link] && !without.usable[link]) {
      return fmt::format(
          "no machine of {0} would be left to announce to {1}; to move its clients, drain {0} itself",
          site_.name, site_.neighbours[link].name);
    }
    if (with.up_to_date.contains(link) && !without.up_to_date.contains(link)) {
      return fmt::format("moved connections could hang: the other machines of {} do not know {}", site_.name,
                         describe_unknown(without.unknown));
    }
    if (const announce::Families lost = without.lacking_on(link) & ~with.lacking_on(link); lost != 0) {
      return fmt::format("no machine of {} would be left to announce our {} prefixes to {}", site_.name,
                         lost == announce::kIpv4 ? "IPv4" : "IPv6", site_.neighbours[link].name);
    }
  }
  if (fullness_of(without) <= std::max(1.0, fullness_of(with))) return std::nullopt;
  return fmt::format("the load would not fit: the other machines of {} would be {:.0f}% full", site_.name,
                     100 * fullness_of(without));
}

}  // namespace seawall::steering
