#include "lab/traffic/traffic.hpp"

#include "base/error.hpp"
#include "lab/traffic/application_workers.hpp"
#include "lab/traffic/boundary.hpp"
#include "lab/traffic/knocker.hpp"
#include "lab/traffic/loop_thread.hpp"
#include "lab/traffic/operator_api.hpp"
#include "lab/traffic/prober.hpp"
#include "lab/traffic/workers.hpp"

namespace seawall::lab::traffic {

using history::Milestone;
using history::Phase;

struct Traffic::Parts {
  const scenario::Scenario& scenario;
  double scale;
  const Population& population;
  Stage stage;
  history::Recorder& recorder;

  Boundary boundary{stage, scenario.clients.tls,
                    static_cast<size_t>(scenario.count_of(scenario::NodeKind::machine)), population,
                    recorder};
  Markers markers{stage.markers, stage.witness, stage.witnesses, scenario.has_ipv6()};

  std::map<int, ApplicationWorkers> applications;  // of the origins on this machine

  LoopThread probing{recorder};
  Poller poller;
  ReadWatch polling{probing.loop(), poller.fd(), [this] { poller.poll(); }};
  Dialer dialer{poller, destination_of(stage, scenario.clients.tls)};
  Prober prober{stage, dialer, markers, recorder};
  std::optional<Knocker> knocker;
  std::optional<Ticker> probe_ticker;
  std::optional<Ticker> second_ticker;

  LoopThread watching{recorder};
  std::optional<BanWatch> bans;
  std::optional<Ticker> ban_ticker;

  std::optional<RuleChurn> churn;
  std::optional<Workers> workers;
  std::uint64_t initial_changes = 0;
  bool finished = false;
};

Traffic::Traffic(const scenario::Scenario& scenario, double scale, const Population& population, Stage stage,
                 history::Recorder& recorder)
    : parts_(new Parts{scenario, scale, population, std::move(stage), recorder}) {
  for (int origin = 0; const OriginStage& place : parts_->stage.origins) {
    if (!place.network_namespace.empty())
      parts_->applications.try_emplace(origin, scenario, scale, origin, parts_->stage);
    ++origin;
  }
}

Traffic::~Traffic() {
  parts_->probing.stop();
  parts_->watching.stop();
}

void Traffic::prepare() {
  Parts& parts = *parts_;
  const Stage& stage = parts.stage;
  const scenario::Rules share{parts.scenario.rules.initial / stage.witnesses,
                              parts.scenario.rules.changes_per_s / stage.witnesses};
  parts.churn.emplace(
      share, stage.rule_space, Random(parts.scenario.seed + stage.witness, "rules"),
      [&stage] { return connect_to_controllers(stage); }, parts.markers, parts.recorder, stage.witnesses);
  parts.workers.emplace(parts.scenario, parts.scale, parts.population, stage);
  parts.probing.call([&parts] {
    parts.knocker.emplace(parts.stage, parts.recorder);
    parts.probe_ticker.emplace(parts.probing.loop(), 5ms, [&parts](Instant now) { parts.prober.tick(now); });
    parts.second_ticker.emplace(parts.probing.loop(), 1s, [&parts](Instant now) {
      parts.knocker->knock(now);
      parts.boundary.record_count(now);
    });
  });
}

bool Traffic::is_ready() const {
  const bool connected = parts_->workers->are_connected();
  return parts_->churn->is_ready() && connected;
}

void Traffic::start(Instant zero) {
  parts_->recorder.add(Milestone{zero, Phase::zero});
  parts_->workers->board().zero = zero;
  parts_->initial_changes = parts_->churn->acknowledged_changes();
  parts_->churn->start(zero);
  parts_->probing.call([this] { parts_->prober.start(); });
  if (parts_->stage.witness != 0) return;
  parts_->watching.call([&parts = *parts_] {
    parts.bans.emplace(read_from_controllers(parts.stage), parts.recorder);
    parts.ban_ticker.emplace(parts.watching.loop(), 5s, [&parts](Instant) { parts.bans->look(); });
  });
}

void Traffic::end() {
  const Instant now = Clock::now();
  parts_->recorder.add(Milestone{now, Phase::end});
  parts_->workers->board().end = now;
  parts_->churn->stop();
  parts_->probing.call([this] { parts_->prober.stop(); });
}

bool Traffic::is_finished() {
  Parts& parts = *parts_;
  if (parts.finished) return true;
  if (!parts.workers->have_ended() || !parts.probing.call([&] { return parts.prober.is_idle(); }))
    return false;
  parts.boundary.record_count(Clock::now());
  parts.recorder.add(Milestone{Clock::now(), Phase::finished});
  return parts.finished = true;
}

Totals Traffic::totals() const {
  if (!parts_->workers) return {};
  const Board& board = parts_->workers->board();
  return {board.connections, board.due, board.on_time,
          parts_->churn->acknowledged_changes() - parts_->initial_changes};
}

void Traffic::change_demand(std::optional<double> rps, std::optional<double> connections, Duration ramp) {
  if (!parts_->workers || parts_->workers->board().zero.load() == Instant()) {
    throw InputError("this lab runs no clients: start it with a scenario file");
  }
  Board& board = parts_->workers->board();
  // A moment ahead, so that every worker makes the change at the same step of the schedule.
  DemandChange change{to_seconds(Clock::now() + 200ms - board.zero.load()), to_seconds(ramp)};
  if (rps) change.rps = *rps / parts_->scale;
  if (connections) change.connections = *connections / parts_->scale;
  board.demand_changes[board.demand_change_count % board.demand_changes.size()] = change;
  ++board.demand_change_count;
}

void Traffic::set_service_time(int origin, scenario::Spread service_ms) {
  if (parts_->applications.contains(origin)) parts_->applications.at(origin).set_service_time(service_ms);
}

void Traffic::set_application_running(int origin, bool running) {
  if (parts_->applications.contains(origin)) parts_->applications.at(origin).set_running(running);
}

void Traffic::probe_hard(int site) {
  seawall::post(parts_->probing.loop(), [this, site] { parts_->prober.probe_hard(site, Clock::now()); });
}

void Traffic::tap_leaving(int site, ByteView packet) {
  parts_->boundary.on_leaving(site, packet);
  const auto parsed = packet::parse_ip(packet);
  if (!parsed) return;
  const Prefix& markers = parts_->stage.markers;
  const std::uint32_t destination = internet::ipv4_of(parsed->ip.destination);
  if ((destination ^ markers.address().v4()) >> (32 - markers.length()) == 0)
    parts_->prober.on_answer(packet);
}

void Traffic::tap_client(int site, history::Fate fate, ByteView packet) {
  parts_->boundary.on_client(site, fate, packet);
}

}  // namespace seawall::lab::traffic
