// Steering in the lab's model, over many seeds. The planner was tuned on seeds below 200.
#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "bench/figures.hpp"
#include "bench/pick_parts.hpp"
#include "lab/model/model.hpp"
#include "tests/support/paths.hpp"

namespace seawall::bench {
namespace {

using model::Outcome;
using model::PolicyName;
using Outcomes = std::vector<Outcome>;
using Values = std::vector<double>;

struct Options {
  int seeds = 24;
  int first_seed = 301;
  unsigned threads = std::thread::hardware_concurrency();
  std::set<std::string> only;
  std::string topology;
};

struct Case {
  std::string file;
  scenario::Overrides overrides;
  std::vector<scenario::Event> events;
  model::Aids aids;
  int max_seeds = 1000;
  bool real_graph = false;
  bool alone = false;  ///< One seed at a time, for timing.
};

template <class Measure>
Values each(const Outcomes& outcomes, Measure measure) {
  Values values;
  for (const Outcome& outcome : outcomes) values.push_back(measure(outcome));
  return values;
}

double median(Values values) {
  std::ranges::sort(values);
  return (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
}

double mean(const Values& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

Values difference(Values a, const Values& b) {
  std::ranges::transform(a, b, a.begin(), std::minus<>());
  return a;
}

Values on_time(const Outcomes& outcomes) {
  return each(outcomes, [](const Outcome& outcome) { return 100 * *outcome.report.on_time; });
}

Values steering(const Outcomes& outcomes, int lab::report::Steering::* figure) {
  return each(outcomes, [&](const Outcome& outcome) { return outcome.report.steering.*figure; });
}

Values changes_between(const Outcomes& outcomes, double from_s, double until_s) {
  const auto within = [&](const lab::report::Change& change) {
    return change.at_s >= from_s && change.at_s < until_s;
  };
  return each(outcomes, [&](const Outcome& outcome) {
    return std::ranges::count_if(outcome.report.timeline.changes, within);
  });
}

class Bench {
 public:
  explicit Bench(Options options) : options_(std::move(options)) {
    if (!options_.topology.empty())
      real_graph_ = asmap::parse_relationships(asmap::read_map_file(options_.topology), options_.topology);
  }

  void run() {
    const auto parts = pick_parts<void (Bench::*)()>({{"internet", &Bench::internet},
                                                      {"mission", &Bench::mission},
                                                      {"cold-start", &Bench::cold_start},
                                                      {"regional", &Bench::regional},
                                                      {"pulses", &Bench::pulses},
                                                      {"overwhelmed", &Bench::overwhelmed},
                                                      {"quiet", &Bench::quiet},
                                                      {"hardships", &Bench::hardships},
                                                      {"upstream", &Bench::upstream},
                                                      {"rest", &Bench::rest},
                                                      {"size", &Bench::size}},
                                                     options_.only);
    for (const auto part : parts) (this->*part)();
    figures_.print();
  }

 private:
  using Steering = lab::report::Steering;

  [[nodiscard]] Outcomes play(const Case& played, PolicyName policy = PolicyName::planner) const {
    Outcomes outcomes(std::min(options_.seeds, played.max_seeds));
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads(played.alone ? 1 : options_.threads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t index = next++; index < outcomes.size(); index = next++) {
          scenario::Scenario scenario = scenario::load_scenario(
              test::source_path("scenarios/" + played.file + ".toml"), played.overrides);
          scenario.seed = options_.first_seed + index;
          if (!played.events.empty()) scenario.events = played.events;
          const internet::Topology topology = played.real_graph
                                                  ? internet::topology_from(real_graph_, scenario)
                                                  : internet::generate_topology(scenario);
          outcomes[index] = run_model(scenario, topology, policy, played.aids);
        }
      });
    }
    threads.clear();
    const Values shares = on_time(outcomes);
    fmt::print(stderr, "  {} with {}: on time {:.2f} / {:.2f}, {} changes\n", played.file, to_string(policy),
               median(shares), std::ranges::min(shares), median(steering(outcomes, &Steering::changes)));
    return outcomes;
  }

  void score(const std::string& name, const Outcomes& outcomes, double median_target, double worst_target) {
    figures_.at_least("steering." + name + ".on_time_median", median(on_time(outcomes)), median_target);
    figures_.at_least("steering." + name + ".on_time_worst", std::ranges::min(on_time(outcomes)),
                      worst_target);
  }

  void never_below_static(const std::string& name, const Case& played, const Outcomes& outcomes,
                          double points) {
    figures_.at_least(
        "steering." + name + ".least_gain_over_static",
        std::ranges::min(difference(on_time(outcomes), on_time(play(played, PolicyName::fixed)))), points);
  }

  void internet() {
    figures_.at_most("internet.static_on_time_median", median(on_time(play({"mission"}, PolicyName::fixed))),
                     88);
    figures_.at_least(
        "internet.naive_dark_sites_in_a_minute",
        median(steering(play({"mission", {"duration_s=80"}}, PolicyName::naive), &Steering::max_dark_sites)),
        25);
  }

  void mission() {
    const Outcomes outcomes = play({"mission"});
    for (const PolicyName peer : {PolicyName::naive, PolicyName::playbook, PolicyName::oracle})
      std::ignore = play({"mission"}, peer);
    score("mission", outcomes, 98, 96);
    never_below_static("mission", {"mission"}, outcomes, -0.5);
    figures_.at_most("steering.mission.changes_median", median(steering(outcomes, &Steering::changes)), 60);
    figures_.at_most("steering.mission.reversals_median",
                     median(steering(outcomes, &Steering::max_reversals)), 2);
    figures_.at_most("steering.mission.dark_sites_most",
                     std::ranges::max(steering(outcomes, &Steering::max_dark_sites)), 3);
    figures_.at_most("steering.mission.damped_networks_most",
                     std::ranges::max(steering(outcomes, &Steering::damped_networks)), 0);
    figures_.at_most("steering.mission.unrouted_networks_most",
                     std::ranges::max(steering(outcomes, &Steering::networks_without_route)), 0);
  }

  void cold_start() {
    const Outcomes outcomes = play({"cold-start"});
    score("cold-start", outcomes, 95.5, 92);
    figures_.at_least(
        "steering.cold-start.last_60s_median",
        median(each(outcomes, [](const Outcome& outcome) { return 100 * *outcome.report.on_time_last_60s; })),
        98);
    figures_.at_most("steering.cold-start.misses_over_playbooks",
                     (100 - median(on_time(outcomes))) /
                         (100 - median(on_time(play({"cold-start"}, PolicyName::playbook)))),
                     0.5);
  }

  void regional() {
    const Outcomes outcomes = play({"regional"});
    score("regional", outcomes, 96, 94);
    never_below_static("regional", {"regional"}, outcomes, -0.5);
  }

  void pulses() {
    const Outcomes outcomes = play({"pulses"});
    score("pulses", outcomes, 98, 96);
    never_below_static("pulses", {"pulses"}, outcomes, -0.5);
    const auto total = [&](double from_s) {
      const Values counts = changes_between(outcomes, from_s, 240);
      return std::accumulate(counts.begin(), counts.end(), 0.0);
    };
    figures_.at_most("steering.pulses.share_of_changes_in_second_half", total(120) / total(0), 0.2);
  }

  void overwhelmed() {
    constexpr double kAttackLastsS = 90;
    const Outcomes outcomes = play({"overwhelmed"});
    never_below_static("overwhelmed", {"overwhelmed"}, outcomes, 0);
    figures_.at_most("steering.overwhelmed.dark_sites_most",
                     std::ranges::max(steering(outcomes, &Steering::max_dark_sites)), 12);
    const Values recovery_s =
        each(outcomes, [](const Outcome& outcome) { return *outcome.report.recovery_s - kAttackLastsS; });
    figures_.at_most("steering.overwhelmed.recovery_s_longest", std::ranges::max(recovery_s), 35);
  }

  void quiet() {
    const Outcomes shaped = play({"quiet"});
    const Outcomes plain = play({"quiet"}, PolicyName::fixed);
    const auto most_added = [&](double model::RoundTrips::* figure) {
      const auto measure = [&](const Outcome& outcome) { return outcome.round_trips.*figure; };
      return std::ranges::max(difference(each(shaped, measure), each(plain, measure)));
    };
    figures_.at_most("steering.quiet.changes_most", std::ranges::max(steering(shaped, &Steering::changes)),
                     0);
    figures_.at_most("steering.quiet.added_median_ms_most", most_added(&model::RoundTrips::median_ms), 10);
    figures_.at_most("steering.quiet.added_p95_ms_most", most_added(&model::RoundTrips::p95_ms), 30);
  }

  void hardships() {
    // The first plan against the mission's flood is made between 26 and 29 s.
    const scenario::Event kill_leader = scenario::parse_event({"kill", "controller:leader", "at_s=27"}, {});
    for (const auto& [name, played] : std::vector<std::pair<std::string, Case>>{
             {"half_wrong_map", {"mission", {"internet.map_error=0.5"}}},
             {"other_habits",
              {"mission",
               {"internet.exits_per_region=4", "internet.main_provider_share=0.3",
                "internet.strip_prepend_share=0.1", "internet.hidden_metric_km=3000",
                "internet.distant_damping_share=0.1", "internet.path_hunting_share=0.3"}}},
             {"moving_flood", {"mission", {"attack.move_every_s=30"}}},
             {"leader_killed", {.file = "mission", .events = {kill_leader}}},
             {"no_map", {.file = "mission", .aids = {.public_map = false}}},
             {"no_sflow", {.file = "mission", .aids = {.neighbour_counters = false}}}}) {
      never_below_static(name, played, play(played), -0.5);
    }
  }

  /// With no transit that enforces Flowspec, with a quarter, and with all.
  void upstream() {
    const std::vector<std::tuple<std::string, Case, Values>> rows{
        {"mission", {"mission"}, {98.7, 98.9, 99.5}},
        {"regional", {"regional"}, {96.6, 96.9, 98}},
        {"thin_links", {"mission", {"sites.link_share=0.4"}}, {94.2, 95.5, 98}},
        {"aimed", {"aimed"}, {92.5, 93, 96}},
        {"real_graph", {.file = "mission", .real_graph = true}, {96.7, 97, 98.5}}};
    for (const auto& [row, plain, targets] : rows) {
      if (plain.real_graph && real_graph_.empty()) continue;
      for (size_t column = 0; const double share : {0.0, 0.25, 1.0}) {
        Case played = plain;
        played.overrides.push_back(fmt::format("internet.flowspec_share={}", share));
        const Outcomes outcomes = play(played);
        const std::string name = fmt::format("{}.flowspec_{}", row, 100 * share);
        figures_.at_least("steering." + name + ".on_time_mean", mean(on_time(outcomes)), targets[column++]);
        never_below_static(name, plain, outcomes, 0);
        if (row != "aimed") continue;
        figures_.at_most("steering." + name + ".changes_mean", mean(steering(outcomes, &Steering::changes)),
                         75);
        figures_.at_most("steering." + name + ".unrouted_networks_most",
                         std::ranges::max(steering(outcomes, &Steering::networks_without_route)), 0);
      }
    }
  }

  /// An hour of attack, and then half an hour of calm.
  void rest() {
    const Outcomes outcomes =
        play({.file = "mission", .overrides = {"attack.end_s=3620", "duration_s=5400"}, .max_seeds = 8});
    figures_.at_most("steering.hour.changes_in_last_20_minutes_of_attack",
                     std::ranges::max(changes_between(outcomes, 2420, 3620)), 0);
    figures_.at_most("steering.hour.changes_from_15_minutes_after",
                     std::ranges::max(changes_between(outcomes, 4520, 5400)), 0);
    figures_.at_most("steering.hour.damped_networks_most",
                     std::ranges::max(steering(outcomes, &Steering::damped_networks)), 0);
  }

  void size() {
    const std::clock_t began = std::clock();
    const Outcomes missions = play({.file = "mission", .max_seeds = 3, .alone = true});
    const double cpu_s = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    figures_.at_most("internet.model_mission_cpu_s", cpu_s / static_cast<double>(missions.size()), 15);
    figures_.at_most("steering.plan_s_60_sites",
                     std::ranges::max(each(missions, std::mem_fn(&Outcome::longest_plan_s))), 1);
    const Outcomes outcomes =
        play({.file = "mission",
              .overrides = {"sites.count=300", "internet.networks=75000", "duration_s=70"},
              .max_seeds = 2,
              .alone = true});
    figures_.at_most("steering.plan_s_300_sites",
                     std::ranges::max(each(outcomes, std::mem_fn(&Outcome::longest_plan_s))), 5);
  }

  Options options_;
  std::vector<asmap::AsLink> real_graph_;
  Figures figures_;
};

}  // namespace
}  // namespace seawall::bench

int main(int argc, char** argv) try {
  seawall::bench::Options options;
  CLI::App app("Steering in the lab's model, over many seeds");
  app.add_option("--seeds", options.seeds)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--first-seed", options.first_seed)->capture_default_str();
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--only", options.only, "Some parts, such as mission, hardships or size");
  app.add_option("--topology", options.topology, "A CAIDA file, for one more row of the part upstream")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  seawall::bench::Bench(options).run();
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-steering: {}\n", error.what());
  return 1;
}
