#include "proxy/worker/server.hpp"

#include <set>

#include "proxy/descriptor_budget.hpp"
#include "proxy/tcp/passthrough.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kSweepPeriod = 250ms;
constexpr int kVerdictsPerTurn = 64;
constexpr int kReviewsPerTurn = 32;
constexpr int kWakingsPerTurn = 256;
constexpr Duration kLagPeriod = 25ms;

/// A name may have passed to another service, and so may an address.
bool succeeds(const wire::Service& next, const Service& old) {
  return std::ranges::any_of(endpoints_of(next), std::bind_front(&Service::is_at, &old)) &&
         next.has_passthrough() == old.passthrough.has_value() &&
         (next.name() == old.name || next.keys().former().service() == old.name ||
          std::ranges::count(next.former_names(), old.name) > 0);
}

/// While nodes differ in their description, its home may have let in a client that this gateway would not.
bool takes_guest(const Service& service, const detour::wire::Opening& opening) {
  const auto is_address = [](const std::string& bytes) { return bytes.size() == 4 || bytes.size() == 16; };
  const bool is_trusted =
      !service.tls || !service.tls->asks_for_certificate() ||
      (opening.certificate_chain().empty() ? opening.has_certificate_subject()
                                           : service.tls->trusts(opening.certificate_chain()));
  return !service.passthrough && is_address(opening.client_address()) &&
         std::ranges::all_of(opening.hidden_addresses(), is_address) &&
         (opening.hidden_addresses().empty() || service.hider.is_on()) &&
         (opening.endpoint().empty() ||
          service.is_at(Endpoint::parse(opening.endpoint()).value_or(Endpoint()))) &&
         is_trusted;
}

}  // namespace

Server::Server(Loop& loop, Admitter& admitter, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      context_{admitter},
      sweeper_(loop, [this](Instant now) { sweep(now); }),
      alarm_(loop,
             [this](Instant now) {
               context_.alarms.ring(now);
               request_turn();
             }),
      watch_(loop, context_.poller.fd(), [this] { take_turn(); }) {
  admitter.decided.on_added = [this] { request_turn(); };
  context_.poller.on_work = [this] { request_turn(); };
  context_.pacer.on_waiting = [this] { request_turn(); };
}

Server::~Server() {
  context_.admitter.decided.on_added = [] {};
  context_.access_log.flush();
}

void Server::request_turn() {
  if (std::exchange(turn_is_coming_, true)) return;
  post(loop_, lifetime_.guard([this] {
    turn_is_coming_ = false;
    take_turn();
  }));
}

void Server::take_turn() {
  context_.poller.poll({});
  review_connections();
  wake_some_connections();
  wake_decided();
  context_.pacer.serve(context_.poller.has_queue());
  context_.wakeups.run();
  finish_turn();
  if (context_.poller.has_queue() || !context_.admitter.decided.queue.empty() || !unreviewed_.empty() ||
      unwoken_ > 0 || !context_.wakeups.empty() || context_.pacer.next() == Instant())
    request_turn();
}

// After a stall, thousands come at once. Were all begun together, each would open its own connection to the
// application, and the search for free ports would take longer than the requests.
void Server::wake_decided() {
  std::deque<Ticket*>& queue = context_.admitter.decided.queue;
  for (int i = 0; i < kVerdictsPerTurn && !queue.empty(); ++i) {
    Ticket* ticket = queue.front();
    queue.pop_front();
    if (ticket != nullptr) ticket->wake();
  }
}

void Server::set_up(const wire::Setup& setup) {
  context_.idle_timeout = from_seconds(setup.idle_timeout_s());
  context_.application_timeout = from_seconds(setup.application_timeout_s());
  context_.access_log.open(setup.access_log());
  set_up_hiding(setup);
  const auto descriptors = static_cast<double>(DescriptorBudget::of_this_process().applications);
  const auto connections_each =
      static_cast<size_t>(kept_for_a_service(descriptors, setup.services_size(), 1));
  const auto before = std::exchange(services_, {});
  absl::flat_hash_map<const Service*, std::shared_ptr<Service>> successors;
  std::map<Endpoint, std::shared_ptr<Service>> by_endpoint;
  for (const wire::Service& declared : setup.services()) {
    const auto service = services_[declared.name()] = make_service(declared, connections_each);
    service->pool.count_spare = [this, descriptors] {
      double left = descriptors;
      for (const auto& [name, each] : services_)
        left -= std::floor(kept_for_a_service(descriptors, services_.size(), each->pool.connections()));
      return static_cast<size_t>(std::max(left, 0.0));
    };
    for (const Endpoint& endpoint : service->endpoints) {
      if (!service->passthrough) by_endpoint[endpoint] = service;
    }
    for (const auto& [name, old] : before) {
      if (succeeds(declared, *old) && (name == declared.name() || !successors.contains(old.get())))
        successors[old.get()] = service;
    }
  }
  for (const auto& [name, old] : before) {
    if (const auto& successor = successors[old.get()]) successor->pool.succeed(old->pool);
  }
  name_services(setup);
  unreviewed_.clear();
  absl::flat_hash_set<const Service*> in_use;
  for (Seat& seat : seats_) {
    if (!seat.connection) continue;
    const Service& old = seat.connection->service();
    const Endpoint reached = old.endpoint_for(seat.connection->client_address());
    const auto& successor = seat.connection->awaits_name() ? by_endpoint[reached] : successors[&old];
    seat.connection->follow(successor && successor->is_at(reached) ? successor : nullptr);
    in_use.insert(&seat.connection->service());
    seat.connection->is_idle() ? unreviewed_.push_back(&seat) : unreviewed_.push_front(&seat);
  }
  // A request may hold its version for days, and has no use for the revocation lists.
  for (const auto& [name, old] : before) {
    if (!in_use.contains(old.get())) old->tls.reset();
  }
  apply_conditions();
  wake_connections();
}

std::shared_ptr<Service> Server::make_service(const wire::Service& declared, size_t most_connections) {
  std::vector<Endpoint> applications;
  for (const std::string& text : declared.applications())
    applications.push_back(Endpoint::parse(text).value());
  auto service = std::make_shared<Service>(
      declared.name(), endpoints_of(declared), client_tls(declared), hiders_.of(declared.name()),
      Pool(context_.poller, applications, application_tls(declared), most_connections, declared),
      KeyPolicy(declared.keys()), nullptr,
      declared.has_passthrough() ? std::optional(declared.passthrough()) : std::nullopt,
      declared.count_on_ack() && !declared.application_http2(), declared.http2(),
      declared.application_http2());
  service->former_names.assign(declared.former_names().begin(), declared.former_names().end());
  service->pool.request_trial = [this, name = declared.name()](const Endpoint& application) {
    wire::BodyTrial wanted;
    wanted.set_service(name);
    wanted.set_application(application.to_string());
    handlers_.on_trial_wanted(std::move(wanted));
  };
  versions_.emplace_back(service);
  return service;
}

// An application that has been taken out goes on with the answers and streams that it has begun.
void Server::set_up_hiding(wire::Setup setup) {
  std::erase_if(versions_, [](const auto& version) { return version.expired(); });
  for (const auto& version : versions_) {
    for (const Endpoint& application : version.lock()->pool.applications())
      setup.add_hidden_addresses(application.address.to_string());
  }
  hiders_.set_up(setup);
}

// Each may have a certificate to verify. One that brings a request does not wait for its turn.
void Server::review_connections() {
  for (int i = 0; i < kReviewsPerTurn && !unreviewed_.empty(); ++i, unreviewed_.pop_front()) {
    if (const auto& connection = unreviewed_.front()->connection) connection->review(Clock::now());
  }
}

void Server::name_services(const wire::Setup& setup) {
  for (auto& [endpoint, hosts] : virtual_hosts_) hosts.clear();
  std::set<Endpoint> named;
  for (const wire::Service& declared : setup.services()) {
    VirtualHosts::Slot& service = services_.at(declared.name());
    for (const Endpoint& endpoint : service->endpoints) {
      VirtualHosts& hosts = virtual_hosts_[endpoint];
      if (declared.hosts().empty()) hosts.add("", service);
      for (const std::string& host : declared.hosts()) hosts.add(host, service);
      if (!declared.hosts().empty()) named.insert(endpoint);
    }
  }
  for (const auto& [name, service] : services_) {
    const Endpoint& endpoint = service->endpoints.front();
    if (named.contains(endpoint)) service->virtual_hosts = &virtual_hosts_[endpoint];
  }
}

void Server::set_conditions(wire::Conditions conditions) {
  const wire::Conditions& now = context_.conditions;
  const wire::Conditions before = std::exchange(context_.conditions, std::move(conditions));
  apply_conditions();
  if (now.draining() != before.draining() || now.closing() != before.closing())
    drain_stage_since_ = Clock::now();
  if (now.draining() != before.draining() || now.closing() != before.closing() ||
      now.crowded() != before.crowded())
    wake_connections();
}

void Server::apply_conditions() {
  hiders_.set_conditions(context_.conditions);
  context_.servers_in_use.clear();
  for (const auto& [name, service] : services_) {
    std::map<Endpoint, Pool::Health> health;
    for (const auto& sick : context_.conditions.sick_applications()) {
      if (sick.service() != name) continue;
      health[Endpoint::parse(sick.endpoint()).value()] =
          sick.barred() ? Pool::Health::barred : Pool::Health::sick;
    }
    service->pool.set_health(std::move(health));
    const std::set<Endpoint>& in_use = context_.servers_in_use[name] = service->pool.in_use();
    for (const std::string& former : service->former_names) context_.servers_in_use.emplace(former, in_use);
    std::vector<std::string> ticket_keys;
    for (const auto& key : context_.conditions.ticket_keys().keys()) {
      if (key.service() == name) ticket_keys.push_back(key.secret());
    }
    if (service->tls) service->tls->accept_tickets(std::move(ticket_keys));
  }
}

void Server::wake_connections() {
  unwoken_ = seats_.size();
  wake_some_connections();
  request_turn();
}

void Server::wake_some_connections() {
  for (int i = 0; i < kWakingsPerTurn && unwoken_ > 0; ++i) {
    if (const auto& connection = seats_[--unwoken_].connection) connection->fiber().wake();
  }
}

void Server::adopt(std::uint64_t number, const std::string& service, const Endpoint& client,
                   std::unique_ptr<Transport> transport, bool is_exempt, const parked::Connection* inherited,
                   UniqueFd application) {
  if (free_seats_.empty()) free_seats_.push_back(&seats_.emplace_back());
  Seat& seat = *free_seats_.back();
  free_seats_.pop_back();
  seat.number = number;
  seat.is_exempt = is_exempt;
  seat.predates_drain = !context_.conditions.draining();
  if (VirtualHosts::Slot& slot = services_.at(service); slot->passthrough) {
    seat.connection = std::make_unique<Passthrough>(context_, slot, client, is_exempt, std::move(transport),
                                                    seat, ended_, inherited, std::move(application));
  } else {
    seat.connection =
        std::make_unique<Connection>(context_, slot, client.address, is_exempt, std::move(transport), seat,
                                     ended_, inherited, std::move(application));
  }
  if (is_holding_) seat.connection->set_held(true);
  if (inherited != nullptr) unreviewed_.push_back(&seat);
  sweeper_.set_no_later_than(Clock::now() + kSweepPeriod);
  request_turn();
}

void Server::receive(const detour::wire::Parcel& parcel) {
  context_.pipes.receive(parcel, std::bind_front(&Server::receive_guest, this));
  sweeper_.set_no_later_than(Clock::now() + kSweepPeriod);
  request_turn();
}

void Server::ban(const Prefix& source) {
  if (connections() > 0) newly_banned_[source.length()].insert(source);
}

void Server::evict(std::uint64_t number, bool must_hurry) {
  if (connections() > 0) newly_evicted_[number] |= must_hurry;
}

void Server::spare(std::span<const std::uint64_t> numbers, Instant until) {
  const absl::flat_hash_set<std::uint64_t> spared(numbers.begin(), numbers.end());
  for (Seat& seat : seats_) {
    if (spared.contains(seat.number)) seat.spared_until = until;
  }
}

void Server::on_backlog(const Endpoint& application) {
  for (const auto& [name, service] : services_) service->pool.give_up_one(application);
}

void Server::on_trial(const wire::BodyTrial& trial) {
  if (const auto service = services_.find(trial.service()); service != services_.end())
    service->second->pool.on_trial(trial);
}

void Server::receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening) {
  // Only one of the two gateways may have reloaded a new name.
  const auto is_renamed = [&](const auto& entry) {
    return entry.first == opening.former_service() ||
           std::ranges::count(entry.second->former_names, opening.service()) > 0;
  };
  auto service = services_.find(opening.service());
  if (service == services_.end() && std::ranges::count_if(services_, is_renamed) == 1)
    service = std::ranges::find_if(services_, is_renamed);
  if (is_holding_ || service == services_.end() || !takes_guest(*service->second, opening))
    return pipe->close(to_string(Refusal::no_application));
  auto guest = std::make_unique<Guest>(context_, service->second, std::move(pipe), opening, ended_guests_);
  const Guest* key = guest.get();
  guests_.emplace(key, std::move(guest));
}

void Server::sweep(Instant now) {
  sweep_for_drain(now);
  for (const auto& [key, guest] : guests_) guest->fiber().wake_if_due(now);
  for (const Seat& seat : seats_) {
    if (!seat.connection) continue;
    for (const auto& [length, sources] : newly_banned_) {
      const IpAddress& client = seat.connection->client_address();
      if (!seat.is_exempt && length <= client.bit_count() && sources.contains({client, length}))
        seat.connection->ban();
    }
    if (!newly_evicted_.empty() && newly_evicted_.contains(seat.number))
      seat.connection->evict(newly_evicted_[seat.number]);
    if (now >= seat.review_at) seat.connection->review(now);
    if (now >= seat.deadline) seat.connection->fiber().wake_if_due(now);
  }
  newly_banned_.clear();
  newly_evicted_.clear();
  context_.abandoned.sweep();
  context_.lingering.sweep(now);
  context_.sockets.measure();
  context_.frame_budgets.sweep(now);
  context_.pacer.sweep(now);
  bool is_busy = connections() > 0 || !guests_.empty() || !context_.abandoned.empty();
  for (const auto& [name, service] : services_) {
    service->pool.close_stale(now);
    is_busy |= service->pool.connections() > 0;
  }
  context_.access_log.flush();
  request_turn();
  if (is_busy || !context_.lingering.empty()) sweeper_.set(now + kSweepPeriod);
  handlers_.on_sweep(now);
}

void Server::finish_turn() {
  for (Seat* seat : std::exchange(ended_, {})) {
    seat->connection.reset();
    free_seats_.push_back(seat);
    handlers_.on_closed(seat->number);
  }
  for (const Guest* guest : std::exchange(ended_guests_, {})) guests_.erase(guest);
  for (detour::wire::Parcel& parcel : context_.pipes.take_parcels()) handlers_.on_parcel(std::move(parcel));
  for (const Instant next : {context_.alarms.next(), context_.pacer.next()}) {
    if (next != Fiber::kNever && next != Instant()) alarm_.set_no_later_than(next);
  }
  if (context_.poller.handshake_lag() >= kLagPeriod && Clock::now() >= next_lag_told_) {
    next_lag_told_ = Clock::now() + kLagPeriod;
    handlers_.on_handshake_lag(context_.poller.handshake_lag());
  }
}

}  // namespace seawall::proxy
