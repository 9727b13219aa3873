#include "lab/world/events/watchdog.hpp"

#include <ranges>

#include "base/error.hpp"

namespace seawall::lab::world {

Watchdog::Watchdog(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say)
    : world_(world), traffic_(traffic), recorder_(recorder), say_(std::move(say)) {}

void Watchdog::throw_if_crashing() const {
  for (const auto& [station, crashes] : crashes_) {
    if (crashes < 3) continue;
    const std::string log = read_file(world_.fleet().at(station).log());
    throw Error("{} cannot start. Its log ends:\n{}", world_.layout().stations()[station].name,
                log.substr(log.size() - std::min<size_t>(log.size(), 1000)));
  }
}

void Watchdog::tick(Instant now) {
  // Dozens of nodes that start at once can stall the machine, and the wire with it. Sites come last.
  int starts_left = 3;
  for (auto& [index, node] : world_.fleet() | std::views::reverse) {
    const Station& station = world_.layout().stations()[index];
    const auto record_crash = [&](bool undone, std::string detail) {
      if (station.role == Role::site) traffic_.probe_hard(station.index);
      recorder_.add(history::Fault{.at = now,
                                   .action = history::Action::crash,
                                   .undone = undone,
                                   .target = station.recorded(),
                                   .detail = std::move(detail)});
    };
    if (const auto exit_code = node.supervise(now, starts_left)) {
      record_crash(false, fmt::format("exit code {}", *exit_code));
      say_(fmt::format("{} ended by itself with exit code {}; see {}", station.name, *exit_code,
                       node.log().string()));
      crashed_.insert(index);
      ++crashes_[index];
    } else if (node.is_running() && crashed_.erase(index) > 0) {
      record_crash(true, "");
    }
    if (node.has_left() ? left_.insert(index).second : left_.erase(index) > 0)
      recorder_.add(history::Fault{now, history::Action::exit, !node.has_left(), station.recorded()});
  }
}

}  // namespace seawall::lab::world
