#include "steering/planner/whereabouts.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <span>

namespace seawall::steering {
namespace {

// Weights of evidence about a home, beside a prior that sums to 1.
constexpr float kOurLinkAtHome = 20;
constexpr float kArrivals = 1;  // Slight, because whole groups of networks are routed to a far site together.

// Weights of evidence about business, in customers.
constexpr float kOurLink = 5;
constexpr float kLeastBusiness = 3;
constexpr float kLeastOfEvenShare = 0.4F;

constexpr int kRounds = 8;

using Row = absl::InlinedVector<float, kMaxZones>;

/// A row of numbers for each network, with a column for each zone.
class Table {
 public:
  Table(size_t rows, size_t columns) : columns_(columns), cells_(rows * columns) {}
  std::span<float> operator[](size_t row) { return {&cells_[row * columns_], columns_}; }

 private:
  size_t columns_;
  std::vector<float> cells_;
};

void normalise(std::span<float> row) {
  const float sum = std::accumulate(row.begin(), row.end(), 0.0F);
  for (float& cell : row) cell *= 1 / sum;
}

/// Alternates two estimates: a network's home, from where its providers do business and where its clients
/// arrived; and where it does business, from the homes of its customers and from our links to it.
class Locator {
 public:
  Locator(const asmap::Graph& graph, const Layout& layout, const std::vector<ArrivalHint>& hints)
      : graph_(graph),
        zones_(layout.zones.size()),
        our_links_(graph.size(), zones_),
        arrivals_(graph.size(), zones_),
        home_(graph.size(), zones_),
        business_(graph.size(), zones_) {
    for (const Layout::Zone& zone : layout.zones) prior_.push_back(static_cast<float>(zone.sites.size()));
    normalise(prior_);
    shares_ = prior_;
    for (size_t link = 0; link < layout.links.size(); ++link) {
      our_links_[*graph.find(layout.links[link].asn)][layout.zone_of(link)] = 1;
    }
    for (const auto& [network, link] : hints) ++arrivals_[network][layout.zone_of(link)];
  }

  void refine() {
    for (std::uint32_t network = 0; network < graph_.size(); ++network) estimate_home(network);
    for (std::uint32_t network = 0; network < graph_.size(); ++network) estimate_business(network);
    shares_ = prior_;
    for (std::uint32_t network = 0; network < graph_.size(); ++network) {
      std::ranges::transform(shares_, home_[network], shares_.begin(), std::plus<>());
    }
    normalise(shares_);
  }

  Whereabouts conclude(std::uint32_t network, Random& random) {
    Whereabouts found;
    double best = 0;
    for (size_t zone = 0; zone < zones_; ++zone) {
      const double score = std::pow(home_[network][zone], 2) / random.exponential(1);
      if (score > best) std::tie(best, found.home) = std::pair(score, zone);
    }
    const std::span<float> business = business_[network];
    const float total = std::accumulate(business.begin(), business.end(), 0.0F);
    if (!graph_[network].customers.empty())
      found.home = std::ranges::max_element(business) - business.begin();
    for (size_t zone = 0; zone < zones_; ++zone) {
      const bool trades_there =
          business[zone] >= std::max<float>(kLeastBusiness, kLeastOfEvenShare * total * prior_[zone]);
      if (zone == found.home || trades_there || our_links_[network][zone] > 0) found.zones.push_back(zone);
    }
    return found;
  }

 private:
  void estimate_home(std::uint32_t network) {
    const std::span<float> home = home_[network];
    const Row before(home.begin(), home.end());
    const float seen = std::accumulate(arrivals_[network].begin(), arrivals_[network].end(), 0.0F);
    for (size_t zone = 0; zone < zones_; ++zone) {
      home[zone] = prior_[zone] + kOurLinkAtHome * our_links_[network][zone];
      if (seen > 0) home[zone] += kArrivals * arrivals_[network][zone] / seen;
    }
    Row others(zones_);
    for (const std::uint32_t provider : graph_[network].providers) {
      // What the provider's business says, leaving out what this network itself told it.
      for (size_t zone = 0; zone < zones_; ++zone) {
        others[zone] = std::max(0.0F, business_[provider][zone] - before[zone]) + shares_[zone];
      }
      normalise(others);
      for (size_t zone = 0; zone < zones_; ++zone) {
        const float odds = 0.02F + others[zone] / shares_[zone];
        home[zone] *= odds * std::sqrt(odds);
      }
      normalise(home);
    }
    normalise(home);
  }

  void estimate_business(std::uint32_t network) {
    const std::span<float> business = business_[network];
    for (size_t zone = 0; zone < zones_; ++zone)
      business[zone] = home_[network][zone] + kOurLink * our_links_[network][zone];
    for (const std::uint32_t customer : graph_[network].customers) {
      for (size_t zone = 0; zone < zones_; ++zone) business[zone] += home_[customer][zone];
    }
  }

  const asmap::Graph& graph_;
  size_t zones_;
  std::vector<float> prior_;   // The share of our sites in each zone.
  std::vector<float> shares_;  // The share of networks, as estimated so far.
  Table our_links_;
  Table arrivals_;
  Table home_;
  Table business_;
};

}  // namespace

std::vector<Whereabouts> locate_networks(const asmap::Graph& graph, const Layout& layout,
                                         const std::vector<ArrivalHint>& hints, Random& random) {
  Locator locator(graph, layout, hints);
  for (int round = 0; round < kRounds; ++round) locator.refine();
  std::vector<Whereabouts> found;
  found.reserve(graph.size());
  for (std::uint32_t network = 0; network < graph.size(); ++network)
    found.push_back(locator.conclude(network, random));
  return found;
}

}  // namespace seawall::steering
