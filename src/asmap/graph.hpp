// A list of AS links as a graph that routes can be worked out on.
#pragma once

#include "asmap/as_map.hpp"

namespace seawall::asmap {

/// No network is its own provider, however indirectly: a link that would close such a cycle is left out.
/// Of several links between two networks, the first counts.
class Graph {
 public:
  struct Node {
    Asn asn = 0;
    std::vector<std::uint32_t> providers;
    std::vector<std::uint32_t> customers;
    std::vector<std::uint32_t> peers;
  };

  explicit Graph(const std::vector<AsLink>& links);

  /// The network's index. One that is new is added without links.
  std::uint32_t intern(Asn asn);
  /// Adds a new network without customers, and returns its index.
  std::uint32_t add_stub(Asn asn, std::vector<std::uint32_t> providers, std::vector<std::uint32_t> peers);
  [[nodiscard]] std::optional<std::uint32_t> find(Asn asn) const;

  [[nodiscard]] size_t size() const { return nodes_.size(); }
  const Node& operator[](std::uint32_t index) const { return nodes_[index]; }
  /// Every network, each after all its providers.
  [[nodiscard]] const std::vector<std::uint32_t>& providers_first() const { return order_; }

 private:
  void sort_and_break_cycles();

  std::vector<Node> nodes_;
  std::vector<std::uint32_t> order_;
  absl::flat_hash_map<Asn, std::uint32_t> indexes_;
};

}  // namespace seawall::asmap
