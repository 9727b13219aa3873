#include "lab/traffic/population.hpp"

#include <absl/container/flat_hash_set.h>

#include "base/error.hpp"
#include "lab/internet/weighted.hpp"
#include "lab/traffic/schedule.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr size_t kClientsBehindOneNat = 100;
constexpr size_t kConnectionsPerPart = 4096;

size_t divide_up(size_t total, size_t divisor) {
  return (total + divisor - 1) / divisor;
}

/// Hands out addresses that no other host has, for as long as the networks have any.
class AddressBook {
 public:
  AddressBook(std::span<const SourceNetwork> networks, Random& random)
      : networks_(networks), random_(random) {}

  SourceHost take(const internet::Weighted& weights, int witness = 0, int witnesses = 1) {
    for (int tries = 0; !weights.empty() && tries < 10'000; ++tries) {
      const size_t network = weights.draw(random_);
      const Prefix& prefix = networks_[network].prefix;
      const std::uint64_t size = std::uint64_t{1} << (32 - prefix.length());
      const std::uint32_t drawn = prefix.address().v4() + 1 + random_.below(size - 2);
      const std::uint32_t address = drawn - witness_of(drawn, witnesses) + witness;
      if (address - prefix.address().v4() - 1 >= size - 2) continue;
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
                       std::span<const SourceNetwork> networks, int witnesses)
    : parts_(witnesses * std::max<size_t>(1, divide_up(peak_connections(scenario, scale),
                                                       kConnectionsPerPart * witnesses))) {
  Random random(scenario.seed, "population");
  AddressBook book(networks, random);

  const internet::Weighted client_weights =
      weigh(networks, [](const SourceNetwork& network) { return network.client_weight; });
  const size_t hosts = 2 * parts_ * divide_up(peak_connections(scenario, scale), parts_);
  by_address_.reserve(hosts);
  std::vector<std::pair<std::optional<SourceHost>, size_t>> nats(parts_);
  for (size_t index = 0; index < hosts; ++index) {
    auto& [nat, behind_nat] = nats[index % parts_];
    const bool shared = random.chance(scenario.clients.nat_share);
    const bool joins = shared && nat && ++behind_nat % kClientsBehindOneNat != 0;
    SourceHost host =
        joins ? *nat : book.take(client_weights, static_cast<int>(index % witnesses), witnesses);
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

std::vector<SourceHost> Population::hosts_of(size_t part) const {
  std::vector<SourceHost> hosts;
  for (size_t index = part; index < clients_.size() - merchants_; index += parts_)
    hosts.push_back(clients_[index]);
  return hosts;
}

const SourceHost* Population::find_client(std::uint32_t address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : &clients_[found->second];
}

}  // namespace seawall::lab::traffic
