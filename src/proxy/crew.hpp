// The main process's side of its workers: it starts them, adds more as connections grow, replaces any that
// dies or is stuck, and deals clients' sockets out to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>

#include "base/address.hpp"
#include "base/loop.hpp"
#include "base/process.hpp"
#include "base/tagged.hpp"
#include "proxy/descriptor_budget.hpp"
#include "proxy/io/channel.hpp"
#include "proxy/outcomes.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

/// Never used twice.
using WorkerId = Tagged<struct WorkerIdTag, std::uint32_t>;

class Crew {
 public:
  struct Size {
    size_t min_workers = 1;
    size_t max_connections = 0;
  };

  struct Handlers {
    /// What it says about requests is for the handler.
    std::function<void(WorkerId, const wire::FromWorker&)> on_message;
    /// Nothing more will come from it.
    std::function<void(WorkerId)> on_death;
    /// Once for each adopted connection, after its socket has been closed.
    std::function<void(std::uint64_t connection)> on_closed;
  };

  /// `command` starts a process that calls run_worker_process().
  Crew(Loop& loop, std::vector<std::string> command, Size size, wire::Setup setup, Handlers handlers);
  ~Crew();

  /// Both reach every worker, present and future.
  void reconfigure(Size size, wire::Setup setup);
  void set_conditions(wire::Conditions conditions);
  /// Has the workers drop that source's connections.
  void ban(const IpAddress& source);
  /// Each worker closes one idle connection to that application.
  void tell_of_backlog(const Endpoint& application);
  void tell_of_trial(const wire::BodyTrial& trial);
  /// Has its worker close it, once a request that has arrived has its answer.
  void evict(std::uint64_t connection, bool must_hurry = false);

  [[nodiscard]] bool has_room() const;
  /// Needs has_room().
  void adopt(std::uint64_t connection, const std::string& service, const IpAddress& client, UniqueFd socket,
             bool is_exempt = false);

  /// Each worker that is being heard, in turn.
  std::optional<WorkerId> next_worker();
  /// The next message to a worker, which leaves when the loop's turn ends. Null if that worker has died.
  wire::ToWorker* outbox(WorkerId id);

  [[nodiscard]] const wire::Setup& setup() const { return setup_; }
  [[nodiscard]] size_t connections() const { return connections_; }
  /// How many connections to the applications its workers have descriptors for.
  [[nodiscard]] size_t application_connections() const;
  [[nodiscard]] std::vector<pid_t> pids() const;
  /// Whether it has its workers, and hears them all.
  [[nodiscard]] bool is_whole() const;
  [[nodiscard]] std::optional<IpAddress> client_of(std::uint64_t connection) const;
  /// The clients of about `count` connections, picked evenly.
  [[nodiscard]] std::vector<IpAddress> sample_clients(size_t count) const;
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] std::uint64_t deaths() const { return deaths_; }

 private:
  struct Member;

  void hire();
  void on_message(Member& member, std::string_view bytes);
  void bury_dead();
  void end_stuck();
  void keep_staffed(Instant now);
  [[nodiscard]] bool can_take(const Member& member) const;
  wire::ToWorker& outbox(Member& member);
  void flush();

  std::vector<std::string> command_;
  Size size_;
  DescriptorBudget budget_;  // of each worker
  wire::Setup setup_;
  wire::Conditions conditions_;
  Handlers handlers_;
  Poller poller_;
  std::map<WorkerId, std::unique_ptr<Member>> members_;
  WorkerId last_hired_;
  WorkerId last_dealt_;
  WorkerId last_named_;
  Instant hire_after_;
  size_t connections_ = 0;
  Counters counters_;
  std::uint64_t deaths_ = 0;
  wire::FromWorker inbox_;
  Loop& loop_;
  bool flush_posted_ = false;
  Lifetime lifetime_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
