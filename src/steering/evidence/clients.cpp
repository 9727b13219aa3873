#include "steering/evidence/clients.hpp"

#include <algorithm>

namespace seawall::steering {
namespace {

/// Clients behind a full link arrive less often. Counted in full, that would make them look not worth saving.
constexpr double kWeightUnderOverload = 0.1;
constexpr Duration kSoonestEffect = 3s;
constexpr Duration kReportingDelay = 2s;

/// A network never goes back to an older epoch, and one that has changed link has gone on to a newer one.
void note(std::vector<Sighting>& sightings, Sighting seen) {
  if (!sightings.empty()) {
    Sighting& previous = sightings.back();
    seen.first = std::min(seen.last, std::max(seen.first, previous.first + (previous.link != seen.link)));
    if (seen.first <= previous.first) {
      if (seen.link != previous.link) previous = seen;  // The internet itself has moved it.
      return;
    }
    if (seen.link == previous.link && seen.last == previous.last) sightings.pop_back();
  }
  sightings.push_back(seen);
}

/// A link that none of those epochs announces shows that a later one has taken effect early.
Sighting sighting_on(LinkIndex link, EpochNumber first, EpochNumber last, const History& history) {
  first = std::min(first, last);
  for (EpochNumber epoch = first; epoch - history.oldest < history.epochs.size(); ++epoch) {
    if (history.epochs[epoch - history.oldest].actions[link] == ExportAction::withdraw) continue;
    if (epoch > last) return {epoch, epoch, link};
    break;
  }
  return {first, last, link};
}

void forget_quietest(absl::btree_map<SourceId, ClientNetwork>& networks, size_t keep) {
  std::vector<std::pair<double, SourceId>> ranking;
  for (const auto& [source, network] : networks) ranking.emplace_back(network.activity, source);
  std::ranges::sort(ranking, std::greater<>());
  for (size_t rank = keep; rank < ranking.size(); ++rank) networks.erase(ranking[rank].second);
}

}  // namespace

void Clients::record(std::vector<Arrivals> arrivals, const History& history, Instant now, Duration settling,
                     bool overloaded) {
  if (arrivals.empty()) return;
  const double weight = overloaded ? kWeightUnderOverload : 1;
  for (auto& [source, network] : networks) {
    network.activity *= std::lerp(1.0, kActivityKeptEachSecond, weight);
    std::erase_if(network.sightings,
                  [&](const Sighting& sighting) { return sighting.first < history.oldest; });
  }

  const EpochNumber first = history.epoch_at(now - settling - kReportingDelay);
  const EpochNumber last = history.epoch_at(now - kSoonestEffect);
  std::ranges::sort(arrivals, {}, [](const Arrivals& some) { return std::pair(some.source.id, some.link); });
  // A few clients alternate between two links, so a network is where most of its arrivals are.
  for (auto next = arrivals.begin(); next != arrivals.end();) {
    const SourceId source = next->source.id;
    ClientNetwork& network = networks[source];
    Arrivals most;
    Arrivals run;
    for (; next != arrivals.end() && next->source.id == source; ++next) {
      network.activity += weight * next->count;
      run = {next->source, next->link, next->count + (next->link == run.link ? run.count : 0)};
      if (run.count > most.count) most = run;
    }
    note(network.sightings, sighting_on(most.link, first, last, history));
  }
  if (networks.size() > kMaxNetworks) forget_quietest(networks, kMaxNetworks * 3 / 4);
}

double Clients::total_activity() const {
  double total = 0;
  for (const auto& [source, network] : networks) total += network.activity;
  return total;
}

}  // namespace seawall::steering
