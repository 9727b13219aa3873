// Origins of real shards and supervisors on virtual time, before applications that log their receipts.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <memory>

#include "flows/site/doors.hpp"
#include "tests/admission/governor.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::admission {

struct Tally {
  double granted = 0;
  double refused = 0;
  double turned_away = 0;  ///< First requests whose connection the door refused.
  double late = 0;         ///< Granted after more than half a second.
  Duration longest_wait{};
};

struct Layout {
  int origins = 1;
  int gateways = 1;  ///< At each origin.
  std::uint32_t cap = 120;
  size_t shards = 1;  ///< At each gateway.
  std::uint64_t seed = 1;
  /// Two services are declared, "payments" and "other".
  std::function<void(config::MeshConfig&)> configure;
};

class Origins {
 public:
  struct ShardProcess {
    ShardProcess(ShardIndex index, PrivateMemory& memory, std::uint64_t seed)
        : shard(index, *memory.counts, memory.histories, seed) {}

    Shard shard;
    Instant wake = Instant::max();
    Instant paused_until;
    /// Its idle connections to the application, the newest last: each one's process, and since when.
    std::vector<std::pair<size_t, Instant>> resting;
  };

  struct Gateway {
    Gateway(NodeId id, const config::MeshConfig& config, size_t shard_count, Random& random, Instant now);

    [[nodiscard]] int unread() const { return (*memory.counts)[Counts::kUnread]; }

    PrivateMemory memory;
    Supervisor supervisor;
    std::deque<ShardProcess> shards;
    bool dead = false;
  };

  struct Application {
    /// They read nothing before then.
    void freeze(Instant until, size_t count = SIZE_MAX) {
      std::fill_n(frozen_until.begin(), std::min(count, frozen_until.size()), until);
    }

    std::vector<Instant> frozen_until{1};  ///< By process.
    bool shares_socket = false;            ///< So a frozen process gets no new connection while another runs.
    std::vector<Instant> receipts;
  };

  explicit Origins(const Layout& layout);

  /// `on_end` gets a refusal, or `go` once the answer is there.
  void request(size_t gateway, size_t shard, const Request& request, const std::shared_ptr<Tally>& tally,
               OnDecision on_end = {});
  /// Poisson arrivals for a while, each from its own source unless `like` names one. First requests come
  /// only as far as the door lets them.
  std::shared_ptr<Tally> offer(size_t gateway, double rps, Duration span, Request like = {});

  /// As after a restart.
  void forget_histories(size_t gateway) { std::ranges::fill(gateways[gateway]->memory.bytes, 0); }
  /// The gateway to which a site with these doors sends a SYN, unless it refuses it.
  std::optional<size_t> pass(const flows::Doors& doors, SourceId source);

  [[nodiscard]] size_t origin_of(size_t gateway) const { return gateway / gateways_each_; }
  /// The most that an origin received in any second.
  size_t peak_receipts(size_t origin);
  /// The least that it received in any 5 s between these times, for each second.
  double least_rate(size_t origin, Instant from, Instant until);

  test::VirtualTime time;
  Random random;
  std::function<Duration(const Request&)> service_time = [this](auto) {
    return from_seconds(random.exponential(0.004));
  };
  bool says_continue = true;  ///< Or only its answer proves that the application has read a request.
  Duration claim_time{};
  Duration detour_time = 120ms;  ///< There and back.
  std::vector<std::unique_ptr<Gateway>> gateways;
  std::vector<Application> applications;  ///< By origin.
  std::vector<SourceId> banned;           ///< Or limited. No site obeys.
  std::function<void(std::uint64_t connection)> on_eviction;

 private:
  struct Stream {
    size_t gateway;
    double rps;
    Instant end;
    Request like;
    std::shared_ptr<Tally> tally;
  };

  /// Runs it once that shard is not paused.
  void in_shard(size_t gateway, size_t shard, Duration delay, std::function<void(Shard&)> action);
  void on_decision(size_t gateway, size_t shard, const Request& request, Decision decision,
                   const std::shared_ptr<Tally>& tally, const OnDecision& on_end, Instant asked);
  /// The process that gets a new connection.
  size_t accept(const Application& application);
  void arrive(const Stream& stream);
  void schedule(size_t gateway, size_t shard);
  void tick(size_t gateway);

  size_t gateways_each_;
  config::MeshConfig config_;
};

}  // namespace seawall::admission
