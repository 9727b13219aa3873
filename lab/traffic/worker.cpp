#include "lab/traffic/worker.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <thread>

#include "lab/history/described.hpp"
#include "lab/traffic/application_workers.hpp"
#include "lab/traffic/bots.hpp"
#include "lab/traffic/clients.hpp"
#include "lab/traffic/merchant.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr int kClientNiceness = -10;
constexpr double kOpeningWindowSeconds = 1.5;

/// The rate of the opening and of the closing requests: as fast as the origins can take them with room to
/// spare.
double round_rps(const scenario::Scenario& scenario, double scale) {
  return 0.8 * scenario.origins.count * scenario.origins.cap_rps / scale;
}

/// Takes its part of the three rounds of a run: the opening requests, the schedule and the closing requests.
/// Its own slots are numbered from 0, taking its parts in turn.
class Worker {
 public:
  Worker(const WorkerPlan& plan, history::Recorder& recorder)
      : plan_(plan),
        scenario_(scenario::parse_scenario(plan.scenario, "the worker's plan")),
        board_(plan.board),
        dialer_(poller_, plan.destination),
        scanner_(plan.hidden, plan.destination.service, scenario_.clients.tls),
        clients_(scenario_, dialer_, scanner_, recorder, *board_, plan.number * kNumbersEach + 1),
        round_rps_(round_rps(scenario_, plan.scale)),
        initial_connections_(initial_connections(scenario_, plan.scale)) {
    for (const PartPlan& part : plan.parts)
      schedules_.emplace_back(scenario_, plan.scale, Part{part.index, plan.part_count});
    for (const PoolPlan& pool : plan.pools) {
      scenario::Merchants settings = scenario_.merchants[pool.group];
      settings.rps = pool.rps;
      merchants_.emplace_back(
          settings, pool.host,
          Merchant::Pool{kMerchantRequests + pool.number * kNumbersEach, pool.most_connections},
          Random(scenario_.seed, fmt::format("merchant {}", pool.number)), clients_);
    }
    for (const BotPlan& bots : plan.bots) {
      bots_.emplace_back(scenario_.attacks[bots.attack], scenario_.clients, bots.connections_per_s,
                         bots.hosts, bots.most_connections,
                         Random(scenario_.seed, fmt::format("bots {} {}", bots.attack, plan.number)), dialer_,
                         recorder);
    }
  }

  /// Waking costs more than a request does, so no packet wakes it.
  void run() {
    while (!finished_) {
      const Instant now = Clock::now();
      poller_.poll();
      tick(Clock::now());
      std::this_thread::sleep_until(now + plan_.turn);
    }
  }

 private:
  void tick(Instant now) {
    const Instant zero = board_->zero;
    const Instant end = board_->end;
    if (zero == Instant()) {
      open_connections(now);
    } else if (end == Instant()) {
      follow_schedule(zero, std::min(to_seconds(now - zero), scenario_.duration_s));
      for (Bots& bots : bots_) bots.tick(to_seconds(now - zero));
    } else {
      bots_.clear();
      follow_schedule(zero, std::min(to_seconds(end - zero), scenario_.duration_s));
      close_connections(end, now);
    }
    clients_.tick(now);
  }

  [[nodiscard]] const PartPlan& part_of(size_t slot) const { return plan_.parts[slot % plan_.parts.size()]; }
  /// Among the slots of all workers.
  [[nodiscard]] size_t rank_of(size_t slot) const {
    return slot / plan_.parts.size() * plan_.part_count + part_of(slot).index;
  }
  [[nodiscard]] Instant turn_of(size_t slot, Instant start) const {
    return start + from_seconds(rank_of(slot) / round_rps_);
  }

  // This round alone waits for answers. It is not scored, and a storm of handshakes would only feed itself.
  void open_connections(Instant now) {
    if (plan_.parts.empty()) return;
    const double most_unfinished =
        1 + kOpeningWindowSeconds * round_rps_ * plan_.parts.size() / plan_.part_count;
    for (; rank_of(slots_used_) < initial_connections_ && turn_of(slots_used_, started_) <= now;
         ++slots_used_) {
      if (clients_.unfinished() >= most_unfinished) {
        started_ += now - turn_of(slots_used_, started_);
        return;
      }
      const SourceHost& host = part_of(slots_used_).hosts[slots_used_ / plan_.parts.size()];
      clients_.send(
          {now, slots_used_, host, kOpeningRequests + rank_of(slots_used_), 1, history::Purpose::opening});
    }
  }

  void follow_schedule(Instant zero, double until_s) {
    for (; demand_changes_seen_ < board_->demand_change_count; ++demand_changes_seen_) {
      for (Schedule& schedule : schedules_)
        schedule.change_demand(board_->demand_changes[demand_changes_seen_ % board_->demand_changes.size()]);
    }
    for (Merchant& merchant : merchants_) merchant.advance(zero, until_s);
    for (size_t own = 0; own < schedules_.size(); ++own) {
      const PartPlan& part = plan_.parts[own];
      for (const Arrival& arrival : schedules_[own].advance(until_s)) {
        const size_t slot = arrival.slot * schedules_.size() + own;
        slots_used_ = std::max(slots_used_, slot + 1);
        if (arrival.retires_connection) clients_.retire(slot);
        if (arrival.requests == 0) continue;
        clients_.send({zero + from_seconds(arrival.at_s), slot, part.hosts[arrival.host],
                       part.index * kNumbersEach + arrival.first_request, arrival.requests});
      }
    }
  }

  void close_connections(Instant end, Instant now) {
    for (; closed_ < slots_used_ && turn_of(closed_, end) <= now; ++closed_)
      clients_.send_closing(closed_, turn_of(closed_, end));
    bool all_closed = closed_ == slots_used_;
    for (Merchant& merchant : merchants_) all_closed &= merchant.close(end, now);
    finished_ = all_closed && clients_.unfinished() == 0;
  }

  Poller poller_;
  const WorkerPlan& plan_;
  scenario::Scenario scenario_;
  Shared<Board> board_;
  Dialer dialer_;
  LeakScanner scanner_;
  Clients clients_;
  std::vector<Schedule> schedules_;  // by part
  std::list<Merchant> merchants_;
  std::list<Bots> bots_;
  double round_rps_;
  size_t initial_connections_;
  Instant started_ = Clock::now();
  size_t slots_used_ = 0;
  size_t closed_ = 0;
  size_t demand_changes_seen_ = 0;
  bool finished_ = false;
};

/// Shells often start with a soft limit of 1,024. The hard limit stays as it is.
void allow_descriptors_up_to_the_limit() {
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "read the descriptor limit");
  limit.rlim_cur = limit.rlim_max;
  check_errno(setrlimit(RLIMIT_NOFILE, &limit), "use the descriptors that are allowed");
}

}  // namespace

int worker_main(const Path& plan_file) {
  allow_descriptors_up_to_the_limit();
  history::Json json = history::Json::parse(read_file(plan_file));
  if (run_application_worker(json)) return 0;
  WorkerPlan plan;
  history::decode(std::exchange(json, {}), plan);
  prctl(PR_SET_NAME, plan.bots.empty() ? "lab-clients" : "lab-bots");
  history::Recorder recorder(plan.out, fmt::format("clients-{}", plan.number));
  try {
    // Real clients have processors of their own. If this is refused, the checks still notice lateness.
    if (plan.bots.empty()) setpriority(PRIO_PROCESS, 0, kClientNiceness);
    Worker(plan, recorder).run();
    return 0;
  } catch (const std::exception& error) {
    recorder.add(history::LabFailure{Clock::now(), fmt::format("a client worker failed: {}", error.what())});
    throw;
  }
}

}  // namespace seawall::lab::traffic
