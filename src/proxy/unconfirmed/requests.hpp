// Holds the permits of requests that may lie unread at an application, and whose connections are gone: reset
// in a partition, or lost with a shard or with this gateway's previous run. It also bars an application that
// has stopped reading.
//
// Both rest on a probe: the gateway connects, and closes its side without a byte. That is no request. A
// server that is reading closes too, and one that refuses the connection has no sockets left. A probe reaches
// only one of a server's processes, so it never speaks for a request that still has its own connection,
// even if only the kernel has kept it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/loop.hpp"
#include "proxy/unconfirmed/orphans.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

/// One of the cap's permits, which is given up with its last copy.
using SharedPermit = std::shared_ptr<void>;
using WeakPermits = std::set<std::weak_ptr<void>, std::owner_less<>>;

class UnconfirmedRequests {
 public:
  /// The requests at one application whose permits are held elsewhere.
  struct Traffic {
    size_t unread = 0;
    Instant last_read;
  };

  /// Each application is barred until it has caught up with what it was sent before, and `cooling` has
  /// passed. `record` is a file that a reboot removes, where each run tells the next of barred applications.
  /// `orphans` are the files for Orphans, and `watched` is what the previous run's watched() gave.
  UnconfirmedRequests(Loop& loop, const wire::Setup& setup, Duration cooling, std::optional<Path> record = {},
                      const std::vector<Path>& orphans = {}, const std::vector<Endpoint>& watched = {});
  ~UnconfirmedRequests();

  /// An application that has been removed is watched for as long as requests may lie unread there, unless its
  /// host takes no connection for minutes.
  void reconfigure(const wire::Setup& setup);

  /// Keeps a permit until that application has caught up, and has let go of the connection from `own_end`.
  void hold(SharedPermit permit, const Endpoint& application, const std::optional<Endpoint>& own_end = {});
  /// For a request whose shard has died, so that the kernel may have kept its connection.
  void hold_orphaned(const SharedPermit& permit, const std::function<bool(const Endpoint&)>& may_have_it);
  /// For the requests of the previous run. Call it right after the start.
  void inherit(const std::vector<SharedPermit>& permits);
  /// The previous run has accounted for all its permits, so only the applications that it barred stay so.
  void trust_previous_run();
  /// For requests of which another node tells, at any time. Some of the permits may be held already.
  void inherit_from_earlier_boot(const std::vector<SharedPermit>& permits, Orphans::Connections connections);
  /// `listener` hears what a next run would have to watch, four times a second.
  void on_listing(Orphans::Listener listener) { orphans_.on_listing(std::move(listener)); }

  /// Call it several times a second.
  void review(const std::function<Traffic(const Endpoint&)>& traffic_at);

  /// A request has waited a while with no sign that it was read.
  void on_silence(const Endpoint& application);
  /// That request has arrived whole on this connection, and holds this permit.
  void on_unconfirmed(const Orphans::Connection& connection, const SharedPermit& permit) {
    orphans_.foresee(connection, permit);
  }

  /// Whether nothing may be sent to it: after the start, and while it leaves a probe unanswered for long.
  [[nodiscard]] bool bars(const Endpoint& application) const;
  /// Those at which requests may lie unread, now or soon.
  [[nodiscard]] std::vector<Endpoint> watched() const;
  /// Those that have a probe and leave it waiting, and so other new connections too.
  [[nodiscard]] std::vector<Endpoint> backlogged() const;
  /// Whether the previous run's requests may still take up more of this gateway's share than is held.
  [[nodiscard]] bool doubts_previous_run() const;

 private:
  class Prober;

  [[nodiscard]] Prober* find(const Endpoint& application) const;
  Prober& watch(const Endpoint& application);

  void write_record(const std::string& lines);

  Loop& loop_;
  std::optional<Path> record_;
  std::optional<std::string> recorded_;
  /// Those in the record stay barred, since the next run takes them to have been sent no more.
  std::set<Endpoint> on_record_;
  /// The most that the previous run left unread at each application that it had barred.
  std::map<Endpoint, size_t> left_unread_;
  std::map<Endpoint, std::unique_ptr<Prober>> probers_;
  Orphans orphans_;
  bool knows_earlier_boot_ = false;  // by a record that was never less than what it had unread
};

}  // namespace seawall::proxy
