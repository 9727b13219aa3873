// A worker process: it is handed clients' sockets and does all of TLS and HTTP for them. Workers share
// nothing, so each has its own core and its own limit on descriptors, and a crash takes only its own
// connections.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "proxy/descriptor_budget.hpp"
#include "proxy/io/channel.hpp"
#include "proxy/worker/connection.hpp"
#include "proxy/worker/guest.hpp"
#include "proxy/worker/hiding_setup.hpp"

namespace seawall::proxy {

class Worker {
 public:
  /// `channel` leads to the main process.
  explicit Worker(UniqueFd channel);

  /// Returns when the main process has gone.
  void run();

 private:
  void on_message(std::string_view bytes);
  void obey_rulings();
  void set_up(const wire::Setup& setup);
  void set_up_hiding(wire::Setup setup);
  void review_connections();
  void apply_conditions();
  void adopt(const wire::Adoption& adoption);
  void receive_guest(std::unique_ptr<detour::Pipe> pipe, const detour::wire::Opening& opening);
  void sweep(Instant now);
  void finish_turn();

  Context context_;
  Hiders hiders_;
  Channel channel_;
  wire::ToWorker inbox_;
  std::deque<wire::Ruling> rulings_;
  std::map<std::string, std::shared_ptr<Service>> services_;
  std::vector<std::pair<std::weak_ptr<Service>, std::vector<Endpoint>>> versions_;  // with their applications
  std::deque<Seat*> unreviewed_;                                                    // since the last setup
  std::vector<Seat*> ended_;
  std::deque<Seat> seats_;
  std::vector<Seat*> free_seats_;
  std::vector<const Guest*> ended_guests_;
  absl::flat_hash_map<const Guest*, std::unique_ptr<Guest>> guests_;
  absl::flat_hash_set<IpAddress> newly_banned_;
  absl::flat_hash_map<std::uint64_t, bool> newly_evicted_;  // whether each must hurry
  Instant next_lag_told_;
};

/// The whole life of a worker process, whose standard input is its channel. It first gives up every
/// capability.
void run_worker_process();

}  // namespace seawall::proxy
