#include "proxy/worker/server.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "base/error.hpp"
#include "proxy/descriptor_budget.hpp"
#include "proxy/tcp/passthrough.hpp"
#include "proxy/worker/hiding_setup.hpp"

namespace seawall::proxy {

constexpr Duration kSweepPeriod = 250ms;
constexpr int kVerdictsPerTurn = 64;

Server::Server(Loop& loop, Admitter& admitter, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      context_{admitter},
      sweeper_(loop, [this](Instant now) { sweep(now); }),
      watch_(loop, context_.poller.fd(), [this] { take_turn(); }) {
  admitter.decided.on_added = [this] { request_turn(); };
  context_.poller.on_work = [this] { request_turn(); };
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
  wake_decided();
  finish_turn();
  if (context_.poller.has_queue() || !context_.admitter.decided.queue.empty()) request_turn();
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
  context_.most_held_bytes = setup.most_held_bytes();
  context_.application_timeout = from_seconds(setup.application_timeout_s());
  try {
    context_.access_log.open(setup.access_log());
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
  const size_t connections_each = DescriptorBudget::of_this_process().applications / setup.services_size();
  for (const wire::Service& service : setup.services()) {
    std::vector<Endpoint> applications;
    for (const std::string& text : service.applications())
      applications.push_back(Endpoint::parse(text).value());
    services_[service.name()] = std::make_shared<Service>(
        service.name(), Endpoint::parse(service.endpoint()).value(), client_tls(service),
        make_hider(setup, service),
        Pool(context_.poller, applications, application_tls(service), connections_each),
        KeyPolicy(service.keys()), nullptr,
        service.has_passthrough() ? std::optional(service.passthrough()) : std::nullopt);
  }
  name_services(setup);
  apply_conditions();
}

void Server::name_services(const wire::Setup& setup) {
  for (auto& [endpoint, hosts] : virtual_hosts_) hosts.clear();
  std::set<Endpoint> named;
  for (const wire::Service& declared : setup.services()) {
    VirtualHosts::Slot& service = services_.at(declared.name());
    VirtualHosts& hosts = virtual_hosts_[service->endpoint];
    if (declared.hosts().empty()) hosts.add("", service);
    for (const std::string& host : declared.hosts()) hosts.add(host, service);
    if (!declared.hosts().empty()) named.insert(service->endpoint);
  }
  // Also those that a reload has removed, whose connections must not reach a name that another has now.
  for (const auto& [name, service] : services_) {
    if (named.contains(service->endpoint)) service->virtual_hosts = &virtual_hosts_[service->endpoint];
  }
}

void Server::set_conditions(wire::Conditions conditions) {
  context_.conditions = std::move(conditions);
  apply_conditions();
}

void Server::apply_conditions() {
  for (const auto& [name, service] : services_) {
    std::map<Endpoint, Pool::Health> health;
    for (const auto& sick : context_.conditions.sick_applications()) {
      if (sick.service() != name) continue;
      health[Endpoint::parse(sick.endpoint()).value()] =
          sick.barred() ? Pool::Health::barred : Pool::Health::sick;
    }
    service->pool.set_health(std::move(health));
    std::vector<std::string> ticket_keys;
    for (const auto& key : context_.conditions.ticket_keys().keys()) {
      if (key.service() == name) ticket_keys.push_back(key.secret());
    }
    if (service->tls) service->tls->accept_tickets(std::move(ticket_keys));
  }
  for (const Seat& seat : seats_) {
    if (seat.connection) seat.connection->fiber().wake();
  }
  request_turn();
}

void Server::adopt(std::uint64_t number, const std::string& service, const Endpoint& client,
                   std::unique_ptr<Transport> transport) {
  if (free_seats_.empty()) free_seats_.push_back(&seats_.emplace_back());
  Seat& seat = *free_seats_.back();
  free_seats_.pop_back();
  seat.number = number;
  if (VirtualHosts::Slot& slot = services_.at(service); slot->passthrough) {
    seat.connection =
        std::make_unique<Passthrough>(context_, slot, client, std::move(transport), seat, ended_);
  } else {
    seat.connection =
        std::make_unique<Connection>(context_, slot, client.address, std::move(transport), seat, ended_);
  }
  sweeper_.set_no_later_than(Clock::now() + kSweepPeriod);
  request_turn();
}

void Server::receive(const detour::wire::Parcel& parcel) {
  context_.pipes.receive(parcel, std::bind_front(&Server::receive_guest, this));
  sweeper_.set_no_later_than(Clock::now() + kSweepPeriod);
  request_turn();
}

void Server::ban(const IpAddress& source) {
  if (connections() > 0) newly_banned_.insert(source);
}

void Server::evict(std::uint64_t number) {
  if (connections() > 0) newly_evicted_.insert(number);
}

void Server::receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening) {
  const auto service = services_.find(opening.service());
  const size_t address_bytes = opening.client_address().size();
  if (service == services_.end() || service->second->passthrough ||
      (address_bytes != 4 && address_bytes != 16))
    return pipe->close(to_string(Refusal::no_application));
  auto guest = std::make_unique<Guest>(context_, service->second, std::move(pipe), opening, ended_guests_);
  const Guest* key = guest.get();
  guests_.emplace(key, std::move(guest));
}

void Server::sweep(Instant now) {
  for (const auto& [key, guest] : guests_) guest->fiber().wake_if_due(now);
  for (const Seat& seat : seats_) {
    if (!seat.connection) continue;
    if (!newly_banned_.empty() && newly_banned_.contains(seat.connection->client_address()))
      seat.connection->ban();
    if (!newly_evicted_.empty() && newly_evicted_.contains(seat.number)) seat.connection->evict();
    if (now >= seat.deadline) seat.connection->fiber().wake_if_due(now);
  }
  newly_banned_.clear();
  newly_evicted_.clear();
  bool is_busy = connections() > 0 || !guests_.empty();
  for (const auto& [name, service] : services_) {
    service->pool.close_stale(now);
    is_busy |= service->pool.connections() > 0;
  }
  context_.access_log.flush();
  request_turn();
  if (is_busy) sweeper_.set(now + kSweepPeriod);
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
}

}  // namespace seawall::proxy
