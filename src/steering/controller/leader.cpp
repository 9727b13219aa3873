#include "steering/controller/leader.hpp"

#include <spdlog/spdlog.h>

#include "steering/planner/planner.hpp"

namespace seawall::steering {
namespace {

/// How often a leader stores a state whose orders have not changed. The end of a flood times the baseline's
/// return, so the next leader must know it closely.
Duration storing_interval(const State& state, Instant now) {
  return state.overloaded_at && now - *state.overloaded_at < 15s ? Duration(15s) : 5min;
}

double unix_seconds() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

/// The instant that a stored state's ages are of. Wall clocks are trusted only as far as the next write was
/// due, since no leader watched after that.
Instant stored_at(const nlohmann::json& stored, Instant now) {
  const double passed_s = unix_seconds() - stored.value("stored_at", 0.0);
  return now - from_seconds(std::clamp(passed_s, 0.0, stored.value("next_store_s", 0.0)));
}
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
    const double clean_bits_per_s = plausible(reported.clean_bits_per_s(), bits_per_s);
    read.loads[named - limits.links.begin()] = {
        bits_per_s,
        plausible(reported.packets_per_s(), kMaxOverload * limits.capacity_pps),
        reported.clipped(),
        plausible(reported.junk_bits_per_s(), bits_per_s),
        plausible(reported.junk_packets_per_s(), kMaxOverload * limits.capacity_pps),
        clean_bits_per_s,
        plausible(reported.late_bits_per_s(), clean_bits_per_s)};
    read.usable[named - limits.links.begin()] = reported.usable();
    if (reported.lacking() != 0) read.lacking[named - limits.links.begin()] = reported.lacking();
    for (const std::string& client : reported.clients()) {
      if (read.arrivals.size() < kMaxClients)
        read.arrivals.push_back({atlas.source_of(unpack_client(client)), *named, count});
    }
  }
  read.gateways.insert(report.gateways().begin(), report.gateways().end());
  return read;
}

/// For orders that name no site: whether their drain was that of one which has since been removed.
bool has_closed_sites_drain(const wire::Orders& orders, const State& state) {
  return orders.site().empty() && std::ranges::any_of(state.other_drains, [&](const std::string& closed) {
           return state.stamps.contains(closed) &&
                  stamp_of(state.stamps.at(closed), kDrain) == stamp_of(stamps_of(orders), kDrain);
         });
}

SiteOverrides read_overrides(const wire::Orders& orders, const config::Site& site) {
  if (!are_for(orders, site.name)) return {};
  SiteOverrides read{
      .drained = orders.drained() && orders.awaited_gateway().empty(),
      .stamps = stamps_of(orders),
      .drained_machines = {orders.drained_machines().begin(), orders.drained_machines().end()}};
  // A site speaks only for its own machines.
  std::erase_if(read.stamps, [&](const auto& entry) {
    return entry.first.starts_with(kMachineMark) &&
           std::ranges::count(site.machines, entry.first.substr(1), &config::Machine::name) == 0;
  });
  for (const auto& [neighbour, action] : orders.pins()) {
    if (action < kActionCount) read.pins[neighbour] = static_cast<ExportAction>(action);
  }
  return read;
}

/// See SiteReport::unknown. A site that lists none of a kind does not tell.
std::string unknown_to(const wire::Report& report, node::Node& node) {
  if (report.gateways().empty()) return {};
  for (const config::Gateway* gateway : node.config().gateways()) {
    const mesh::Peer* peer = node.mesh().find_peer(gateway->id);
    if (peer != nullptr && peer->reachable && std::ranges::count(report.gateways(), gateway->id.value) == 0)
      return gateway->name;
  }
  if (report.endpoints().empty()) return {};
  for (const Endpoint& endpoint : node.config().endpoints()) {
    if (std::ranges::count(report.endpoints(), endpoint_digest(endpoint)) == 0) return endpoint.to_string();
  }
  return {};
}

/// A gateway that has missed the reload for a site refuses it, so the site lacks its flows. One that is only
/// out of its reach does not count, or one broken path would withdraw sites and steer clients.
void note_unmet_gateways(SiteReport& read, config::NodeId machine, const wire::Report& report,
                         Services& services) {
  for (const std::uint32_t id : report.unmet_gateways()) {
    const config::Gateway* gateway = services.node.config().find_gateway({id});
    if (gateway == nullptr || !services.hearsay.refuses(gateway->id, machine)) continue;
    if (!read.is_silent) read.gateways.erase(id);
    if (!read.unknown.empty()) continue;
    read.unknown = gateway->name;
    read.is_unmet = true;
  }
}

/// The fields that keep the site's machines from announcing.
wire::Orders restraints_on(const Scheduler& scheduler, SiteIndex site) {
  wire::Orders orders;
  orders.set_drained(scheduler.state().drained[site]);
  if (orders.drained() || !scheduler.is_held_back(site)) return orders;
  const std::string& awaited = scheduler.state().held_back.at(scheduler.layout().sites[site].name);
  if (Endpoint::parse(awaited)) {
    orders.set_awaited_endpoint(awaited);
  } else {
    orders.set_drained(true);
    orders.set_awaited_gateway(awaited);
  }
  return orders;
}

bool is_outdated(const wire::Orders& orders, const Scheduler& scheduler, SiteIndex site) {
  return !same_restraints(orders, restraints_on(scheduler, site)) ||
         stamps_of(orders) != scheduler.stamps(site) ||
         !std::ranges::equal(orders.common_gateways(), scheduler.state().common_gateways);
}

/// Any change does, but for the capacity that comes and goes with a machine.
bool calls_for_reshaping(Layout old, const std::vector<SiteMachines>& old_sites, const Layout& layout,
                         const config::MeshConfig& config) {
  if (old.sites.size() != layout.sites.size() || old.links.size() != layout.links.size()) return true;
  for (size_t site = 0; site < old.sites.size(); ++site) {
    if (old_sites[site].site().machines.size() == config.sites[site].machines.size()) continue;
    old.sites[site].capacity_bps = layout.sites[site].capacity_bps;
    old.sites[site].capacity_pps = layout.sites[site].capacity_pps;
    for (const LinkIndex link : old.sites[site].links)
      old.links[link].capacity_bps = layout.links[link].capacity_bps;
  }
  return old != layout;
}

nlohmann::json save_modes(const LostModes& modes) {
  auto saved = nlohmann::json::object();
  for (const auto& [site, lost] : modes) {
    saved[site] = {{"term", lost.first.term}, {"count", lost.first.count}};
    if (lost.second) saved[site]["mode"] = static_cast<int>(*lost.second);
  }
  return saved;
}

LostModes load_modes(const nlohmann::json& saved) {
  LostModes modes;
  for (const auto& [site, lost] : saved.items()) {
    modes[site].first = {lost.at("term"), lost.at("count")};
    if (lost.contains("mode")) modes[site].second = static_cast<Mode>(lost.at("mode").get<int>());
  }
  return modes;
}

}  // namespace

Leader::Leader(Services& services, store::Term term, const nlohmann::json& stored)
    : services_(services),
      term_(term),
      founded_ms_(services.store.epoch().founded_ms),
      witnesses_(stored, services.store.epoch(), term),
      layout_(std::make_shared<Layout>(services.node.config())),
      addresses_(addresses_of(services.node.config().sites)),
      planning_(std::in_place) {
  const Instant now = Clock::now();
  scheduler_.emplace(
      layout_, services.atlas, services.node.config().steering,
      stored.is_null()
          ? State(*layout_, now)
          : load_state(follow_renames(stored, stored.value("addresses", Addresses()), addresses_), *layout_,
                       stored_at(stored, now)),
      now, term_.value);
  if (!stored.is_null()) {
    generation_ = stored.at("generation");
    imported_ = {stored.value("imported_in_term", std::uint64_t{})};
    lost_modes_ = load_modes(stored.value("lost_modes", nlohmann::json::object()));
    doubted_ = {stored.value("doubted_in_term", std::uint64_t{})};
  }
  list_machines(now);
  commit();
}

void Leader::import(State plan, Instant now) {
  scheduler_->import(std::move(plan), now);
  imported_ = term_;
  stamp_plan();
}

void Leader::set_mode(Mode mode) {
  scheduler_->set_mode(mode);
  stamp_plan();
}

void Leader::stamp_plan() {
  scheduler_->stamp_plan();
  lost_modes_.clear();
}

/// The mode is the whole mesh's, so it takes the word of most sites. That of one holds exports back.
void Leader::recall_mode(SiteIndex site, const wire::Orders& orders) {
  const std::string& name = layout_->sites[site].name;
  const Stamp stamp = stamp_of(stamps_of(orders), kPlan);
  if (!are_for(orders, name) || stamp <= stamp_of(scheduler_->stamps(site), kPlan) ||
      orders.mode() > static_cast<std::uint32_t>(Mode::frozen))
    return;
  doubted_ = term_;
  lost_modes_[name] = {
      stamp, orders.mode_is_commanded() ? std::optional(static_cast<Mode>(orders.mode())) : std::nullopt};
  if (2 * lost_modes_.size() <= sites_.size()) return;
  const auto latest =
      std::ranges::max_element(lost_modes_, {}, [](const auto& entry) { return entry.second; });
  if (const std::optional<Mode> mode = latest->second.second) scheduler_->set_mode(*mode);
}

Leader::~Leader() {
  for (const auto& done : in_this_write_) done(false);
  for (const auto& done : waiting_) done(false);
}

void Leader::on_report(config::NodeId from, const wire::Report& report, Instant now) {
  const config::Machine* configured = machine_of(from, services_.node.config());
  const auto site = configured == nullptr ? std::nullopt : layout_->find_site(configured->site);
  if (!site) return;
  SiteMachines& machines = sites_[*site];
  const std::vector<config::Machine>& members = machines.site().machines;
  const size_t machine = std::ranges::find(members, configured->id, &config::Machine::id) - members.begin();
  if (machine == members.size()) return;  // The config has been reloaded, and we have yet to take it up.
  listen_to(machines);
  SiteReport read = read_report(report, *site, *layout_, *services_.atlas);
  if (from != configured->id) {
    auto loads = machines.on_standbys_loads(machine, std::move(read.loads), now);
    return scheduler_->on_standbys_loads(*site, std::move(loads), now);
  }
  read.unknown = unknown_to(report, services_.node);
  read.is_silent = report.orders().drained() || !report.orders().awaited_endpoint().empty() ||
                   std::ranges::none_of(report.links(), &wire::Report::Link::usable);
  note_unmet_gateways(read, from, report, services_);
  auto whole = machines.on_report(machine, std::move(read), drained_machines(), now);
  const bool is_judged = whole.has_value();
  if (whole) scheduler_->on_report(*site, std::move(*whole), now);
  SiteOverrides overrides = read_overrides(report.orders(), machines.site());
  if (has_closed_sites_drain(report.orders(), scheduler_->state()))
    overrides.drained = scheduler_->state().drained[*site];
  recall_mode(*site, report.orders());
  const bool has_vouched =
      witnesses_.hear(configured->site, report.orders(), *layout_, std::max(imported_, services_.accepted()));
  if (scheduler_->recall(*site, overrides, now)) {
    spdlog::warn("steering: the store had lost commands for {}; keeping its drain and pins",
                 configured->site);
    needs_generation_ = true;
    return commit();
  }
  answer_report(from, *site, report, is_judged);  // first, since a write under way keeps it from catching up
  if (has_vouched) commit();
}

void Leader::answer_report(config::NodeId from, SiteIndex site, const wire::Report& report, bool is_judged) {
  const auto committed = committed_.find(from);
  if (committed == committed_.end()) return;
  const wire::Orders& orders = committed->second;
  if (is_outdated(orders, *scheduler_, site)) return commit();
  const std::uint64_t theirs = report.orders().generation();
  const bool agrees = theirs == orders.generation() && same_orders(report.orders(), orders);
  const std::uint64_t question = is_judged ? report.question() : 0;
  if (!agrees || !report.confirmed() || question != 0) send_orders(from, question);
  // If the site is ahead, either we have been deposed and the write will fail, or the store has gone back.
  if (!agrees && theirs >= generation_ && theirs - generation_ < kMaxGenerationLead && !writing_) {
    generation_ = theirs;
    needs_generation_ = true;
    commit();
  }
}

/// A site announces only while it reaches the controllers or most gateways, and either would relay for it. So
/// silence means that it has withdrawn, but only while we ourselves reach half of the gateways.
void Leader::note_signs_of_life(Instant now) {
  const mesh::Mesh& mesh = services_.node.mesh();
  const auto is_near = [](const mesh::Peer& peer) { return peer.reachable && !peer.relayed; };
  const size_t near_gateways = std::ranges::count_if(mesh.peers(config::Role::gateway), is_near);
  const bool cut_off = 2 * near_gateways < services_.node.config().gateways().size();
  for (size_t site = 0; site < sites_.size(); ++site) {
    const Instant heard = listen_to(sites_[site]);
    scheduler_->presume_alive(site, cut_off ? now : heard);
  }
}

Instant Leader::listen_to(SiteMachines& machines) const {
  Instant latest;
  for (size_t index = 0; index < machines.site().machines.size(); ++index) {
    const config::NodeId daemon = machines.site().machines[index].id;
    for (const config::NodeId process : {daemon, mesh::standby_of(daemon)}) {
      const mesh::Peer* peer = services_.node.mesh().find_peer(process);
      if (peer == nullptr) continue;
      machines.presume_alive(index, peer->last_heard);
      latest = std::max(latest, peer->last_heard);
    }
  }
  return latest;
}

void Leader::list_machines(Instant now) {
  sites_.clear();
  for (const config::Site& site : services_.node.config().sites) sites_.emplace_back(site, now);
}

void Leader::drain_machines(const MachineNames& names, bool drained) {
  for (size_t site = 0; site < sites_.size(); ++site) {
    for (const config::Machine& machine : sites_[site].site().machines) {
      if (names.contains(machine.name)) scheduler_->drain_machine(site, machine.name, drained);
    }
  }
}

void Leader::tick(Instant now) {
  note_signs_of_life(now);
  if (auto situation = scheduler_->tick(now)) {
    if (situation->goal == Goal::shape)
      situation->layout = layout_;  // A baseline outlasts a machine's absence.
    const Goal goal = situation->goal;
    services_.planners.run(
        [situation = std::move(*situation)] { return propose(situation); },
        planning_->guard([this, goal, began = now](const Outcome<Proposal>& outcome) {
          if (!outcome.value) spdlog::error("steering: planning failed: {}", outcome.error);
          const Proposal proposal = outcome.value.value_or(Proposal{goal});
          spdlog::log(proposal.changes.empty() ? spdlog::level::debug : spdlog::level::info,
                      "steering: found {} changes in {:.2f} s, for misses of {:.1f}% rather than {:.1f}%",
                      proposal.changes.size(), to_seconds(Clock::now() - began),
                      100 * proposal.with_changes.missed_share, 100 * proposal.without_changes.missed_share);
          scheduler_->adopt(proposal, Clock::now());
          if (scheduler_->revision() != written_revision_) commit();
        }));
  }
  if (scheduler_->revision() != written_revision_ ||
      now - written_at_ > storing_interval(scheduler_->state(), written_at_))
    commit();
}

void Leader::reconfigure(Instant now) {
  auto layout = std::make_shared<Layout>(services_.node.config());
  const Addresses before = std::exchange(addresses_, addresses_of(services_.node.config().sites));
  State state = load_state(follow_renames(save_state(scheduler_->state(), *layout_, now), before, addresses_),
                           *layout, now);
  scheduler_.emplace(layout, services_.atlas, services_.node.config().steering, std::move(state), now,
                     term_.value);
  if (calls_for_reshaping(*layout_, sites_, *layout, services_.node.config())) scheduler_->reshape();
  layout_ = std::move(layout);
  list_machines(now);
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
  written_revision_ = scheduler_->revision();
  written_at_ = Clock::now();
  in_this_write_ = std::exchange(waiting_, {});
  for (size_t site = 0; site < sites_.size(); ++site) {
    const auto sent = committed_.find(sites_[site].site().machines.front().id);
    needs_generation_ |= sent != committed_.end() && is_outdated(sent->second, *scheduler_, site);
  }
  const ExportActions before = std::exchange(numbered_, scheduler_->state().orders(*layout_));
  const UpstreamFilters filters_before =
      std::exchange(numbered_filters_, scheduler_->state().upstream.filters);
  if (std::exchange(needs_generation_, false) || before != numbered_ || filters_before != numbered_filters_)
    ++generation_;
  std::map<config::NodeId, wire::Orders> orders;
  for (size_t site = 0; site < sites_.size(); ++site) {
    const wire::Orders same_for_all = orders_for(site);
    for (const config::Machine& machine : sites_[site].site().machines) orders[machine.id] = same_for_all;
  }

  auto finish = lifetime_.guard([this, orders = std::move(orders)](bool stored) {
    if (stored) {
      committed_ = orders;
      for (const auto& [machine, unused] : committed_) send_orders(machine);
    }
    for (const auto& done : std::exchange(in_this_write_, {})) done(stored);
    writing_ = false;
    if (stored && write_wanted_) write();
  });
  services_.writer.run(
      [state = scheduler_->state(), layout = layout_, addresses = addresses_, generation = generation_,
       imported = imported_, doubted = doubted_, witnesses = witnesses_,
       untaken_modes = 2 * lost_modes_.size() <= sites_.size() ? lost_modes_ : LostModes(), now = written_at_,
       wall = unix_seconds()] {
        nlohmann::json saved = save_state(state, *layout, now);
        saved["stored_at"] = wall;
        saved["next_store_s"] = to_seconds(storing_interval(state, now) + 2s);
        saved["addresses"] = addresses;
        saved["generation"] = generation;
        saved["imported_in_term"] = imported.value;
        saved["doubted_in_term"] = doubted.value;
        saved["lost_modes"] = save_modes(untaken_modes);
        witnesses.save(saved);
        return dump_within(std::move(saved), store::kMaxWriteBytes);
      },
      lifetime_.guard([this, finish = std::move(finish)](Outcome<std::string> text) mutable {
        if (!text.value) return finish(false);
        services_.store.write(term_, {.puts = {{std::string(kStateKey), std::move(*text.value)}}}, finish);
      }));
}

wire::Orders Leader::orders_for(SiteIndex site) const {
  wire::Orders orders = restraints_on(*scheduler_, site);
  orders.set_site(layout_->sites[site].name);
  orders.set_generation(generation_);
  orders.set_term(term_.value);
  orders.set_founded_ms(founded_ms_);
  orders.set_names_every_link(true);
  orders.set_mode(static_cast<std::uint32_t>(scheduler_->mode()));
  orders.set_mode_is_commanded(scheduler_->state().mode.has_value());
  for (const auto& [subject, stamp] : scheduler_->stamps(site)) {
    wire::Stamp& sent = (*orders.mutable_stamps())[subject];
    sent.set_term(stamp.term);
    sent.set_count(stamp.count);
  }
  for (const std::uint32_t gateway : scheduler_->state().common_gateways) orders.add_common_gateways(gateway);
  for (const LinkIndex link : layout_->sites[site].links) {
    const std::string& neighbour = layout_->links[link].name;
    (*orders.mutable_actions())[neighbour] = static_cast<std::uint32_t>(numbered_[link]);
    if (const auto pin = scheduler_->state().pins[link])
      (*orders.mutable_pins())[neighbour] = static_cast<std::uint32_t>(*pin);
    if (numbered_filters_[link] != UpstreamFilter{})
      (*orders.mutable_filters())[neighbour] = pack_filter(numbered_filters_[link]);
  }
  for (const std::string& name : drained_machines()) {
    // A stamp tells the site of a machine that our config lacks.
    if (orders.stamps().contains(drain_of(name)) ||
        std::ranges::count(sites_[site].site().machines, name, &config::Machine::name) > 0)
      orders.add_drained_machines(name);
  }
  return orders;
}

void Leader::send_orders(config::NodeId machine, std::uint64_t question) {
  constexpr size_t kMaxBacklogBytes = 4096;  // A site that still differs will say so, and be told again.
  const auto orders = committed_.find(machine);
  mesh::Mesh& mesh = services_.node.mesh();
  if (orders == committed_.end() || mesh.backlog_bytes(orders->first, mesh::Topic::plan) > kMaxBacklogBytes)
    return;
  wire::Orders sent = orders->second;
  sent.set_answers(question);
  mesh.send_message(machine, mesh::Topic::plan, as_bytes(sent.SerializeAsString()));
}

}  // namespace seawall::steering
