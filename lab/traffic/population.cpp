#include "lab/traffic/population.hpp"

#include <absl/container/flat_hash_set.h>

#include "base/error.hpp"
#include "lab/internet/weighted.hpp"
#include "lab/traffic/schedule.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr size_t kClientsBehindOneNat = 100;

/// Hands out addresses that no other host has, for as long as the networks have any.
class AddressBook {
 public:
  AddressBook(std::span<const SourceNetwork> networks, Random& random)
      : networks_(networks), random_(random) {}

  SourceHost take(const internet::Weighted& weights) {
    for (int tries = 0; !weights.empty() && tries < 10'000; ++tries) {
      const size_t network = weights.draw(random_);
      const Prefix& prefix = networks_[network].prefix;
      const std::uint64_t size = std::uint64_t{1} << (32 - prefix.length());
      const std::uint32_t address = prefix.address().v4() + 1 + random_.below(size - 2);
      if (taken_.insert(address).second) return {IpAddress::from_v4(address), static_cast<int>(network)};
    }
    throw InputError("the networks have too few addresses for this many clients and bots: raise --scale");
  }

 private:
  std::span<const SourceNetwork> networks_;
  Random& random_;
  absl::flat_hash_set<std::uint32_t> taken_;
};

template <class WeightOf>
internet::Weighted weigh(std::span<const SourceNetwork> networks, const WeightOf& weight_of) {
  internet::Weighted weights;
  for (size_t index = 0; index < networks.size(); ++index) weights.add(index, weight_of(networks[index]));
  return weights;
}

}  // namespace

Population::Population(const scenario::Scenario& scenario, double scale,
                       std::span<const SourceNetwork> networks) {
  Random random(scenario.seed, "population");
  AddressBook book(networks, random);

  const internet::Weighted client_weights =
      weigh(networks, [](const SourceNetwork& network) { return network.client_weight; });
  const size_t peak = peak_connections(scenario, scale);
  std::optional<SourceHost> nat;
  size_t behind_nat = 0;
  for (size_t index = 0; index < 2 * peak; ++index) {
    const bool shared = random.chance(scenario.clients.nat_share);
    const bool joins = shared && nat && ++behind_nat % kClientsBehindOneNat != 0;
    SourceHost host = joins ? *nat : book.take(client_weights);
    if (!joins) {  // the world knows both by address
      host.small_mtu = random.chance(scenario.clients.small_mtu_share);
      host.timestamps = !random.chance(scenario.clients.no_timestamps_share);
    }
    host.direct_round_trip = networks[host.network].direct_round_trip;
    if (shared) nat = host;
    by_address_.emplace(host.address.v4(), index);
    clients_.push_back(host);
  }

  for (size_t index = 0; index < scenario.attacks.size(); ++index) {
    std::vector<SourceHost>& bots = bots_.emplace_back();
    if (scenario.attacks[index].connections_per_s <= 0) continue;
    const internet::Weighted weights =
        weigh(networks, [&](const SourceNetwork& network) { return network.bot_weights.at(index); });
    const size_t count = std::max(1.0, std::round(scenario.attacks[index].bot_addresses / scale));
    while (bots.size() < count) bots.push_back(book.take(weights));
  }

  for (const scenario::Merchants& group : scenario.merchants) {
    for (int member = 0; member < group.count; ++member) {
      SourceHost host = book.take(client_weights);
      host.direct_round_trip = networks[host.network].direct_round_trip;
      host.merchant = true;
      ++merchants_;
      by_address_.emplace(host.address.v4(), clients_.size());
      clients_.push_back(host);
    }
  }
}

const SourceHost* Population::find_client(std::uint32_t address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : &clients_[found->second];
}

}  // namespace seawall::lab::traffic
