// The permits that the supervisor holds: for its own checks, and for requests that may lie unread although
// their connection, their shard or a whole run of the gateway is gone.
#pragma once

#include "admission/cap/unread_bound.hpp"
#include "admission/shard_end.hpp"
#include "ipc/shard_pool.hpp"
#include "node/node.hpp"

namespace seawall::admission {

/// Its request counts as read when the last copy goes.
using SharedPermit = std::shared_ptr<void>;

class Custody {
 public:
  struct Handlers {
    /// A request has waited a while with no sign that it was read.
    std::function<void(const Endpoint& application)> on_silence = [](auto&&...) {};
    /// That request has arrived whole on this connection. `permit` lasts until it is settled.
    std::function<void(const Endpoint& own_end, const Endpoint& application, const SharedPermit& permit)>
        on_unconfirmed = [](auto&&...) {};
    /// A request's connection is gone. It has an `own_end` if on_unconfirmed() was told one.
    std::function<void(SharedPermit, const Endpoint& application, const std::optional<Endpoint>& own_end)>
        on_lost = [](auto&&...) {};
    /// A request's shard has died.
    std::function<void(const SharedPermit&, const std::function<bool(const Endpoint&)>& may_have_it)>
        on_orphaned = [](auto&&...) {};
    /// Its places in flight are about to come free.
    std::function<void(ShardIndex)> on_shard_exit = [](auto&&...) {};
  };

  Custody(node::Node& node, ipc::ShardPool& shards, Counts& counts, TimedShard& own_shard);
  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }

  void handle(ShardIndex shard, const Note& note);
  void on_shard_exit(ShardIndex shard);

  /// For a health check. Calls back once, with null for a refusal.
  void ask(std::uint64_t route, std::function<void(SharedPermit)> decide);
  /// Permits for requests that an earlier run left unread, even if none is free.
  std::vector<SharedPermit> inherit(size_t count);
  /// The same for a gateway that has left the origin. They are held until every server has shown that it
  /// reads.
  void adopt(size_t count);
  /// Leaves the requests that are unread now to the next run, as a crash would.
  void bequeath() { lifetime_ = {}; }

  /// Until the first permit is taken, it has the previous run's number.
  [[nodiscard]] const UnreadFile& unread_file() const { return unread_file_; }
  Counts& counts() { return counts_; }
  UnreadBound& unread_bound() { return unread_bound_; }
  /// Of the requests that living shards have sent there.
  [[nodiscard]] size_t unread_at(const Endpoint& application) const;
  [[nodiscard]] Instant last_read_at(const Endpoint& application) const;

 private:
  /// For a permit that `own_shard_` has taken.
  SharedPermit share(const Request& request);
  std::vector<SharedPermit> take(size_t service, size_t count);

  ipc::ShardPool& shards_;
  Counts& counts_;
  TimedShard& own_shard_;
  UnreadFile unread_file_;
  UnreadBound unread_bound_{counts_};
  std::uint32_t held_ = 0;
  Handlers handlers_;
  /// For each shard, stand-ins for its permits, by their numbers. Each has this end of its connection.
  using Unconfirmed = absl::flat_hash_map<std::uint64_t, std::shared_ptr<Endpoint>>;
  std::vector<Unconfirmed> unconfirmed_;
  Lifetime lifetime_;
};

}  // namespace seawall::admission
