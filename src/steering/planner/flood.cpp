// Who sends the flood. Forged sources say nothing, so all we have is each link's load over time. Each world
// starts from its own random flood and scales it until it would have given those loads. Clients' own
// load needs no guess, since they are seen to arrive.
#include <algorithm>
#include <numeric>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {
namespace {

constexpr int kPaces = 5;  // A network follows a change early, late, or in between.
constexpr size_t kMaxSamples = 12;
constexpr size_t kNewestSamples = 3;
constexpr Duration kSampleSpacing = 4s;
constexpr double kPriorSigma = 1.5;  // Of a network's log-normal rate.
constexpr int kZoneRounds = 8;
constexpr int kRounds = 12;

/// Evenly spaced samples, the newest first.
std::vector<const LoadSample*> choose_samples(const LoadLog& loads) {
  std::vector<const LoadSample*> chosen;
  for (const LoadSample* sample : loads.at_full_strength()) {
    if (chosen.size() >= kMaxSamples) break;
    if (chosen.size() < kNewestSamples || chosen.back()->at - sample->at >= kSampleSpacing)
      chosen.push_back(sample);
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
        is_moving_(situation.loads.is_moving()),
        columns_(situation.layout->links.size() + 1),
        random_(situation.seed + world, "flood") {
    for (int pace = 0; pace < kPaces; ++pace) {
      const Duration delay = from_seconds(to_seconds(situation.settling) * pace / (kPaces - 0.75));
      for (const LoadSample* sample : samples) {
        epochs_[pace].push_back(situation.history.epoch_at(sample->at - delay) - situation.history.oldest);
      }
    }
    // Behind a full link we see only its capacity, so each world guesses how much more there is.
    std::vector<Floods> excess(situation.layout->sites.size());
    for (Floods& factor : excess) factor = draw([&] { return 1.1 + random_.exponential(0.5); });
    for (const LoadSample* sample : samples) {
      const double scale = samples.front()->total_bits_per_s() / sample->total_bits_per_s();
      for (size_t link = 0; link < sample->links.size(); ++link) {
        const LinkLoad& load = sample->links[link];
        measured_.push_back(static_cast<float>(load.bits_per_s * scale) *
                            (load.clipped ? excess[situation.layout->links[link].site] : Floods{} + 1));
        measured_clean_.push_back(static_cast<float>(load.clean_bits_per_s));
      }
      measured_.emplace_back();
      measured_clean_.emplace_back();
    }
  }

  void attribute(std::vector<Sender>& senders, float clean_bps) {
    const auto total_bits = static_cast<float>(samples_.front()->total_bits_per_s());
    for (std::uint32_t index = 0; const Sender& sender : senders) {
      add_tracks(index++, sender.node, Floods{} + total_bits * sender.network_share,
                 clean_bps * sender.client_share);
    }
    add_stragglers(senders, total_bits);
    subtract_clients();
    std::vector<Floods> typical = rates_;
    for (int round = 0; round < kZoneRounds; ++round) rescale_zones(senders);
    std::vector<Floods> luck(senders.size());
    for (Floods& factor : luck)
      factor = draw([&] { return std::exp(kPriorSigma * (random_.normal() - kPriorSigma / 2)); });
    for (size_t track = 0; track < rates_.size(); ++track) {
      rates_[track] *= luck[senders_of_[track]];
      typical[track] *= luck[senders_of_[track]];
    }
    for (int round = 0; round < kRounds; ++round) rescale(samples_.size());
    // Whatever the past suggests, the present must add up: the flood may have moved.
    for (int round = 0; round < 2; ++round) rescale(std::min(kNewestSamples, samples_.size()));
    if (is_moving_) add_reserves(typical);

    LinkLoad all;
    for (const LinkLoad& load : samples_.front()->links) all += load;
    for (size_t track = 0; track < rates_.size(); ++track) {
      const size_t link = columns_of_[track * samples_.size()];
      if (link == columns_ - 1) continue;
      const LinkLoad& own = samples_.front()->links[link];
      const LinkLoad& mix = is_moving_ || own.bits_per_s <= 0 ? all : own;
      Sender& sender = senders[senders_of_[track]];
      const Floods rate = rates_[track] + clean_rates_[track];
      sender.bits_per_s[world_] += rate;
      sender.packets_per_s[world_] += rate * static_cast<float>(mix.packets_per_s / mix.bits_per_s);
    }
  }

 private:
  template <class Draw>
  static Floods draw(Draw one) {
    Floods floods{};
    for (size_t flood = 0; flood < kFloods; ++flood) floods[flood] = static_cast<float>(one());
    return floods;
  }

  void add_tracks(std::uint32_t sender, NodeIndex node, Floods rate, float clean_rate) {
    const auto link_in = [&](size_t epoch) { return routes_by_epoch_[epoch][node].link[world_]; };
    bool moved = false;
    for (size_t epoch = epochs_.back().back(); epoch < epochs_.front().front(); ++epoch) {
      moved = moved || link_in(epoch) != link_in(epoch + 1);
    }
    const int paces = moved ? kPaces : 1;
    for (int pace = 0; pace < paces; ++pace) {
      senders_of_.push_back(sender);
      rates_.push_back(rate / static_cast<float>(paces));
      clean_rates_.push_back(clean_rate / static_cast<float>(paces));
      for (size_t sample = 0; sample < samples_.size(); ++sample) {
        const std::int16_t link = link_in(epochs_[pace][sample]);
        columns_of_.push_back(sample * columns_ + (link == kNoRoute ? columns_ - 1 : link));
      }
    }
  }

  /// A withdrawn link may still carry a load that no pace explains, as when it was announced only just
  /// before. Its stranger stays behind to take that, or the forecast would lose it.
  void add_stragglers(const std::vector<Sender>& senders, float total_bits) {
    const size_t links = columns_ - 1;
    for (size_t link = 0; link < links; ++link) {
      const size_t stranger = senders.size() - links + link;
      if (std::cmp_equal(routes_by_epoch_.back()[senders[stranger].node].link[world_], link)) continue;
      senders_of_.push_back(stranger);
      rates_.push_back(Floods{} + total_bits * senders[stranger].network_share);
      clean_rates_.push_back(0);
      for (size_t sample = 0; sample < samples_.size(); ++sample)
        columns_of_.push_back(sample * columns_ + link);
    }
  }

  /// Leaves the flood, and any clean load that the usual clients of a link do not explain.
  void subtract_clients() {
    std::vector<float> expected(measured_.size());
    for (size_t track = 0; track < rates_.size(); ++track) {
      for (const std::uint32_t cell : cells_of(track, samples_.size())) expected[cell] += clean_rates_[track];
    }
    for (size_t cell = 0; cell < measured_.size(); ++cell) {
      const float explained = std::min(measured_clean_[cell], expected[cell]);
      measured_[cell] = __builtin_elementwise_max(Floods{}, measured_[cell] - explained);
    }
  }

  /// By sample and then by column, for the newest samples: the measured load over what the rates would give.
  [[nodiscard]] std::vector<Floods> find_ratios(size_t sample_count) const {
    std::vector<Floods> ratios(sample_count * columns_);
    for (size_t track = 0; track < rates_.size(); ++track) {
      for (const std::uint32_t cell : cells_of(track, sample_count)) ratios[cell] += rates_[track];
    }
    for (size_t cell = 0; cell < ratios.size(); ++cell)
      ratios[cell] = (measured_[cell] + 1) / (ratios[cell] + 1);
    return ratios;
  }

  [[nodiscard]] std::span<const std::uint32_t> cells_of(size_t track, size_t sample_count) const {
    return {&columns_of_[track * samples_.size()], sample_count};
  }

  [[nodiscard]] Floods mean_ratio(const std::vector<Floods>& ratios, size_t track) const {
    const size_t sample_count = ratios.size() / columns_;
    Floods sum{};
    for (const std::uint32_t cell : cells_of(track, sample_count)) sum += ratios[cell];
    return sum / static_cast<float>(sample_count);
  }

  /// One step of expectation maximisation over the newest samples. No rate falls below one bit a second, or
  /// it would end in the processor's slow path for tiny numbers.
  void rescale(size_t sample_count) {
    const std::vector<Floods> ratios = find_ratios(sample_count);
    for (size_t track = 0; track < rates_.size(); ++track)
      rates_[track] = rates_[track] * mean_ratio(ratios, track) + 1;
  }

  /// A flood that moves will use the senders that do most harm after our plan, so plan against all that it
  /// has. Each can send the most that it has lately sent, and not much less than is typical. Half of the
  /// guesses stay with the present.
  void add_reserves(const std::vector<Floods>& typical) {
    constexpr int kPeakRounds = 4;
    const std::vector<Floods> present = rates_;
    for (size_t track = 0; track < rates_.size(); ++track) rates_[track] += typical[track] / 10;
    for (int round = 0; round < kPeakRounds; ++round) {
      const std::vector<Floods> ratios = find_ratios(samples_.size());
      for (size_t track = 0; track < rates_.size(); ++track) {
        Floods most{};
        for (const std::uint32_t cell : cells_of(track, samples_.size()))
          most = __builtin_elementwise_max(most, ratios[cell]);
        rates_[track] = rates_[track] * most + 1;
      }
    }
    for (size_t track = 0; track < rates_.size(); ++track) {
      const Floods reserves = __builtin_elementwise_max(rates_[track], 0.7F * typical[track]);
      rates_[track] = __builtin_shufflevector(present[track], reserves, 0, 1, 6, 7);
    }
  }

  /// Scales each zone's senders together. A flood from one part of the world then stays with that part's
  /// networks, also on links that they share with others.
  void rescale_zones(const std::vector<Sender>& senders) {
    std::array<std::pair<Floods, Floods>, kMaxZones> sums{};
    const auto sums_of = [&](size_t track) -> auto& { return sums[senders[senders_of_[track]].zone]; };
    const std::vector<Floods> ratios = find_ratios(samples_.size());
    for (size_t track = 0; track < rates_.size(); ++track) {
      sums_of(track).first += rates_[track] * mean_ratio(ratios, track);
      sums_of(track).second += rates_[track];
    }
    for (size_t track = 0; track < rates_.size(); ++track)
      rates_[track] *= (sums_of(track).first + 1) / (sums_of(track).second + 1);
  }

  const std::vector<const LoadSample*>& samples_;
  const std::vector<Routes>& routes_by_epoch_;
  size_t world_;
  bool is_moving_;
  size_t columns_;  // One for each link, and one for no route.
  Random random_;
  std::array<std::vector<size_t>, kPaces> epochs_;  // By pace, then by sample.
  std::vector<Floods> measured_;                    // By sample, then by column, as is the next.
  std::vector<float> measured_clean_;
  std::vector<std::uint32_t> senders_of_;  // By track, as are the next three.
  std::vector<Floods> rates_;
  std::vector<float> clean_rates_;
  std::vector<std::uint32_t> columns_of_;
};

/// The zone that lies `step` (0 to 1) of the way through the networks, and what each of its networks sends,
/// as the strength of an even flood. A small zone cannot raise the whole flood.
std::pair<size_t, float> regional_flood(const std::vector<double>& networks_by_zone, double step) {
  constexpr double kStrength = 0.7;
  constexpr double kMostAsEven = 3;
  double left = step * std::accumulate(networks_by_zone.begin(), networks_by_zone.end(), 0.0);
  size_t zone = 0;
  for (; zone + 1 < networks_by_zone.size() && left >= networks_by_zone[zone]; ++zone)
    left -= networks_by_zone[zone];
  return {zone, kStrength / std::max(networks_by_zone[zone], kStrength / kMostAsEven)};
}

/// The bits a second that all clients send while nothing is lost. The median client's link speaks for all, so
/// that a few uploaders or bots do not count as everybody's habit.
float clean_load(const Situation& situation) {
  if (situation.loads.empty()) return 0;
  const LoadSample& sample = situation.loads.newest();
  const double total_activity = situation.clients.total_activity();
  std::vector<double> shares(sample.links.size());
  for (const auto& [source, network] : situation.clients.networks) {
    if (!network.sightings.empty() && network.activity > 0)
      shares[network.sightings.back().link] += network.activity / total_activity;
  }
  std::vector<std::pair<double, double>> estimates;  // Each with its share of the clients.
  for (size_t link = 0; link < shares.size(); ++link) {
    const double arriving =
        sample.links[link].clean_bits_per_s * sample.passed_share(*situation.layout, link);
    if (shares[link] > 0) estimates.emplace_back(arriving / shares[link], shares[link]);
  }
  std::ranges::sort(estimates);
  double left = std::accumulate(shares.begin(), shares.end(), 0.0) / 2;
  for (const auto& [bits_per_s, share] : estimates) {
    left -= share;
    if (left <= 0) return static_cast<float>(bits_per_s);
  }
  return 0;
}

}  // namespace

void attribute_load(Worlds& worlds, const Situation& situation) {
  const std::vector<const LoadSample*> samples = choose_samples(situation.loads);
  if (samples.empty() || samples.front()->total_bits_per_s() <= 0) return;
  std::vector<Routes> routes_by_epoch;
  routes_by_epoch.reserve(situation.history.epochs.size());
  for (const Epoch& epoch : situation.history.epochs)
    routes_by_epoch.emplace_back(worlds.graph, epoch.actions);
  const float clean_bps = clean_load(situation);
  for (size_t world = 0; world < kLanes; ++world) {
    Attribution(situation, samples, routes_by_epoch, world).attribute(worlds.senders, clean_bps);
  }
}

void imagine_floods(Worlds& worlds, const Situation& situation) {
  // Strengths are shares of all capacity.
  constexpr double kWeakestEven = 0.65;
  constexpr double kEvenStep = 0.12;
  constexpr float kRegionalWeight = 0.8F;
  const Layout& layout = *situation.layout;
  const float clean_bps = clean_load(situation);
  Traffic capacity;
  for (const Layout::Site& site : layout.sites) {
    capacity.bits_per_s += static_cast<float>(site.capacity_bps);
    capacity.packets_per_s += static_cast<float>(site.capacity_pps);
  }
  std::vector<double> networks(layout.zones.size());
  for (const Sender& sender : worlds.senders) networks[sender.zone] += sender.network_share;
  worlds.flood_weights = Floods{1, kRegionalWeight, kRegionalWeight, kRegionalWeight};

  // Regions are picked at even steps through the networks, so that each gets its share of the floods.
  const double offset = Random(situation.seed, "regions").uniform();
  for (size_t world = 0; world < kLanes; ++world) {
    std::vector strengths(layout.zones.size(), Floods{static_cast<float>(kWeakestEven + kEvenStep * world)});
    for (size_t flood = 1; flood < kFloods; ++flood) {
      const double step =
          (offset + static_cast<double>((flood - 1) * kLanes + world)) / (kLanes * (kFloods - 1));
      const auto [zone, strength] = regional_flood(networks, step);
      strengths[zone][flood] = strength;
    }
    for (Sender& sender : worlds.senders) {
      const Floods share = sender.network_share * strengths[sender.zone];
      sender.bits_per_s[world] = share * capacity.bits_per_s + sender.client_share * clean_bps;
      sender.packets_per_s[world] = share * capacity.packets_per_s;
    }
  }
}

}  // namespace seawall::steering
