// Who sends the flood. Forged sources say nothing, so all we have is each link's load over time. Each world
// starts from its own random flood and scales it until it would have given those loads.
#include <algorithm>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {
namespace {

constexpr int kPaces = 5;  // A network follows a change early, late, or in between.
constexpr size_t kMaxSamples = 12;
constexpr Duration kSampleSpacing = 4s;
constexpr double kPriorSigma = 1.5;  // Of a network's log-normal rate.
constexpr int kRounds = 20;

/// Evenly spaced samples, the newest first.
std::vector<const LoadSample*> choose_samples(const LoadLog& loads) {
  std::vector<const LoadSample*> chosen;
  for (const LoadSample* sample : loads.at_full_strength()) {
    if (chosen.size() >= kMaxSamples) break;
    if (chosen.size() < 2 || chosen.back()->at - sample->at >= kSampleSpacing) chosen.push_back(sample);
  }
  return chosen;
}

/// One world's estimate: a rate for each way in which a sender may have moved over the samples.
class Attribution {
 public:
  Attribution(const Situation& situation, const std::vector<const LoadSample*>& samples,
              const std::vector<Routes>& routes_by_epoch, size_t world)
      : samples_(samples),
        routes_by_epoch_(routes_by_epoch),
        world_(world),
        columns_(situation.layout->links.size() + 1),
        random_(situation.seed + world, "flood") {
    for (int pace = 0; pace < kPaces; ++pace) {
      const Duration delay = from_seconds(to_seconds(situation.settling) * pace / (kPaces - 0.75));
      for (const LoadSample* sample : samples) {
        epochs_[pace].push_back(situation.history.epoch_at(sample->at - delay) - situation.history.oldest);
      }
    }
    // Behind a full link we see only its capacity, so each world guesses how much more there is.
    std::vector<double> excess(situation.layout->sites.size());
    for (double& factor : excess) factor = 1.1 + random_.exponential(0.5);
    for (const LoadSample* sample : samples) {
      const double scale = samples.front()->total_bits_per_s() / sample->total_bits_per_s();
      for (size_t link = 0; link < sample->links.size(); ++link) {
        const LinkLoad& load = sample->links[link];
        measured_.push_back(load.bits_per_s *
                            (load.clipped ? excess[situation.layout->links[link].site] : 1) * scale);
      }
      measured_.push_back(0);
    }
  }

  void attribute(std::vector<Sender>& senders) {
    const double total_bits = samples_.front()->total_bits_per_s();
    for (std::uint32_t index = 0; index < senders.size(); ++index) {
      add_tracks(index, senders[index].node,
                 total_bits * senders[index].network_share * std::exp(kPriorSigma * random_.normal()));
    }
    for (int round = 0; round < kRounds; ++round) rescale(samples_.size());
    // Whatever the past suggests, the present must add up: the flood may have moved.
    for (int round = 0; round < 2; ++round) rescale(std::min<size_t>(2, samples_.size()));

    const std::vector<LinkLoad>& newest = samples_.front()->links;
    for (size_t track = 0; track < rates_.size(); ++track) {
      const size_t link = columns_of_[track * samples_.size()];
      if (link == newest.size() || newest[link].bits_per_s <= 0) continue;
      Sender& sender = senders[senders_of_[track]];
      sender.bits_per_s[world_] += static_cast<float>(rates_[track]);
      sender.packets_per_s[world_] +=
          static_cast<float>(rates_[track] * newest[link].packets_per_s / newest[link].bits_per_s);
    }
  }

 private:
  void add_tracks(std::uint32_t sender, NodeIndex node, double rate) {
    const auto link_in = [&](size_t epoch) { return routes_by_epoch_[epoch][node].link[world_]; };
    bool moved = false;
    for (size_t epoch = epochs_.back().back(); epoch < epochs_.front().front(); ++epoch) {
      moved = moved || link_in(epoch) != link_in(epoch + 1);
    }
    const int paces = moved ? kPaces : 1;
    for (int pace = 0; pace < paces; ++pace) {
      senders_of_.push_back(sender);
      rates_.push_back(rate / paces);
      for (size_t sample = 0; sample < samples_.size(); ++sample) {
        const std::int16_t link = link_in(epochs_[pace][sample]);
        columns_of_.push_back(sample * columns_ + (link == kNoRoute ? columns_ - 1 : link));
      }
    }
  }

  /// One step of expectation maximisation over the newest samples.
  void rescale(size_t sample_count) {
    std::vector<double> ratios(sample_count * columns_);
    const auto cells_of = [&](size_t track) {
      return std::span(&columns_of_[track * samples_.size()], sample_count);
    };
    for (size_t track = 0; track < rates_.size(); ++track) {
      for (const std::uint32_t cell : cells_of(track)) ratios[cell] += rates_[track];
    }
    for (size_t cell = 0; cell < ratios.size(); ++cell)
      ratios[cell] = (measured_[cell] + 1) / (ratios[cell] + 1);
    for (size_t track = 0; track < rates_.size(); ++track) {
      double sum = 0;
      for (const std::uint32_t cell : cells_of(track)) sum += ratios[cell];
      rates_[track] *= sum / static_cast<double>(sample_count);
    }
  }

  const std::vector<const LoadSample*>& samples_;
  const std::vector<Routes>& routes_by_epoch_;
  size_t world_;
  size_t columns_;  // One for each link, and one for no route.
  Random random_;
  std::array<std::vector<size_t>, kPaces> epochs_;  // By pace, then by sample.
  std::vector<double> measured_;                    // By sample, then by column.
  std::vector<std::uint32_t> senders_of_;           // By track, as are the next two.
  std::vector<double> rates_;
  std::vector<std::uint32_t> columns_of_;
};

}  // namespace

void attribute_load(Worlds& worlds, const Situation& situation) {
  const std::vector<const LoadSample*> samples = choose_samples(situation.loads);
  if (samples.empty() || samples.front()->total_bits_per_s() <= 0) return;
  std::vector<Routes> routes_by_epoch;
  routes_by_epoch.reserve(situation.history.epochs.size());
  for (const Epoch& epoch : situation.history.epochs)
    routes_by_epoch.emplace_back(worlds.graph, epoch.levers);
  for (size_t world = 0; world < kLanes; ++world) {
    Attribution(situation, samples, routes_by_epoch, world).attribute(worlds.senders);
  }
}

void imagine_floods(Worlds& worlds, const Layout& layout) {
  constexpr double kWeakest = 0.5;  // Of all capacity.
  constexpr double kStep = 0.12;
  double capacity_bps = 0;
  double capacity_pps = 0;
  for (const Layout::Site& site : layout.sites) {
    capacity_bps += site.capacity_bps;
    capacity_pps += site.capacity_pps;
  }
  for (Sender& sender : worlds.senders) {
    for (size_t world = 0; world < kLanes; ++world) {
      const double share = sender.network_share * (kWeakest + kStep * world);
      sender.bits_per_s[world] = static_cast<float>(share * capacity_bps);
      sender.packets_per_s[world] = static_cast<float>(share * capacity_pps);
    }
  }
}

}  // namespace seawall::steering
