#include "asmap/graph.hpp"

#include <absl/container/flat_hash_set.h>

namespace seawall::asmap {

Graph::Graph(const std::vector<AsLink>& links) {
  absl::flat_hash_set<std::pair<Asn, Asn>> linked;
  for (const AsLink& link : links) {
    if (link.first == link.second || !linked.insert(std::minmax(link.first, link.second)).second) continue;
    const std::uint32_t first = intern(link.first);
    const std::uint32_t second = intern(link.second);
    if (link.peers) nodes_[first].peers.push_back(second);
    (link.peers ? nodes_[second].peers : nodes_[second].providers).push_back(first);
  }
  sort_and_break_cycles();
  for (const std::uint32_t index : order_) {
    for (const std::uint32_t provider : nodes_[index].providers) nodes_[provider].customers.push_back(index);
  }
}

std::uint32_t Graph::intern(Asn asn) {
  const auto [entry, added] = indexes_.emplace(asn, nodes_.size());
  if (added) {
    nodes_.push_back({asn});
    order_.push_back(entry->second);
  }
  return entry->second;
}

std::uint32_t Graph::add_stub(Asn asn, std::vector<std::uint32_t> providers,
                              std::vector<std::uint32_t> peers) {
  const std::uint32_t index = nodes_.size();
  for (const std::uint32_t provider : providers) nodes_[provider].customers.push_back(index);
  for (const std::uint32_t peer : peers) nodes_[peer].peers.push_back(index);
  indexes_.emplace(asn, index);
  nodes_.push_back({.asn = asn, .providers = std::move(providers), .peers = std::move(peers)});
  order_.push_back(index);
  return index;
}

std::optional<std::uint32_t> Graph::find(Asn asn) const {
  const auto found = indexes_.find(asn);
  return found == indexes_.end() ? std::nullopt : std::optional(found->second);
}

void Graph::sort_and_break_cycles() {
  enum class Visit : std::uint8_t { not_yet, under_way, done };
  std::vector<Visit> visits(nodes_.size());
  std::vector<std::pair<std::uint32_t, size_t>> path;  // A network, and how many of its providers are done.
  order_.clear();
  for (std::uint32_t root = 0; root < nodes_.size(); ++root) {
    if (visits[root] == Visit::not_yet) path.emplace_back(root, 0);
    while (!path.empty()) {
      auto& [index, next] = path.back();
      std::vector<std::uint32_t>& providers = nodes_[index].providers;
      visits[index] = Visit::under_way;
      if (next == providers.size()) {
        visits[index] = Visit::done;
        order_.push_back(index);
        path.pop_back();
      } else if (visits[providers[next]] == Visit::under_way) {
        providers.erase(providers.begin() + static_cast<std::ptrdiff_t>(next));
      } else if (const std::uint32_t provider = providers[next++]; visits[provider] == Visit::not_yet) {
        path.emplace_back(provider, 0);
      }
    }
  }
}

}  // namespace seawall::asmap
