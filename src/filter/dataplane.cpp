#include "filter/dataplane_parts.hpp"
#include "filter/preflight.hpp"

namespace seawall::filter {
namespace {

constexpr Duration kHeartbeatPeriod = 100ms;
/// How long a daemon may be silent, and so also the longest that a verdict is good for.
constexpr Duration kPatience = 500ms;
constexpr size_t kPacketsPerTurn = 256;

/// The filter's clock lags by up to two ticks of the kernel, each of 10 ms at most.
constexpr Duration kClockLag = 20ms;

}  // namespace

Dataplane::Parts::Parts(Loop& loop, const TableSizes& sizes, size_t max_bytes)
    : filter(sizes),
      tables(filter.tables()),
      uplinks(loop, filter.program(), tables.state().links),
      watcher(filter.sample_ring(), tables.state().sampling),
      max_packet_bytes(max_bytes),
      clean_ring_(filter.clean_ring(),
                  [this](const Record& record, ByteView frame) { deliver(record, frame); }),
      clean_watch_(loop, filter.clean_ring(), [this] { clean_ring_.read(kPacketsPerTurn); }),
      heartbeat_(loop, kHeartbeatPeriod,
                 [this](Instant now) {
                   vouch(now);
                   tables.halve_source_limit(strain_.tick(now));
                   watcher.tick(now);
                 }),
      link_check_(loop, 1s, [this](Instant /*now*/) { uplinks.refresh(); }) {}

void Dataplane::Parts::vouch(Instant now) {
  tables.alive_until(now + kPatience);
}

void Dataplane::Parts::deliver(const Record& record, ByteView frame) {
  const Instant now = Clock::now();
  const Duration waited = now.time_since_epoch() - std::chrono::nanoseconds(record.time_ns);
  strain_.note(waited - kClockLag);
  if (!tables.is_serving(now) || waited > kPatience) {
    ++stale_packets;
  } else if (on_packet) {
    CleanPacket clean{frame.subspan(record.ip_offset), record.flow, record.link, record.verdict};
    if (record.link < uplinks.neighbours().size() && !uplinks.is_from_neighbour(record.link, frame)) {
      clean.third_party_header = frame.first(record.ip_offset);
      clean.interface = uplinks.interface_of(record.link);
    }
    on_packet(clean);
  }
}

Dataplane::Dataplane(Loop& loop, const config::MeshConfig& mesh, const config::Site& site,
                     size_t max_packet_bytes, std::optional<rules::Capacity> rule_room) {
  TableSizes sizes = table_sizes(mesh);
  sizes.rules = rule_room.value_or(sizes.rules);
  parts_ = std::make_unique<Parts>(loop, sizes, max_packet_bytes);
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

void Dataplane::set_announced(std::set<std::string> neighbours) {
  parts_->uplinks.set_announced(std::move(neighbours));
}

void Dataplane::check(const config::MeshConfig& mesh, const config::Site& site) const {
  parts_->tables.check(mesh, site);
  parts_->uplinks.check(site.neighbours);
  for (const config::Neighbour& neighbour : site.neighbours) {
    const auto is_same = [&](const config::Neighbour& old) {
      return old.interface == neighbour.interface && old.local_address == neighbour.local_address;
    };
    if (std::ranges::none_of(parts_->uplinks.neighbours(), is_same)) check_interface_of(neighbour);
  }
}

void Dataplane::reconfigure(const config::MeshConfig& mesh, const config::Site& site) {
  parts_->tables.configure(mesh, site, parts_->max_packet_bytes);
  parts_->uplinks.configure(site.neighbours);
  parts_->vouch(Clock::now());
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
  return parts_->tables.add_flow(flow);
}

void Dataplane::remove_flow(const packet::Flow& flow) {
  parts_->tables.remove_flow(flow);
}

size_t Dataplane::set_gone_flows(size_t count) {
  parts_->gone_flows = std::min<size_t>({count, parts_->flow_limit, parts_->tables.flow_count()});
  return count - std::min<size_t>(count, parts_->flow_limit);
}

double Dataplane::flow_fullness() const {
  return (static_cast<double>(parts_->tables.flow_count()) - static_cast<double>(parts_->gone_flows)) /
         parts_->flow_limit;
}

void Dataplane::set_keys(GatewaySlot gateway, const CookieKeys& keys) {
  parts_->tables.set_keys(gateway, keys);
}

void Dataplane::set_former_keys(GatewaySlot gateway, std::span<const CookieKeys> runs) {
  parts_->tables.set_former_keys(gateway, runs);
}

void Dataplane::set_doors(const Endpoint& service, std::span<const Door> doors, double refused_share) {
  parts_->tables.set_doors(service, doors, refused_share);
}

void Dataplane::fall_silent(const Endpoint& service) {
  parts_->tables.fall_silent(service);
}

void Dataplane::on_packet(std::function<void(const CleanPacket&)> handler) {
  parts_->on_packet = std::move(handler);
}

std::vector<LinkCounters> Dataplane::counters() const {
  std::vector<LinkCounters> links(parts_->uplinks.neighbours().size() + 1);
  for (size_t link = 0; link < links.size(); ++link) links[link] = parts_->filter.counters(link);
  return links;
}

}  // namespace seawall::filter
