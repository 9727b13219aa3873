#include <sched.h>

#include "filter/dataplane_parts.hpp"
#include "filter/preflight.hpp"

namespace seawall::filter {
namespace {

constexpr Duration kHeartbeatPeriod = 100ms;

size_t count_queues(const config::Machine& site) {
  size_t most = 1;
  for (const config::Neighbour& neighbour : site.neighbours)
    most = std::max(most, Interface::even_if_missing(neighbour.interface).receive_queues());
  cpu_set_t allowed;
  const size_t processors =
      ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : most;
  return std::min<size_t>({most, processors, kMaxQueues});
}

/// A dead card must not keep the other uplinks dark.
void require_an_uplink(const config::Machine& site) {
  const auto is_missing = [](const config::Neighbour& neighbour) {
    return Interface::even_if_missing(neighbour.interface).index() == 0;
  };
  if (!site.neighbours.empty() && std::ranges::all_of(site.neighbours, is_missing))
    Interface::even_if_missing(site.neighbours.front().interface).require();
}

}  // namespace

Dataplane::Parts::Parts(Loop& loop, const TableSizes& sizes, const Queues& spread, size_t max_bytes)
    : filter(sizes, spread),
      tables(filter.tables()),
      uplinks(loop, filter.program(), tables.state().links),
      watcher(filter.sample_ring(), tables.state().sampling),
      max_packet_bytes(max_bytes),
      heartbeat_(loop, kHeartbeatPeriod,
                 [this](Instant now) {
                   vouch(now);
                   uint32_t halvings = 0;
                   for (size_t queue = 0; queue < queues.size(); ++queue) {
                     halvings = std::max(halvings, queues[queue].tick(now));
                     tables.refuse_syns(queue, 1 - queues[queue].strain().opening());
                   }
                   tables.halve_source_limit(halvings);
                   watcher.tick(now);
                 }),
      link_check_(loop, 1s, [this](Instant /*now*/) { uplinks.refresh(); }) {
  for (size_t queue = 0; queue < spread.count; ++queue)
    queues.emplace_back(filter.clean_ring(queue), tables, uplinks);
}

void Dataplane::Parts::vouch(Instant now) {
  tables.alive_until(now + kPatience);
}

Dataplane::Dataplane(Loop& loop, const config::MeshConfig& mesh, const config::Machine& site,
                     size_t max_packet_bytes, std::uint64_t hash_seed,
                     std::optional<rules::Capacity> rule_room) {
  require_an_uplink(site);
  TableSizes sizes = table_sizes(mesh, site);
  sizes.rules = rule_room.value_or(sizes.rules);
  parts_ = std::make_unique<Parts>(loop, sizes, Queues{hash_seed, count_queues(site)}, max_packet_bytes);
  parts_->flow_limit = mesh.filter.flows;
  for (const config::Neighbour& neighbour : site.neighbours) check_interface_of(neighbour);
  reconfigure(mesh, site);
}

Dataplane::~Dataplane() = default;

void Dataplane::attach() {
  parts_->vouch(Clock::now());
  parts_->uplinks.attach();
  parts_->vouch(Clock::now());  // attaching can take a driver longer than the filter's patience
}

void Dataplane::detach() {
  parts_->uplinks.detach();
}

std::set<std::string> Dataplane::unfiltered() const {
  return parts_->uplinks.unfiltered();
}

std::optional<Speaker> Dataplane::speaker_of(LinkIndex link) const {
  return parts_->uplinks.speaker_of(link);
}

void Dataplane::set_announced(std::set<std::string> neighbours) {
  parts_->uplinks.set_announced(std::move(neighbours));
}

void Dataplane::check(const config::MeshConfig& mesh, const config::Machine& site) const {
  parts_->tables.check(mesh, site);
  parts_->uplinks.check(site.neighbours);
  for (const config::Neighbour& neighbour : site.neighbours) {
    const auto is_same = [&](const config::Neighbour& old) {
      return old.interface == neighbour.interface && old.local_address == neighbour.local_address;
    };
    if (std::ranges::none_of(parts_->uplinks.neighbours(), is_same)) check_interface_of(neighbour);
  }
}

void Dataplane::reconfigure(const config::MeshConfig& mesh, const config::Machine& site) {
  {
    const std::scoped_lock lock(parts_->flows_mutex);
    parts_->tables.configure(mesh, site, parts_->max_packet_bytes);
  }
  parts_->uplinks.configure(site.neighbours);
  parts_->vouch(Clock::now());
}

bool Dataplane::lacks_ipv6() const {
  return parts_->tables.lacks_ipv6();
}

void Dataplane::share_limits(size_t machines) {
  parts_->tables.share_limits(machines);
}

void Dataplane::serve_until(Instant deadline, Instant for_syns) {
  const auto by_its_clock = [](Instant time) { return std::max(time, Instant{} + kClockLag) - kClockLag; };
  parts_->tables.serve_until(by_its_clock(deadline), by_its_clock(for_syns));
}

void Dataplane::stage(std::span<const rules::Change> changes) {
  parts_->tables.rules().stage(changes);
}

void Dataplane::reset_rules() {
  parts_->tables.rules().reset();
}

void Dataplane::commit(rules::Version version) {
  parts_->tables.rules().commit(version);
}

rules::Capacity Dataplane::refused_size() const {
  return parts_->tables.rules().refused();
}

rules::Version Dataplane::enforced_version() const {
  return parts_->tables.rules().version();
}

bool Dataplane::add_flow(const packet::Flow& flow) {
  const std::scoped_lock lock(parts_->flows_mutex);
  return parts_->tables.add_flow(flow);
}

void Dataplane::remove_flow(const packet::Flow& flow) {
  const std::scoped_lock lock(parts_->flows_mutex);
  parts_->tables.remove_flow(flow);
}

void Dataplane::prefetch_flow(const packet::Flow& flow) const {
  parts_->tables.prefetch_flow(flow);
}

void Dataplane::set_window(const packet::Flow& flow, std::uint32_t sequence, std::uint32_t acknowledgement) {
  parts_->tables.set_window(flow, sequence, acknowledgement, Clock::now());
}

size_t Dataplane::set_gone_flows(size_t count) {
  const std::scoped_lock lock(parts_->flows_mutex);
  parts_->gone_flows = std::min<size_t>({count, parts_->flow_limit, parts_->tables.flow_count()});
  return count - std::min<size_t>(count, parts_->flow_limit);
}

double Dataplane::flow_fullness() const {
  const std::scoped_lock lock(parts_->flows_mutex);
  return (static_cast<double>(parts_->tables.flow_count()) - static_cast<double>(parts_->gone_flows)) /
         parts_->flow_limit;
}

void Dataplane::set_keys(GatewaySlot gateway, const CookieKeys& keys) {
  parts_->tables.set_keys(gateway, keys);
}

void Dataplane::set_former_keys(GatewaySlot gateway, std::span<const CookieKeys> runs) {
  parts_->tables.set_former_keys(gateway, runs);
}

void Dataplane::set_doors(const Endpoint& service, std::span<const Door> doors, double refused_share,
                          std::span<const Door> for_regulars) {
  const std::scoped_lock lock(parts_->flows_mutex);
  parts_->tables.set_doors(service, doors, refused_share, for_regulars);
}

void Dataplane::set_regulars(std::span<const Prefix> regulars) {
  parts_->tables.set_regulars(regulars);
}

void Dataplane::fall_silent(const Endpoint& service) {
  const std::scoped_lock lock(parts_->flows_mutex);
  parts_->tables.fall_silent(service);
}

size_t Dataplane::queue_count() const {
  return parts_->queues.size();
}

std::unique_ptr<ReadWatch> Dataplane::on_packet(size_t queue, Loop& loop, PacketHandler handler) {
  return std::make_unique<ReadWatch>(loop, parts_->filter.clean_ring(queue),
                                     [&loop, &source = parts_->queues[queue], handler = std::move(handler)] {
                                       if (source.read(handler)) hurry(loop, Clock::now());
                                     });
}

CpuShortage Dataplane::cpu_shortage() const {
  const auto queues = static_cast<double>(queue_count());  // Each gets as many flows.
  CpuShortage shortage;
  for (const CleanQueue& queue : parts_->queues) {
    const Strain strain = queue.strain();
    shortage.is_short = shortage.is_short || strain.is_short_of_cpu();
    shortage.refused_share += (1 - strain.opening()) / queues;
    shortage.late_share += strain.late_share() / queues;
  }
  return shortage;
}

std::vector<LinkCounters> Dataplane::counters() const {
  std::vector<LinkCounters> links(parts_->uplinks.neighbours().size() + 1);
  for (size_t link = 0; link < links.size(); ++link) links[link] = parts_->filter.counters(link);
  return links;
}

}  // namespace seawall::filter
