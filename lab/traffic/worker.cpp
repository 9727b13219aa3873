#include "lab/traffic/worker.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>

#include "lab/history/described.hpp"
#include "lab/traffic/bots.hpp"
#include "lab/traffic/clients.hpp"
#include "lab/traffic/merchant.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr Duration kTickPeriod = 1ms;
constexpr int kClientNiceness = -10;
constexpr double kOpeningWindowSeconds = 1.5;
constexpr std::uint64_t kConnectionsOfOneWorker = 1'000'000'000;

/// Takes its part of the three rounds of a run: the opening requests, the schedule and the closing requests.
class Worker {
 public:
  Worker(Loop& loop, const WorkerPlan& plan, history::Recorder& recorder)
      : loop_(loop),
        plan_(plan),
        scenario_(scenario::parse_scenario(plan.scenario, "the worker's plan")),
        board_(plan.board),
        dialer_(loop, plan.destination),
        scanner_(plan.hidden, plan.destination.service, scenario_.clients.tls),
        schedule_(scenario_, plan.scale),
        clients_(scenario_, dialer_, scanner_, recorder, *board_,
                 (plan.worker * plan.witnesses + plan.witness) * kConnectionsOfOneWorker + 1),
        round_rps_(round_rps(scenario_, plan.scale)),
        ticker_(loop, kTickPeriod, [this](Instant now) { tick(now); }) {
    for (size_t attack = 0; attack < plan.bots.size(); ++attack) add_bots(attack, recorder);
    add_merchants();
  }

 private:
  void add_bots(size_t index, history::Recorder& recorder) {
    const scenario::Attack& attack = scenario_.attacks[index];
    std::vector<SourceHost> hosts;
    std::ranges::copy_if(plan_.bots[index], std::back_inserter(hosts),
                         [&](const SourceHost& host) { return plan_.is_local(host); });
    if (hosts.empty() || plan_.worker < plan_.client_workers + plan_.merchant_workers) return;
    const double share = static_cast<double>(hosts.size()) / plan_.bots[index].size() / plan_.bot_workers;
    const Random random(scenario_.seed, fmt::format("bots {} {} {}", index, plan_.witness, plan_.worker));
    bots_.emplace_back(attack, scenario_.clients, share * attack.connections_per_s / plan_.scale,
                       std::move(hosts), kConnectionsPerWorker / plan_.bots.size(), random, dialer_,
                       recorder);
  }

  void add_merchants() {
    const size_t piece = plan_.worker - plan_.client_workers;
    if (piece >= plan_.merchant_workers) return;
    auto host = plan_.merchants.begin();
    for (scenario::Merchants group : scenario_.merchants) {
      group.rps /= plan_.scale * plan_.merchant_workers;
      for (const auto end = host + group.count; host != end; ++host) {
        if (!plan_.is_local(*host)) continue;
        const std::uint64_t number = piece * plan_.merchants.size() + (host - plan_.merchants.begin());
        merchants_.emplace_back(group, *host,
                                Merchant::Pool{kMerchantRequests + number * kConnectionsOfOneWorker,
                                               2 * kConnectionsPerWorker / plan_.merchants.size() + 1},
                                Random(scenario_.seed + number, "merchant"), clients_);
      }
    }
  }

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

  [[nodiscard]] bool owns(size_t slot) const { return slot % plan_.client_workers == plan_.worker; }
  [[nodiscard]] Instant turn_of(size_t slot, Instant start) const {
    return start + from_seconds(slot / round_rps_);
  }

  // This round alone waits for answers. It is not scored, and a storm of handshakes would only feed itself.
  void open_connections(Instant now) {
    const double most_unfinished =
        1 + kOpeningWindowSeconds * round_rps_ / plan_.client_workers / plan_.witnesses;
    for (; opened_ < initial_connections(scenario_, plan_.scale) && turn_of(opened_, started_) <= now;
         ++opened_) {
      const SourceHost& host = plan_.clients[opened_];
      if (!owns(opened_) || !plan_.is_local(host)) continue;
      if (clients_.unfinished() >= most_unfinished) {
        started_ += now - turn_of(opened_, started_);
        return;
      }
      clients_.send({now, opened_, host, kOpeningRequests + opened_, 1, history::Purpose::opening});
    }
  }

  void follow_schedule(Instant zero, double until_s) {
    for (; demand_changes_seen_ < board_->demand_change_count; ++demand_changes_seen_) {
      schedule_.change_demand(board_->demand_changes[demand_changes_seen_ % board_->demand_changes.size()]);
    }
    for (Merchant& merchant : merchants_) merchant.advance(zero, until_s);
    for (const Arrival& arrival : schedule_.advance(until_s)) {
      slots_used_ = std::max(slots_used_, arrival.slot + 1);
      if (!owns(arrival.slot)) continue;
      if (arrival.retires_connection) clients_.retire(arrival.slot);
      const SourceHost& host = plan_.clients[arrival.host];
      if (arrival.requests == 0 || !plan_.is_local(host)) continue;
      clients_.send(
          {zero + from_seconds(arrival.at_s), arrival.slot, host, arrival.first_request, arrival.requests});
    }
  }

  void close_connections(Instant end, Instant now) {
    const size_t slots = std::max(slots_used_, opened_);
    for (; closed_ < slots && turn_of(closed_, end) <= now; ++closed_)
      clients_.send_closing(closed_, turn_of(closed_, end));
    for (const Merchant& merchant : merchants_) {
      for (const size_t slot : merchant.slots())
        if (closed_ == slots && !merchants_closed_) clients_.send_closing(slot, now);
    }
    merchants_closed_ = closed_ == slots;
    if (closed_ == slots && clients_.unfinished() == 0) loop_.stop();
  }

  Loop& loop_;
  const WorkerPlan& plan_;
  scenario::Scenario scenario_;
  SharedBoard board_;
  Dialer dialer_;
  LeakScanner scanner_;
  Schedule schedule_;
  Clients clients_;
  std::list<Merchant> merchants_;
  bool merchants_closed_ = false;
  std::list<Bots> bots_;
  double round_rps_;
  Instant started_ = Clock::now();
  size_t opened_ = 0;
  size_t slots_used_ = 0;
  size_t closed_ = 0;
  size_t demand_changes_seen_ = 0;
  Ticker ticker_;
};

/// Shells often start with a soft limit of 1,024. The hard limit stays as it is.
void allow_descriptors_up_to_the_limit() {
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "read the descriptor limit");
  limit.rlim_cur = limit.rlim_max;
  check_errno(setrlimit(RLIMIT_NOFILE, &limit), "use the descriptors that are allowed");
}

}  // namespace

double round_rps(const scenario::Scenario& scenario, double scale) {
  return 0.8 * scenario.origins.count * scenario.origins.cap_rps / scale;
}

int worker_main(const Path& plan_file) {
  WorkerPlan plan;
  history::decode(history::Json::parse(read_file(plan_file)), plan);
  prctl(PR_SET_NAME, "lab-clients");
  history::Recorder recorder(plan.out, fmt::format("clients-{}", plan.worker));
  try {
    allow_descriptors_up_to_the_limit();
    // Real clients have processors of their own. If this is refused, the checks still notice lateness.
    if (plan.worker < plan.client_workers + plan.merchant_workers)
      setpriority(PRIO_PROCESS, 0, kClientNiceness);
    Loop loop;
    Worker worker(loop, plan, recorder);
    loop.run();
    return 0;
  } catch (const std::exception& error) {
    recorder.add(history::LabFailure{Clock::now(), fmt::format("a client worker failed: {}", error.what())});
    throw;
  }
}

}  // namespace seawall::lab::traffic
