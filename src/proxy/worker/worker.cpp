#include "proxy/worker/worker.hpp"

#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/cadence.hpp"
#include "base/error.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kSweepPeriod = 250ms;
constexpr Duration kTurnPeriod = 500us;
/// A backlog of handshakes is reported several times in each tick of admission.
constexpr Duration kLagPeriod = 25ms;
constexpr int kRulingsPerTurn = 64;
constexpr int kReviewsPerTurn = 32;

void drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> none{};
  check_errno(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up new privileges");
  check_errno(syscall(SYS_capset, &header, none.data()), "give up capabilities");
}

/// A name may have passed to another service, and so may an address.
bool succeeds(const wire::Service& next, const Service& old) {
  return Endpoint::parse(next.endpoint()) == old.endpoint &&
         (next.name() == old.name || next.keys().former().service() == old.name);
}

/// While nodes differ in their description, its home may have let in a client that this gateway would not.
bool takes_guest(const Service& service, const detour::wire::Opening& opening) {
  const auto is_address = [](const std::string& bytes) { return bytes.size() == 4 || bytes.size() == 16; };
  const bool is_trusted =
      !service.tls || !service.tls->asks_for_certificate() ||
      (opening.certificate_chain().empty() ? opening.has_certificate_subject()
                                           : service.tls->trusts(opening.certificate_chain()));
  return is_address(opening.client_address()) &&
         std::ranges::all_of(opening.hidden_addresses(), is_address) &&
         (opening.hidden_addresses().empty() || service.hider.is_on()) &&
         (opening.endpoint().empty() || Endpoint::parse(opening.endpoint()) == service.endpoint) &&
         is_trusted;
}

}  // namespace

Worker::Worker(UniqueFd channel)
    : channel_(context_.poller, std::move(channel), [this](std::string_view bytes) { on_message(bytes); }) {}

void Worker::run() {
  Instant next_sweep = Clock::now();
  Cadence turns(kTurnPeriod);
  while (channel_.is_open()) {
    const bool is_behind = !rulings_.empty() || !unreviewed_.empty() || context_.poller.has_queue();
    if (!is_behind) std::this_thread::sleep_until(turns.next());
    const Instant next = std::min(next_sweep, context_.alarms.next());
    turns.beat(context_.poller.poll(is_behind ? 0s : next - Clock::now()));
    context_.alarms.ring(Clock::now());
    review_connections();
    obey_rulings();
    if (const Instant now = Clock::now(); now >= next_sweep) {
      sweep(now);
      next_sweep = now + kSweepPeriod;
    }
    finish_turn();
  }
}

void Worker::on_message(std::string_view bytes) {
  if (!inbox_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) throw Error("garbled channel");
  if (inbox_.has_setup()) set_up(inbox_.setup());
  if (inbox_.has_conditions()) context_.conditions = inbox_.conditions();
  if (inbox_.has_setup() || inbox_.has_conditions()) apply_conditions();
  for (wire::Ruling& ruling : *inbox_.mutable_rulings()) rulings_.push_back(std::move(ruling));
  for (const wire::Adoption& adoption : inbox_.adoptions()) adopt(adoption);
  for (const detour::wire::Parcel& parcel : inbox_.parcels())
    context_.pipes.receive(parcel, std::bind_front(&Worker::receive_guest, this));
  for (const std::uint64_t number : inbox_.evicted_connections()) newly_evicted_[number] = false;
  for (const std::uint64_t number : inbox_.hurried_connections()) newly_evicted_[number] = true;
  for (const std::string& application : inbox_.backlogged_applications()) {
    for (const auto& [name, service] : services_)
      service->pool.give_up_one(Endpoint::parse(application).value());
  }
  for (const wire::BodyTrial& trial : inbox_.body_trials()) {
    if (const auto service = services_.find(trial.service()); service != services_.end())
      service->second->pool.on_trial(trial);
  }
  for (const std::string& address : inbox_.banned_addresses()) {
    newly_banned_.insert(IpAddress::from_bytes(as_bytes(address)));
  }
}

// After a stall, thousands come at once. Were all begun together, each would open its own connection to the
// application, and the search for free ports would take longer than the requests.
void Worker::obey_rulings() {
  for (int i = 0; i < kRulingsPerTurn && !rulings_.empty(); ++i, rulings_.pop_front())
    context_.uplink.on_ruling(rulings_.front());
}

void Worker::set_up(const wire::Setup& setup) {
  context_.idle_timeout = from_seconds(setup.idle_timeout_s());
  context_.application_timeout = from_seconds(setup.application_timeout_s());
  context_.access_log.open(setup.access_log());
  set_up_hiding(setup);
  const size_t connections_each = DescriptorBudget::of_this_process().applications / setup.services_size();
  const auto before = std::exchange(services_, {});
  absl::flat_hash_map<const Service*, std::shared_ptr<Service>> successors;
  for (const wire::Service& service : setup.services()) {
    std::vector<Endpoint> applications;
    for (const std::string& text : service.applications())
      applications.push_back(Endpoint::parse(text).value());
    services_[service.name()] =
        std::make_shared<Service>(service.name(), Endpoint::parse(service.endpoint()).value(),
                                  client_tls(service), hiders_.of(service.name()),
                                  Pool(context_.poller, applications, application_tls(service),
                                       connections_each, service.expect_continue()),
                                  KeyPolicy(service.keys()));
    services_[service.name()]->pool.request_trial = [this,
                                                     name = service.name()](const Endpoint& application) {
      wire::BodyTrial& wanted = *context_.uplink.outbox().add_wanted_trials();
      wanted.set_service(name);
      wanted.set_application(application.to_string());
    };
    versions_.emplace_back(services_[service.name()], applications);
    for (const auto& [name, old] : before) {
      if (!succeeds(service, *old)) continue;
      successors[old.get()] = services_[service.name()];
      services_[service.name()]->pool.succeed(old->pool);
    }
  }
  unreviewed_.clear();
  for (Seat& seat : seats_) {
    if (!seat.connection) continue;
    seat.connection->follow(successors[&seat.connection->service()]);
    seat.connection->is_idle() ? unreviewed_.push_back(&seat) : unreviewed_.push_front(&seat);
  }
}

// An application that has been taken out goes on with the answers and streams that it has begun.
void Worker::set_up_hiding(wire::Setup setup) {
  std::erase_if(versions_, [](const auto& version) { return version.first.expired(); });
  for (const auto& [version, applications] : versions_) {
    for (const Endpoint& application : applications)
      setup.add_hidden_addresses(application.address.to_string());
  }
  hiders_.set_up(setup);
}

// Each may have a certificate to verify. One that brings a request does not wait for its turn.
void Worker::review_connections() {
  for (int i = 0; i < kReviewsPerTurn && !unreviewed_.empty(); ++i, unreviewed_.pop_front()) {
    if (const auto& connection = unreviewed_.front()->connection) connection->review(Clock::now());
  }
}

void Worker::apply_conditions() {
  hiders_.set_conditions(context_.conditions);
  for (const auto& [name, service] : services_) {
    std::map<Endpoint, Pool::Health> health;
    for (const auto& sick : context_.conditions.sick_applications()) {
      if (sick.service() != name) continue;
      health[Endpoint::parse(sick.endpoint()).value()] =
          sick.barred() ? Pool::Health::barred : Pool::Health::sick;
    }
    service->pool.set_health(std::move(health));
  }
  for (const Seat& seat : seats_) {
    if (seat.connection) seat.connection->fiber().wake();
  }
}

void Worker::adopt(const wire::Adoption& adoption) {
  if (free_seats_.empty()) free_seats_.push_back(&seats_.emplace_back());
  Seat& seat = *free_seats_.back();
  free_seats_.pop_back();
  seat.number = adoption.connection();
  seat.connection = std::make_unique<Connection>(context_, services_.at(adoption.service()), adoption,
                                                 channel_.take_socket(), seat, ended_);
}

void Worker::receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening) {
  const auto service = services_.find(opening.service());
  if (service == services_.end() || !takes_guest(*service->second, opening))
    return pipe->close(to_string(Refusal::no_application));
  auto guest = std::make_unique<Guest>(context_, service->second, std::move(pipe), opening, ended_guests_);
  const Guest* key = guest.get();
  guests_.emplace(key, std::move(guest));
}

void Worker::sweep(Instant now) {
  for (const auto& [key, guest] : guests_) {
    if (context_.conditions.draining() && guest->holds_drain(context_.conditions))
      context_.uplink.outbox().set_transferring(true);
    guest->fiber().wake_if_due(now);
  }
  for (const Seat& seat : seats_) {
    if (!seat.connection) continue;
    if (!newly_banned_.empty() && newly_banned_.contains(seat.connection->client_address()))
      seat.connection->ban();
    if (!newly_evicted_.empty() && newly_evicted_.contains(seat.number))
      seat.connection->evict(newly_evicted_[seat.number]);
    if (now >= seat.review_at) seat.connection->review(now);
    if (context_.conditions.draining() && !context_.uplink.outbox().transferring())
      context_.uplink.outbox().set_transferring(seat.connection->holds_drain());
    if (now >= seat.deadline) seat.connection->fiber().wake_if_due(now);
  }
  newly_banned_.clear();
  newly_evicted_.clear();
  for (const auto& [name, service] : services_) service->pool.close_stale(now);
  context_.abandoned.sweep();
  context_.sockets.measure();
  context_.access_log.flush();
  const Counters counted = std::exchange(context_.counters, {});
  context_.uplink.outbox().mutable_counts()->Assign(counted.values.begin(), counted.values.end());
}

void Worker::finish_turn() {
  for (Seat* seat : std::exchange(ended_, {})) {
    seat->connection.reset();
    free_seats_.push_back(seat);
    context_.uplink.outbox().add_closed_connections(seat->number);
  }
  for (const Guest* guest : std::exchange(ended_guests_, {})) guests_.erase(guest);
  for (detour::wire::Parcel& parcel : context_.pipes.take_parcels())
    *context_.uplink.outbox().add_parcels() = std::move(parcel);
  if (const Instant now = Clock::now();
      context_.poller.handshake_lag() >= kLagPeriod && now >= next_lag_told_) {
    next_lag_told_ = now + kLagPeriod;
    context_.uplink.outbox().set_handshake_lag_ms(context_.poller.handshake_lag() / 1ms);
  }
  if (const auto message = context_.uplink.take_message()) channel_.send(*message);
}

void run_worker_process() {
  // A signal to the whole process group is for the main process, which drains its workers.
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, SIG_IGN);
  prctl(PR_SET_NAME, "seawall-worker");
  // A waking worker then does not preempt the main process, which every request needs, and finds more to do.
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_BATCH, &no_priority);
  drop_capabilities();
  Worker(UniqueFd(STDIN_FILENO)).run();
}

}  // namespace seawall::proxy
