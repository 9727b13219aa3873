// Holds the places of `max_in_flight` for requests that a server still works on, though their shard or a
// whole run of the gateway has ended.
//
// Their connections show them (proxy/unconfirmed/orphans.hpp), but do not name their services, which may
// share a server. So no service is charged with more than it had in flight.
#pragma once

#include "admission/counts.hpp"
#include "proxy/unconfirmed/orphans.hpp"

namespace seawall::gateway {

class OrphanedHandlers {
 public:
  /// One that has a `max_in_flight`.
  struct Service {
    std::string name;
    std::vector<std::string> former_names;
    std::set<Endpoint> servers;
  };
  /// Whether that server gets none of the service's requests, because another does.
  using IsPassedOver = std::function<bool(const std::string& service, const Endpoint& server)>;

  /// Takes places for what the previous run has left. `runtime` is a directory that a reboot clears.
  OrphanedHandlers(Loop& loop, admission::Counts& counts, const Path& runtime, std::vector<Service> services);

  void reconfigure(std::vector<Service> services) { services_ = std::move(services); }
  /// Call it before that shard's counts are removed.
  void on_shard_exit(admission::ShardIndex shard);
  /// Call it several times a second.
  void review(const IsPassedOver& is_passed_over);

 private:
  struct Places {
    int unlisted = 0;  ///< Of shards whose connections may not be orphans yet.
    int most = 0;      ///< Of the others.
    int held = 0;
  };

  void count(const IsPassedOver& is_passed_over);
  void hold(size_t service, int places);
  void record();

  admission::Counts& counts_;
  std::vector<Service> services_;
  std::map<size_t, Places> places_;  // by the service's number
  proxy::Orphans orphans_;
  StateFile file_;  // each service's requests in flight, for the next run
  std::optional<std::string> recorded_;
};

}  // namespace seawall::gateway
