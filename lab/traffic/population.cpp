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

/// Hands out addresses that no other host has. But once clients have half of a network's, later ones share
/// those, as behind a carrier's NAT, so that a large network keeps its share of them at full size.
class AddressBook {
 public:
  AddressBook(std::span<const SourceNetwork> networks, int witnesses, Random& random)
      : networks_(networks), witnesses_(witnesses), random_(random), clients_(networks.size() * witnesses) {}

  /// A client's address is on the given witness. Without one, it is for a host that shares with nobody.
  SourceHost take(const internet::Weighted& weights, std::optional<int> witness = {}) {
    for (int tries = 0; !weights.empty() && tries < 10'000; ++tries) {
      const int network = static_cast<int>(weights.draw(random_));
      if (const auto address = draw_in(network, witness)) return {IpAddress::from_v4(*address), network};
    }
    throw InputError("the networks have too few addresses for this many clients and bots: raise --scale");
  }

 private:
  std::optional<std::uint32_t> draw_in(size_t network, std::optional<int> witness) {
    const Prefix& prefix = networks_[network].prefix;
    const std::uint32_t first = prefix.address().v4() + 1;
    const std::uint64_t size = (std::uint64_t{1} << (32 - prefix.length())) - 2;
    std::vector<std::uint32_t>& clients = clients_[network * witnesses_ + witness.value_or(0)];
    if (witness && 2 * clients.size() * witnesses_ >= size) return clients[random_.below(clients.size())];

    std::uint32_t address = first + random_.below(size);
    if (witness) address += *witness - witness_of(address, witnesses_);
    if (address - first >= size || !taken_.insert(address).second) return std::nullopt;
    if (witness) clients.push_back(address);
    return address;
  }

  std::span<const SourceNetwork> networks_;
  int witnesses_;
  Random& random_;
  absl::flat_hash_set<std::uint32_t> taken_;
  std::vector<std::vector<std::uint32_t>> clients_;  // by network and witness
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
  AddressBook book(networks, witnesses, random);
  // It has draws of its own, so that the same hosts are in the same places at any share.
  Random families(scenario.seed, "families");
  const auto choose_family = [&](SourceHost& host, double ipv6_share) {
    if (families.chance(ipv6_share)) host.address = internet::twin_of(host.address);
  };

  const internet::Weighted client_weights =
      weigh(networks, [](const SourceNetwork& network) { return network.client_weight; });
  const size_t hosts = 2 * parts_ * divide_up(peak_connections(scenario, scale), parts_);
  clients_.reserve(hosts);
  std::vector<std::pair<std::optional<SourceHost>, size_t>> nats(parts_);
  for (size_t index = 0; index < hosts; ++index) {
    auto& [nat, behind_nat] = nats[index % parts_];
    const bool shared = random.chance(scenario.clients.nat_share);
    const bool joins = shared && nat && ++behind_nat % kClientsBehindOneNat != 0;
    SourceHost host = joins ? *nat : book.take(client_weights, static_cast<int>(index % witnesses));
    const auto [earlier, fresh] = by_address_.emplace(internet::ipv4_of(host.address), index);
    if (!fresh) {  // the world knows both by address
      host = clients_[earlier->second];
    } else {
      host.small_mtu = random.chance(scenario.clients.small_mtu_share);
      host.timestamps = !random.chance(scenario.clients.no_timestamps_share);
      choose_family(host, scenario.clients.ipv6_share);
    }
    host.direct_round_trip = networks[host.network].direct_round_trip;
    if (shared) nat = host;
    clients_.push_back(host);
  }

  for (size_t index = 0; index < scenario.attacks.size(); ++index) {
    std::vector<SourceHost>& bots = bots_.emplace_back();
    if (scenario.attacks[index].connections_per_s <= 0) continue;
    const internet::Weighted weights =
        weigh(networks, [&](const SourceNetwork& network) { return network.bot_weights.at(index); });
    const size_t count = std::max(1.0, std::round(scenario.attacks[index].bot_addresses / scale));
    while (bots.size() < count)
      choose_family(bots.emplace_back(book.take(weights)), scenario.attacks[index].ipv6_share);
  }

  for (const scenario::Merchants& group : scenario.merchants) {
    for (int member = 0; member < group.count; ++member) {
      SourceHost host = book.take(client_weights);
      host.direct_round_trip = networks[host.network].direct_round_trip;
      host.merchant = true;
      ++merchants_;
      by_address_.emplace(host.address.v4(), clients_.size());
      choose_family(host, scenario.clients.ipv6_share);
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

const SourceHost* Population::find_client(const packet::Address& address) const {
  const auto found = by_address_.find(internet::ipv4_of(address));
  return found == by_address_.end() ? nullptr : &clients_[found->second];
}

}  // namespace seawall::lab::traffic
