#include "steering/controller/leader.hpp"

#include <spdlog/spdlog.h>

#include "steering/planner/planner.hpp"

namespace seawall::steering {
namespace {

constexpr Duration kStoreWhatIsLearntEvery = 5min;
/// A site may be this far ahead of a store that was restored from a backup. More would be a lie.
constexpr std::uint64_t kMaxGenerationLead = 1'000'000;
/// One site cannot claim more than this many times its capacity, or more arrivals than it has packets.
constexpr double kMaxOverload = 1000;

double plausible(double value, double max) {
  return value >= 0 ? std::min(value, max) : 0;
}

SiteReport read_report(const wire::Report& report, SiteIndex site, const Layout& layout, const Atlas& atlas) {
  const Layout::Site& limits = layout.sites[site];
  SiteReport read{std::vector<LinkLoad>(limits.links.size()), std::vector<bool>(limits.links.size())};
  constexpr size_t kMaxClients = 1000;
  const double count = plausible(report.arrivals_per_client(), limits.capacity_pps);
  for (const wire::Report::Link& reported : report.links()) {
    const auto named = std::ranges::find(limits.links, reported.neighbour(),
                                         [&](LinkIndex link) { return layout.links[link].name; });
    if (named == limits.links.end()) continue;
    const double bits_per_s = plausible(reported.bits_per_s(), kMaxOverload * limits.capacity_bps);
    read.loads[named - limits.links.begin()] = {
        bits_per_s, plausible(reported.packets_per_s(), kMaxOverload * limits.capacity_pps),
        reported.clipped(), plausible(reported.clean_bits_per_s(), bits_per_s)};
    read.usable[named - limits.links.begin()] = reported.usable();
    for (const std::string& client : reported.clients()) {
      if (read.arrivals.size() < kMaxClients)
        read.arrivals.push_back({atlas.source_of(unpack_client(client)), *named, count});
    }
  }
  read.gateways.insert(report.gateways().begin(), report.gateways().end());
  return read;
}

SiteOverrides read_overrides(const wire::Orders& orders) {
  SiteOverrides read{.drained = orders.drained() && orders.awaited_gateway().empty(),
                     .stamps = stamps_of(orders)};
  for (const auto& [neighbour, lever] : orders.pins()) {
    if (lever < kLeverCount) read.pins[neighbour] = static_cast<Lever>(lever);
  }
  return read;
}

/// A running gateway that the site's config lacks. A site that lists none does not tell.
std::string lacking_gateway(const wire::Report& report, node::Node& node) {
  if (report.gateways().empty()) return {};
  for (const config::Gateway* gateway : node.config().gateways()) {
    const mesh::Peer* peer = node.mesh().find_peer(gateway->id);
    if (peer != nullptr && peer->reachable && std::ranges::count(report.gateways(), gateway->id.value) == 0)
      return gateway->name;
  }
  return {};
}

bool is_told_to_drain(const Helm& helm, SiteIndex site) {
  return helm.state().drained[site] || helm.is_held_back(site);
}

std::string awaited_gateway(const Helm& helm, SiteIndex site) {
  return helm.is_held_back(site) && !helm.state().drained[site]
             ? helm.state().held_back.at(helm.layout().sites[site].name)
             : "";
}

bool is_outdated(const wire::Orders& orders, const Helm& helm, SiteIndex site) {
  return orders.drained() != is_told_to_drain(helm, site) ||
         orders.awaited_gateway() != awaited_gateway(helm, site) || stamps_of(orders) != helm.stamps(site) ||
         !std::ranges::equal(orders.common_gateways(), helm.state().common_gateways);
}

}  // namespace

Leader::Leader(Services& services, store::Term term, const nlohmann::json& stored)
    : services_(services),
      term_(term),
      founded_ms_(services.store.epoch().founded_ms),
      layout_(std::make_shared<Layout>(services.node.config().sites)),
      planning_(std::in_place) {
  const Instant now = Clock::now();
  helm_.emplace(layout_, services.atlas, services.node.config().steering,
                stored.is_null() ? State(*layout_, now) : load_state(stored, *layout_, now), now,
                term_.value);
  if (!stored.is_null()) {
    generation_ = stored.at("generation");
    imported_ = {stored.value("imported_in_term", std::uint64_t{})};
  }
  commit();
}

void Leader::import(const nlohmann::json& plan, Instant now) {
  helm_->import(read_exported_plan(plan, *layout_, now), now);
  imported_ = term_;
}

Leader::~Leader() {
  for (const auto& done : in_this_write_) done(false);
  for (const auto& done : waiting_) done(false);
}

void Leader::on_report(config::NodeId from, const wire::Report& report, Instant now) {
  const config::Site* configured = services_.node.config().find_site(from);
  if (configured == nullptr) return on_understudys_report(from, report, now);
  const auto site = layout_->find_site(configured->name);
  if (!site) return;
  SiteReport read = read_report(report, *site, *layout_, *services_.atlas);
  read.lacking_gateway = lacking_gateway(report, services_.node);
  read.is_silent =
      report.orders().drained() || std::ranges::none_of(report.links(), &wire::Report::Link::usable);
  helm_->on_report(*site, std::move(read), now);
  if (helm_->recall(*site, read_overrides(report.orders()), now)) {
    spdlog::warn("steering: the store had lost commands for {}; keeping its drain and pins",
                 configured->name);
    needs_generation_ = true;
    return commit();
  }

  const auto committed = committed_.find(from);
  if (committed == committed_.end()) return;
  const wire::Orders& orders = committed->second;
  if (is_outdated(orders, *helm_, *site)) return commit();
  const std::uint64_t theirs = report.orders().generation();
  const bool agrees = theirs == orders.generation() && same_orders(report.orders(), orders);
  if (!agrees || !report.confirmed()) send_orders(*site);
  // If the site is ahead, either we have been deposed and the write will fail, or the store has gone back.
  if (!agrees && theirs >= generation_ && theirs - generation_ < kMaxGenerationLead && !writing_) {
    generation_ = theirs;
    needs_generation_ = true;
    commit();
  }
}

void Leader::on_understudys_report(config::NodeId from, const wire::Report& report, Instant now) {
  for (size_t site = 0; site < layout_->sites.size(); ++site) {
    if (from == mesh::understudy_of(config::node_id(layout_->sites[site].name)))
      helm_->on_understudys_loads(site, read_report(report, site, *layout_, *services_.atlas).loads, now);
  }
}

/// A site announces only while it reaches the controllers or most gateways, and either would relay for it. So
/// silence means that it has withdrawn, but only while we ourselves reach half of the gateways.
void Leader::note_signs_of_life(Instant now) {
  const mesh::Mesh& mesh = services_.node.mesh();
  const auto is_near = [](const mesh::Peer& peer) { return peer.reachable && !peer.relayed; };
  const size_t near_gateways = std::ranges::count_if(mesh.peers(config::Role::gateway), is_near);
  const bool cut_off = 2 * near_gateways < services_.node.config().gateways().size();
  for (size_t site = 0; site < layout_->sites.size(); ++site) {
    if (cut_off) helm_->presume_alive(site, now);
    const config::NodeId daemon = config::node_id(layout_->sites[site].name);
    for (const config::NodeId process : {daemon, mesh::understudy_of(daemon)}) {
      if (const mesh::Peer* peer = mesh.find_peer(process)) helm_->presume_alive(site, peer->last_heard);
    }
  }
}

void Leader::tick(Instant now) {
  note_signs_of_life(now);
  if (auto situation = helm_->tick(now)) {
    services_.planners.run(
        [situation = std::move(*situation)] { return propose(situation); },
        planning_->guard([this, began = now](const Outcome<Proposal>& outcome) {
          if (!outcome.value) spdlog::error("steering: planning failed: {}", outcome.error);
          const Proposal proposal = outcome.value.value_or(Proposal{});
          spdlog::log(proposal.changes.empty() ? spdlog::level::debug : spdlog::level::info,
                      "steering: found {} changes in {:.2f} s, for misses of {:.1f}% rather than {:.1f}%",
                      proposal.changes.size(), to_seconds(Clock::now() - began),
                      100 * proposal.with_changes.missed_share, 100 * proposal.without_changes.missed_share);
          helm_->adopt(proposal, Clock::now());
          if (helm_->revision() != written_revision_) commit();
        }));
  }
  if (helm_->revision() != written_revision_ || now - written_at_ > kStoreWhatIsLearntEvery) commit();
}

void Leader::reconfigure(Instant now) {
  auto layout = std::make_shared<Layout>(services_.node.config().sites);
  State state = load_state(save_state(helm_->state(), *layout_, now), *layout, now);
  helm_.emplace(layout, services_.atlas, services_.node.config().steering, std::move(state), now,
                term_.value);
  if (*layout != *layout_) helm_->reshape();
  layout_ = std::move(layout);
  planning_.emplace();
  needs_generation_ = true;
  commit();
}

void Leader::commit(std::function<void(bool)> done) {
  if (done) waiting_.push_back(std::move(done));
  write_wanted_ = true;
  if (!writing_) write();
}

void Leader::write() {
  writing_ = true;
  write_wanted_ = false;
  written_revision_ = helm_->revision();
  written_at_ = Clock::now();
  in_this_write_ = std::exchange(waiting_, {});
  const Levers before = std::exchange(numbered_, helm_->state().orders(*layout_));
  for (size_t site = 0; site < layout_->sites.size(); ++site) {
    const auto sent = committed_.find(config::node_id(layout_->sites[site].name));
    needs_generation_ |= sent != committed_.end() && is_outdated(sent->second, *helm_, site);
  }
  if (std::exchange(needs_generation_, false) || before != numbered_) ++generation_;
  std::map<config::NodeId, wire::Orders> orders;
  for (size_t site = 0; site < layout_->sites.size(); ++site)
    orders[config::node_id(layout_->sites[site].name)] = orders_for(site);

  auto finish = lifetime_.guard([this, orders = std::move(orders)](bool stored) {
    if (stored) {
      committed_ = orders;
      for (size_t site = 0; site < layout_->sites.size(); ++site) send_orders(site);
    }
    for (const auto& done : std::exchange(in_this_write_, {})) done(stored);
    writing_ = false;
    if (stored && write_wanted_) write();
  });
  services_.writer.run(
      [state = helm_->state(), layout = layout_, generation = generation_, imported = imported_,
       now = written_at_] {
        nlohmann::json saved = save_state(state, *layout, now);
        saved["generation"] = generation;
        saved["imported_in_term"] = imported.value;
        return dump_within(std::move(saved), store::kMaxWriteBytes);
      },
      lifetime_.guard([this, finish = std::move(finish)](Outcome<std::string> text) mutable {
        if (!text.value) return finish(false);
        services_.store.write(term_, {.puts = {{std::string(kStateKey), std::move(*text.value)}}}, finish);
      }));
}

wire::Orders Leader::orders_for(SiteIndex site) const {
  wire::Orders orders;
  orders.set_format(kWireFormat);
  orders.set_generation(generation_);
  orders.set_term(term_.value);
  orders.set_founded_ms(founded_ms_);
  orders.set_names_every_link(true);
  orders.set_drained(is_told_to_drain(*helm_, site));
  orders.set_awaited_gateway(awaited_gateway(*helm_, site));
  for (const auto& [subject, stamp] : helm_->stamps(site)) {
    wire::Stamp& sent = (*orders.mutable_stamps())[subject];
    sent.set_term(stamp.term);
    sent.set_count(stamp.count);
  }
  for (const std::uint32_t gateway : helm_->state().common_gateways) orders.add_common_gateways(gateway);
  for (const LinkIndex link : layout_->sites[site].links) {
    const std::string& neighbour = layout_->links[link].name;
    (*orders.mutable_levers())[neighbour] = static_cast<std::uint32_t>(numbered_[link]);
    if (const auto pin = helm_->state().pins[link])
      (*orders.mutable_pins())[neighbour] = static_cast<std::uint32_t>(*pin);
  }
  return orders;
}

void Leader::send_orders(SiteIndex site) {
  constexpr size_t kMaxBacklogBytes = 4096;  // A site that still differs will say so, and be told again.
  const auto orders = committed_.find(config::node_id(layout_->sites[site].name));
  mesh::Mesh& mesh = services_.node.mesh();
  if (orders == committed_.end() || mesh.backlog_bytes(orders->first, mesh::Topic::plan) > kMaxBacklogBytes)
    return;
  mesh.send_message(orders->first, mesh::Topic::plan, as_bytes(orders->second.SerializeAsString()));
}

}  // namespace seawall::steering
