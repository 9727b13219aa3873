// A scenario's clients, merchants and bots in front of Origins, on virtual time. The loop is closed: a
// connection that the door lets in goes on sending, one request after another, and a refused client retries.
#pragma once

#include <deque>
#include <set>

#include "lab/traffic/schedule.hpp"
#include "tests/admission/origins.hpp"

namespace seawall::admission {

struct CrowdOptions {
  double scale = 1000;
  size_t shards = 1;
  bool detours = false;
  /// The round trips from every site to each origin. Without them, clients differ in which is nearest.
  std::vector<Duration> distances;
  /// Connections a second with which the clients arrive before the schedule begins, each with one request.
  double rush = 240;
  bool limits_connections = true;  ///< As the lab scales the gateways' sockets and the sites' tables.
};

class Crowd {
 public:
  /// Of the scenario's events it follows only `demand`.
  Crowd(const scenario::Scenario& scenario, CrowdOptions options = {});

  /// Every client is connected to this origin.
  void gather_at(size_t origin);
  void run_for(Duration span);
  void kill_origin(size_t origin);
  /// The gateway wants no new connections, and closes each after its next answer.
  void drain(size_t gateway);
  /// What one origin's clients send within the span arrives all together at its end.
  void hold_up(size_t origin, Duration span);

  struct Score {
    double due = 0;
    double on_time = 0;

    [[nodiscard]] double share() const { return on_time / due; }
  };

  /// The least share of the live caps that was used in any 5 s of excess demand, or 1 if there were none.
  [[nodiscard]] double worst_use() const;
  /// The share of the requests that any steering could have had on time.
  [[nodiscard]] double best_score() const;
  [[nodiscard]] double bot_share() const { return bots->granted / (bots->granted + clean->granted); }
  [[nodiscard]] size_t clean_banned() const;

  Origins origins;
  std::shared_ptr<Tally> clean = std::make_shared<Tally>();
  std::shared_ptr<Tally> bots = std::make_shared<Tally>();
  Score all;
  Score newcomers;  ///< Requests that were due before their connection was open.
  Score merchants;
  double first_refused = 0;  ///< Clean requests that got 503 as the first on their connection.

 private:
  struct Payment {
    size_t slot = 0;
    Instant due;
    bool pipelined = false;  ///< It is sent without waiting for the answer before it.
    bool newcomer = false;
    int retries_left = 2;
  };
  struct Host {
    SourceId source;
    size_t place = 0;  ///< It fixes the round trips.
  };
  struct Connection {
    Sockets::ConnectionId id = 0;
    Host host;
    size_t gateway = 0;
    size_t shard = 0;
    bool used = false;
    bool open = true;
    std::deque<Payment> payments;  ///< The first is under way.
    const scenario::Attack* attack = nullptr;
    int answers = 0;
    int ignored = 0;
  };
  using ConnectionPtr = std::shared_ptr<Connection>;
  struct Merchant {
    Host host;
    double rps = 0;
    size_t least_pool = 0;
    size_t pool = 0;
    std::deque<size_t> idle;
  };
  struct Second {
    double due = 0;
    double received = 0;
    double refused = 0;
    double live_cap = 0;
  };

  void tick();
  [[nodiscard]] double elapsed_s() const { return to_seconds(origins.time.now() - zero_); }
  [[nodiscard]] Host host_of(size_t slot) const;
  /// Null if the SYN or the handshake is refused.
  ConnectionPtr dial(const Host& host);
  ConnectionPtr seat(const Host& host, size_t gateway);
  void close(const ConnectionPtr& connection);
  void leave(size_t slot);

  void send(Payment payment);
  void connect(Payment payment);
  void deliver(const ConnectionPtr& connection, Duration way, bool eager = false,
               bool follows_refusal = false);
  void on_end(const ConnectionPtr& connection, Decision decision);
  void conclude(const Payment& payment, std::optional<Instant> answered);

  void sell(size_t merchant);
  void add_bot(const scenario::Attack& attack);
  void on_bot_end(const ConnectionPtr& bot, Decision decision);

  std::optional<size_t> choose_gateway(const Host& host);
  /// From the client's site, there and back.
  [[nodiscard]] Duration distance(const Host& host, size_t gateway) const;
  [[nodiscard]] Duration round_trip(const Connection& connection) const;

  scenario::Scenario scenario_;
  CrowdOptions options_;
  lab::traffic::Schedule schedule_;
  Instant zero_ = Instant::max();
  size_t client_slots_;
  absl::flat_hash_map<size_t, ConnectionPtr> slots_;
  std::vector<std::uint32_t> hosts_;  ///< Of the clients' slots.
  absl::flat_hash_map<Sockets::ConnectionId, ConnectionPtr> connections_;
  Sockets::ConnectionId last_id_ = 0;
  std::deque<Merchant> merchants_;
  std::deque<std::vector<flows::Room>> rooms_;  ///< Of the last few ticks. Sites know the oldest.
  std::map<size_t, Instant> held_until_;
  std::set<size_t> draining_;
  std::vector<Second> seconds_{1};
};

}  // namespace seawall::admission
