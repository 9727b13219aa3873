#include "gateway/supervisor/supervisor.hpp"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <numeric>

#include "base/error.hpp"
#include "config/renames.hpp"
#include "gateway/partners.hpp"
#include "gateway/supervisor/certificate_flaws.hpp"
#include "gateway/supervisor/ports.hpp"
#include "identity/profile.hpp"
#include "proxy/descriptor_budget.hpp"
#include "proxy/keys/stored_answer.hpp"

namespace seawall::gateway {
namespace {

/// Connections fall to shards by a hash, so some get more than their part.
constexpr double kUsableShare = 0.95;

std::string encode_resolution(const http::Response& answer) {
  return proxy::encode_resolution(answer.status, answer.content_type, answer.body);
}

double connections_per_shard() {
  return kUsableShare * proxy::DescriptorBudget::of_this_process().max_connections();
}

/// Shards that are there only for their descriptors do not multiply the memory that clients can tie up.
LoadedSetup setup_for(const identity::Profile& profile, const Path& state, size_t shards) {
  constexpr size_t kBytesForEachWorker = size_t{512} << 20;
  constexpr size_t kLeastBytes = size_t{32} << 20;
  LoadedSetup loaded = load_setup(profile, state);
  loaded.setup.set_most_socket_bytes(
      std::max(kBytesForEachWorker * profile.mesh.gateway.workers / shards, kLeastBytes));
  return loaded;
}

/// Sites cannot tell apart the services at one endpoint. While any is healthy here, the others' requests come
/// too, and take detours.
std::vector<std::uint64_t> closed_services(const config::MeshConfig& mesh, const proxy::wire::Setup& setup,
                                           const std::vector<bool>& healthy) {
  const std::vector<config::Service>& services = mesh.services;
  std::set<Endpoint> open;
  for (size_t index = 0; index < services.size(); ++index) {
    if (healthy[index]) open.insert(services[index].endpoint);
  }
  std::vector<std::uint64_t> closed;
  for (const config::Service& service : services) {
    if (open.contains(service.endpoint)) continue;
    std::set names{service.name, config::name_before_rename(mesh, service)};
    for (const proxy::wire::Service& described : setup.services()) {
      if (described.name() != service.name || described.former_names().empty()) continue;
      const std::string& last = *described.former_names().rbegin();
      if (std::ranges::count(services, last, &config::Service::name) == 0) names.insert(last);
    }
    for (const std::string& name : names) closed.push_back(stable_hash(name));
  }
  return closed;
}

}  // namespace

size_t shards_needed(const config::GatewaySettings& settings, size_t cores) {
  constexpr size_t kOnAnyMachine = 4;
  const size_t fewest = std::ceil(settings.max_connections / connections_per_shard());
  const size_t ample = std::ceil(settings.max_connections /
                                 (kUsableShare * proxy::DescriptorBudget::of_this_process().connections));
  // The supervisor and its voter need about a quarter of the cores.
  const size_t for_connections = std::clamp(std::max(cores * 3 / 4, kOnAnyMachine), fewest, ample);
  return std::min(std::max<size_t>(settings.workers, for_connections), ipc::kMostShards);
}

Supervisor::Supervisor(node::Node& node, std::vector<std::string> shard_command, Handlers handlers,
                       const handover::Header* predecessor)
    : node_(node),
      handlers_(std::move(handlers)),
      trait_key_(identity::read_account_key(node.directories().config)),
      loaded_(setup_for(node.profile(), node.directories().state, shards_needed(node.config().gateway))),
      ticket_keys_(node.mesh(), setup_, predecessor),
      shards_(node.loop(), std::move(shard_command), shards_needed(node.config().gateway)),
      shard_config_(node, shards_),
      admission_(node, shards_, std::bind_front(&Supervisor::ban, this)),
      applications_(node, admission_, servers_, follow_applications(),
                    [this](const proxy::wire::BodyTrial& trial) {
                      wire::Orders orders;
                      *orders.add_body_trials() = trial;
                      broadcast(orders);
                    }),
      ledger_(node, encode_resolution, proxy::stored_status, proxy::read_redirect, proxy::stored_request_id,
              proxy::was_withheld),
      regulars_(node.loop(), node.directories().state / "regulars", admission_.supervisor().sources()),
      levels_(shards_.size()),
      ticker_(node.loop(), admission::kTickPeriod, [this](Instant now) { tick(now); }),
      ticket_rotation_(node.loop(), [this](Instant) { rotate_tickets(); }) {
  if (predecessor != nullptr && predecessor->has_cap()) {
    admission_.succeed(predecessor->cap());
    applications_.unconfirmed_requests().trust_previous_run();
    predecessor_lacked_ = {predecessor->lacked().begin(), predecessor->lacked().end()};
  }
  ledger_.supervise(shards_);
  shards_.on_start(std::bind_front(&Supervisor::brief, this));
  shards_.on_exit([this](ipc::ShardId shard) { levels_[shard.index] = {}; });
  shards_.on_receive(ipc::Subject::proxy, std::bind_front(&Supervisor::on_report, this));
  shards_.on_receive(ipc::Subject::body_trials, [this](size_t, const ipc::Message& message) {
    if (const auto wanted = mesh::decode<proxy::wire::BodyTrial>(as_bytes(message.bytes)))
      applications_.health().request_trial(*wanted);
  });
  admission_.on_filling = [this] { publish_room(); };
  applications_.health().on_change = [this] { share_conditions(); };
  share_conditions();
  ticket_rotation_.set(ticket_keys_.next_due());
  if (!loaded_.log_error.empty()) spdlog::error("{}", loaded_.log_error);
  node.add_need("its access log, until a reload can open it", [this] { return loaded_.log_error.empty(); });
  node.prepare_reloads(std::bind_front(&Supervisor::prepare, this));
  node.on_reload([this] { reload(); });
  node.add_needs([this] { return missing_applications(); });
  node.add_need("an answer from its name server",
                [this] { return has_started_ || servers_.resolver().has_tried_all(); });
  node.add_need("workers that answer", [this] { return shards_.all_answer(); });
  node.add_status("proxy", [this] { return status(); });
  node.add_status("detours", [this] { return detours_status(); });
  node.add_metrics([this](node::Metrics& metrics) {
    collect(metrics);
    collect_detours(metrics);
  });
}

void Supervisor::brief(ipc::ShardId shard) {
  wire::Orders orders;
  *orders.mutable_setup() = revocation_lists_.added_to(setup_);
  *orders.mutable_conditions() = conditions_;
  orders.set_partners(handlers_.partners().message());
  orders.set_trait_key(std::string(ipc::bytes_of(trait_key_)));
  shards_.send(shard.index, ipc::Subject::proxy, orders.SerializeAsString(), {usage_.fd()});
}

void Supervisor::broadcast(const wire::Orders& orders) {
  shards_.broadcast(ipc::Subject::proxy, orders.SerializeAsString());
}

void Supervisor::on_report(size_t shard, const ipc::Message& message) {
  auto report = ipc::from_bytes<ShardReport>(message.bytes);
  counts_ += report.counts;
  for (const auto& [name_hash, counts] : report.counts.proxy.services) {
    if (name_hash != 0) served_[name_hash] += counts;
  }
  levels_[shard] = report.levels;
  const Instant now = Clock::now();
  if (drain_ && report.counts.later_requests + report.counts.proxy.passed_bytes() > 0)
    drain_->on_request(now);
  const bool crowds_out_several =
      report.crowded_out != 0 && crowding_.follows_another(report.crowded_out, now);
  counts_.refused_for_room += crowds_out_several ? 1 : 0;
  if (crowds_out_several || report.counts.refused_for_room > 0) last_refusal_for_room_ = now;
}

ShardReport::Levels Supervisor::levels() const {
  ShardReport::Levels sum;
  for (const ShardReport::Levels& levels : levels_) sum += levels;
  return sum;
}

void Supervisor::prepare(const identity::Profile& profile, std::function<void(const std::string&)> done) {
  loader_.run(
      [profile, state = node_.directories().state, shards = shards_.size(), present = setup_] {
        auto next = std::make_shared<LoadedSetup>(setup_for(profile, state, shards));
        if (!next->log_error.empty()) throw Error("{}", next->log_error);
        check_replacements(present, next->setup);
        return next;
      },
      [this, done = std::move(done)](const Outcome<std::shared_ptr<LoadedSetup>>& next) {
        prepared_ = next.value.value_or(nullptr);
        done(next.error);
        prepared_.reset();
      });
}

void Supervisor::rotate_tickets() {
  renew_ticket_keys(setup_);
  ticket_keys_.take_up(setup_);
  ticket_rotation_.set(ticket_keys_.next_due());
  share_setup();
  spdlog::info("replaced the keys of session tickets");
}

void Supervisor::reload() {
  keep_applications(setup_, prepared_->setup);
  loaded_ = std::move(*prepared_);
  certificates_.update(setup_);
  revocation_lists_.take_up(loaded_);
  ticket_keys_.take_up(setup_);
  ticket_rotation_.set(ticket_keys_.next_due());
  follow_applications();
  share_setup();
  if (const size_t needed = shards_needed(node_.config().gateway); needed != shards_.size())
    spdlog::warn("this gateway keeps its {} shards until a restart, which will give it {}", shards_.size(),
                 needed);
}

const proxy::wire::Setup& Supervisor::follow_applications() {
  described_ = node_.config();
  servers_.configure(described_, node_.self().id, Clock::now());
  set_applications(setup_, described_, node_.self().id, servers_.resolver(), servers_.hidden());
  return setup_;
}

void Supervisor::share_setup() {
  set_applications(setup_, described_, node_.self().id, servers_.resolver(), servers_.hidden());
  applications_.reconfigure(setup_);
  wire::Orders orders;
  *orders.mutable_setup() = revocation_lists_.added_to(setup_);
  broadcast(orders);
  share_conditions();
  shards_.flush();  // before a reload is reported as done
}

void Supervisor::ban(const admission::Supervisor::Ban& ban) {
  const Prefix source = admission::prefix_of(ban.source);
  ++bans_;
  if (const Instant now = Clock::now(); now >= next_ban_told_) {
    next_ban_told_ = now + 1s;
    spdlog::info("{} {} for {:.0f} s: it keeps ignoring refusals ({} bans so far)",
                 ban.limit ? "limiting" : "banning", to_string(ban.source), to_seconds(ban.lifetime()),
                 bans_);
  }
  // An IPv6 source may hold a partner, for whom sites make no exception as they do for the list "protected".
  const auto is_within = [&](const Prefix& partner) { return source.contains(partner); };
  if (std::ranges::none_of(node_.config().gateway.partners, is_within))
    handlers_.on_ban(source, ban.lifetime(), ban.limit.value_or(0));
  if (ban.limit) return;
  wire::Orders orders;
  orders.add_banned_prefixes(source.to_string());
  broadcast(orders);
}

void Supervisor::drain(std::function<void()> on_drained) {
  spdlog::info("draining {} connections", admission_.connections());
  const config::GatewaySettings& settings = node_.config().gateway;
  drain_.emplace(from_seconds(settings.drain_s), from_seconds(settings.application_timeout_s), Clock::now());
  on_drained_ = std::move(on_drained);
  tick(Clock::now());
}

std::vector<bool> Supervisor::share_conditions() {
  wire::Orders orders;
  proxy::wire::Conditions& conditions = *orders.mutable_conditions();
  *conditions.mutable_ticket_keys() = ticket_keys_.usable(Clock::now());
  conditions.set_workers(shards_.size());
  conditions.set_draining(drain_ || is_dismissed_);
  conditions.set_crowded(admission_.supervisor().is_short_of_connections());
  conditions.set_closing(has_reached(Drain::Stage::closing));
  const auto findings = applications_.health().findings();
  known_addresses_.learn(findings, servers_.own());
  for (const IpAddress& address : known_addresses_.all()) conditions.add_known_addresses(address.to_string());
  const auto& services = node_.config().services;
  std::vector<bool> healthy(services.size());
  for (const auto& finding : findings) {
    const auto service = std::ranges::find(services, finding.service, &config::Service::name);
    if (finding.healthy && service != services.end()) healthy[service - services.begin()] = true;
    if (finding.healthy) continue;
    proxy::wire::Conditions::Sick& sick = *conditions.add_sick_applications();
    sick.set_service(finding.service);
    sick.set_endpoint(finding.application.to_string());
    sick.set_barred(!finding.is_last_resort);
  }
  if (conditions.SerializeAsString() != conditions_.SerializeAsString()) {
    conditions_ = conditions;
    broadcast(orders);
  }
  return healthy;
}

void Supervisor::share_partners() {
  const rollout::Partners& partners = handlers_.partners();
  if (std::exchange(partners_digest_, partners.digest()) == partners.digest()) return;
  wire::Orders orders;
  orders.set_partners(partners.message());
  broadcast(orders);
}

void Supervisor::share_backlogs() {
  wire::Orders orders;
  for (const Endpoint& application : applications_.unconfirmed_requests().backlogged())
    orders.add_backlogged_applications(application.to_string());
  if (orders.backlogged_applications_size() > 0) broadcast(orders);
}

void Supervisor::advance_drain(Instant now) {
  const bool has_site = !node_.mesh().peers(config::Role::site).empty();
  has_had_site_ |= has_site;
  if (!drain_) return;
  const ShardReport::Levels all = levels();
  if (all.transferring > 0) drain_->on_transfer(now);
  const size_t lingering = has_reached(Drain::Stage::shutting) ? all.lingering : 0;
  if (all.awaiting_outcome + lingering > 0) drain_->on_open_outcome(now);
  // Once the last session with a site has ended, no client can be heard or answered.
  const size_t clients = has_had_site_ && !has_site ? 0 : admission_.connections();
  drain_->tick(now, clients + all.requests + all.at_applications + lingering);  // guests too
  // The settings bound a drain, and the unit cannot know them.
  sd_notify(0, "EXTEND_TIMEOUT_USEC=60000000");
}

void Supervisor::offer_room(const std::vector<bool>& healthy) {
  const double most_connections =
      std::min<double>(node_.config().gateway.max_connections, shards_.size() * connections_per_shard());
  const bool serves = has_started_ && shards_.ready_count() > 0;
  const bool shut = !serves || is_shut_ || std::ranges::count(healthy, true) == 0 ||
                    has_reached(Drain::Stage::shutting) || admission_.connections() >= most_connections;
  const bool takes_requests =
      serves && !is_shut_ && !is_dismissed_ && !has_reached(Drain::Stage::shutting) && ledger_.available();
  // Guests use its share while it waits for its own clients, and are no reason to wait.
  const bool stays = !drain_ || admission_.connections() > 0;
  // Connections are not spread quite evenly over the shards, and some rest in their pools.
  const double descriptors = 0.8 * shards_.size() * proxy::DescriptorBudget::of_this_process().applications;
  std::vector<double> kept;
  kept.reserve(healthy.size());
  for (const proxy::wire::Service& service : setup_.services())
    kept.push_back(
        proxy::kept_for_a_service(descriptors, setup_.services_size(), admission_.in_flight(service.name())));
  const double left = descriptors - std::reduce(kept.begin(), kept.end());
  static const size_t ports = count_local_ports();
  std::vector<double> places = places_by_ports(setup_, ports);
  for (size_t index = 0; index < places.size(); ++index)
    places[index] = std::min(places[index], kept[index] + std::max(left, 0.0));
  admission_.supervisor().set_conditions(
      {.healthy = healthy,
       .places = std::move(places),
       .withdrawn = shut || drain_ || !takes_requests,
       .draining = drain_ || is_dismissed_,
       .takes_guests = takes_requests && stays && levels().congested == 0,
       .lends = !is_shut_ && !applications_.unconfirmed_requests().doubts_previous_run(),
       .is_exempt = [this](const IpAddress& client) {
         return is_partner(client, handlers_.partners(), node_.config().gateway);
       }});
  admission_.tick();  // so that the shards know of a recovery before the clients that it invites
  flows::Room room = shut ? flows::Room() : admission_.supervisor().room();
  std::vector<bool> open = healthy;
  for (size_t index = 0; index < open.size(); ++index)
    open[index] = healthy[index] && !admission_.supervisor().passes_on(index);
  if (!shut) room.closed_services = closed_services(node_.config(), setup_, open);
  if (room.takes_regulars && room.bearable < 1) {
    if (const auto regulars = regulars_.for_sites(node_.config(), Clock::now()))
      handlers_.on_regulars(*regulars);
  }
  const std::vector<std::string> missing = missing_applications();
  lacks_ = {missing.begin(), missing.end()};
  if (!serves) lacks_.insert("shards");
  if (!ledger_.available()) lacks_.insert("the ledger");
  if (admission_.supervisor().share().total() == 0) lacks_.insert("a share");
  can_serve_ =
      std::ranges::includes(predecessor_lacked_, lacks_) || (takes_requests && admission_.hosts() > 0);
  room_ = std::move(room);
  publish_room();
}

void Supervisor::publish_room() {
  std::vector<bool> has_places(node_.config().services.size());
  for (size_t index = 0; index < has_places.size(); ++index)
    has_places[index] = !admission_.supervisor().is_filling(index, Clock::now());
  room_.filling_services = closed_services(node_.config(), setup_, has_places);
  handlers_.on_room(room_);
}

void Supervisor::tick(Instant now) {
  is_dismissed_ =
      dismissal_.is_in_force(now) || handlers_.lacks_request_rules() || (is_leaving_ && can_move_clients());
  if (servers_.poll(now)) share_setup();
  has_started_ |= shards_.ready_count() == shards_.size() && servers_.resolver().has_tried_all();
  advance_drain(now);
  for (const Prefix& source : handlers_.take_unbanned())
    admission_.supervisor().sources().pardon(admission::source_of(source.address(), source.length()), now);
  share_partners();
  share_backlogs();
  offer_room(share_conditions());
  if (on_drained_ && has_reached(Drain::Stage::over)) std::exchange(on_drained_, nullptr)();
}

}  // namespace seawall::gateway
