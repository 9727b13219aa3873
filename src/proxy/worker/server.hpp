// The proxy in one shard: it takes clients' connections and other gateways' requests, and does all of TLS and
// HTTP for them, on the shard's loop.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "base/loop.hpp"
#include "proxy/h1/connection.hpp"
#include "proxy/worker/guest.hpp"
#include "proxy/worker/hiding_setup.hpp"

namespace seawall::proxy {

class Server {
 public:
  struct Handlers {
    /// Once for each adopted connection, after its transport has been destroyed.
    std::function<void(std::uint64_t number)> on_closed;
    /// What its pipes have to say to another gateway.
    std::function<void(detour::wire::Parcel)> on_parcel = [](auto&&) {};
    /// Four times a second while it has any connection, and once after the last has gone.
    std::function<void(Instant now)> on_sweep = [](Instant) {};
    /// How long the oldest handshake has waited for its turn, several times in each tick of admission.
    std::function<void(Duration lag)> on_handshake_lag = [](Duration) {};
    /// Asks whether an application skips unread bodies. The result goes to on_trial() in every shard.
    std::function<void(wire::BodyTrial)> on_trial_wanted = [](auto&&) {};
  };

  /// `admitter` must outlive it.
  Server(Loop& loop, Admitter& admitter, Handlers handlers);
  ~Server();

  /// Has it share its budgets with the gateway's other shards. Call it first.
  void join(UniqueFd usage, size_t shard, size_t workers) {
    context_.usage.join(std::move(usage), shard);
    context_.usage.workers = workers;
  }
  void set_up(const wire::Setup& setup);
  void set_conditions(wire::Conditions conditions);

  [[nodiscard]] bool serves(const std::string& service) const { return services_.contains(service); }
  /// Whether evict() has any effect on that service's connections.
  [[nodiscard]] bool can_evict(const std::string& service) const {
    return !services_.at(service)->passthrough;
  }
  [[nodiscard]] bool was_named(const std::string& service, const std::string& name) const {
    return std::ranges::count(services_.at(service)->former_names, name) > 0;
  }
  /// For the transports of its clients.
  Poller& poller() { return context_.poller; }
  /// `number` is the caller's name for the connection, and `service` is any at its endpoint. An exempt client
  /// never gives way.
  void adopt(std::uint64_t number, const std::string& service, const Endpoint& client,
             std::unique_ptr<Transport> transport, bool is_exempt = false,
             const parked::Connection* inherited = nullptr, UniqueFd application = {});
  void receive(const detour::wire::Parcel& parcel);
  /// Drops that source's connections.
  void ban(const Prefix& source);
  /// Closes it, as soon as that loses no request. If it must hurry, it has only seconds.
  void evict(std::uint64_t number, bool must_hurry = false);
  /// See Seat::spared_until.
  void spare(std::span<const std::uint64_t> numbers, Instant until);
  /// New connections wait at that application, so it closes one that is reused.
  void on_backlog(const Endpoint& application);
  void on_trial(const wire::BodyTrial& trial);
  /// Call it after anything but the poller has woken a connection.
  void request_turn();

  // For a hand-over, in holding.cpp.

  /// Speaks for a connection's transport.
  using CanPark = std::function<bool(std::uint64_t number)>;

  void note_present_work();
  /// The gravest that is left of it.
  [[nodiscard]] Work noted_work(const CanPark& can_park);
  /// While it holds, no connection begins a request, and it takes no guest. Its end also frees inherited
  /// connections.
  void set_holding(bool is_holding);
  /// While it refuses, each request that has yet to ask for its admission gets 503.
  void set_refusing(bool is_refusing) { context_.is_refusing = is_refusing; }
  /// Something that is worth waiting for, and one that may not be cut if there is any.
  [[nodiscard]] Work unsettled_work(const CanPark& can_park);
  [[nodiscard]] bool is_settled(const CanPark& can_park) { return !unsettled_work(can_park); }
  /// Gives away the connections that are at rest, each with its application's socket or -1. The loop must
  /// never run again.
  void park(const std::function<void(std::uint64_t number, parked::Connection&, int socket)>& take);
  /// After park(): the connections to applications that must stay open. The next process gives each one's
  /// socket to keep_open().
  const Lingering::Streams& park_applications();
  void keep_open(UniqueFd socket, Instant until);

  [[nodiscard]] bool is_closing() const { return context_.conditions.closing(); }
  [[nodiscard]] size_t connections() const { return seats_.size() - free_seats_.size(); }
  /// Whether anything held a drain at the last sweep, and whether that was an outcome.
  [[nodiscard]] bool is_transferring() const { return drain_work_ != Work::Kind::none; }
  [[nodiscard]] bool awaits_outcome() const { return drain_work_ == Work::Kind::outcome; }
  /// Whether the drain's end would take from handlers the bodies that they have accepted and not yet read.
  [[nodiscard]] bool lingers_in_drain() const;
  /// The counts since the last call.
  Counters take_counters() {
    context_.counters.lost_log_lines() = context_.access_log.take_lost_lines();
    return std::exchange(context_.counters, {});
  }

 private:
  struct Noted {
    const Seat* seat;
    std::uint64_t number;
    std::optional<std::uint64_t> taken_bytes;  // by its client, at first
  };

  void take_turn();
  void wake_decided();
  std::shared_ptr<Service> make_service(const wire::Service& declared, size_t most_connections);
  void set_up_hiding(wire::Setup setup);
  void name_services(const wire::Setup& setup);
  void review_connections();
  void apply_conditions();
  /// Over several turns, so that requests go on meanwhile.
  void wake_connections();
  void wake_some_connections();
  void receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening);
  void sweep(Instant now);
  void sweep_for_drain(Instant now);  // in draining.cpp
  void finish_turn();

  Loop& loop_;
  Handlers handlers_;
  Hiders hiders_;
  Context context_;
  std::map<std::string, std::shared_ptr<Service>> services_;
  std::map<Endpoint, VirtualHosts> virtual_hosts_;  // services point here, so none is erased
  std::vector<std::weak_ptr<Service>> versions_;
  std::deque<Seat*> unreviewed_;  // since the last setup
  std::vector<Seat*> ended_;
  std::deque<Seat> seats_;
  size_t unwoken_ = 0;  // the first so many seats
  std::vector<Seat*> free_seats_;
  std::vector<const Guest*> ended_guests_;
  absl::flat_hash_map<const Guest*, std::unique_ptr<Guest>> guests_;
  std::map<int, absl::flat_hash_set<Prefix>> newly_banned_;  // by length
  absl::flat_hash_map<std::uint64_t, bool> newly_evicted_;   // whether each must hurry
  Instant next_lag_told_;
  std::vector<Noted> noted_;
  Instant noted_at_;
  Instant drain_stage_since_;
  Work::Kind drain_work_ = Work::Kind::none;
  bool is_holding_ = false;
  bool turn_is_coming_ = false;
  Timer sweeper_;
  Timer alarm_;
  ReadWatch watch_;
  Lifetime lifetime_;
};

}  // namespace seawall::proxy
