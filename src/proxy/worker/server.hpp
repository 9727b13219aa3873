// The proxy in one shard: it takes clients' connections and other gateways' requests, and does all of TLS and
// HTTP for them, on the shard's loop.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "base/loop.hpp"
#include "proxy/h1/connection.hpp"
#include "proxy/worker/guest.hpp"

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
  };

  /// `admitter` must outlive it.
  Server(Loop& loop, Admitter& admitter, Handlers handlers);
  ~Server();

  void set_up(const wire::Setup& setup);
  void set_conditions(wire::Conditions conditions);

  [[nodiscard]] bool serves(const std::string& service) const { return services_.contains(service); }
  /// For the transports of its clients.
  Poller& poller() { return context_.poller; }
  /// `number` is the caller's name for the connection, and `service` is any at its endpoint.
  void adopt(std::uint64_t number, const std::string& service, const Endpoint& client,
             std::unique_ptr<Transport> transport);
  void receive(const detour::wire::Parcel& parcel);
  /// Drops that source's connections.
  void ban(const IpAddress& source);
  /// Closes it, as soon as that loses no request.
  void evict(std::uint64_t number);
  /// Call it after anything but the poller has woken a connection.
  void request_turn();

  [[nodiscard]] bool is_closing() const { return context_.conditions.closing(); }
  [[nodiscard]] size_t connections() const { return seats_.size() - free_seats_.size(); }
  /// The counts since the last call.
  Counters take_counters() { return std::exchange(context_.counters, {}); }

 private:
  void take_turn();
  void wake_decided();
  void name_services(const wire::Setup& setup);
  void apply_conditions();
  void receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening);
  void sweep(Instant now);
  void finish_turn();

  Loop& loop_;
  Handlers handlers_;
  Context context_;
  std::map<std::string, std::shared_ptr<Service>> services_;  // connections point here, so none is erased
  std::map<Endpoint, VirtualHosts> virtual_hosts_;            // and services point here
  std::vector<Seat*> ended_;
  std::deque<Seat> seats_;
  std::vector<Seat*> free_seats_;
  std::vector<const Guest*> ended_guests_;
  absl::flat_hash_map<const Guest*, std::unique_ptr<Guest>> guests_;
  absl::flat_hash_set<IpAddress> newly_banned_;
  absl::flat_hash_set<std::uint64_t> newly_evicted_;
  bool turn_is_coming_ = false;
  Timer sweeper_;
  ReadWatch watch_;
  Lifetime lifetime_;
};

}  // namespace seawall::proxy
