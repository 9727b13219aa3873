// The prefixes that real clients come from, and the links where they arrive. Only open connections count, so
// a forger cannot get a prefix listed.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "steering/evidence/clients.hpp"

namespace seawall::steering {

struct ClientPrefixes {
  /// The quietest are forgotten past this.
  static constexpr size_t kMaxPrefixes = 10'000;

  struct Seen {
    double activity = 0;
    LinkIndex link = 0;
  };

  struct List {
    std::vector<Prefix> prefixes;  ///< In order.
    double unlisted_share = 0;     ///< Of the requests that arrive on the link.
  };

  /// Takes the arrivals of about one second, from all sites.
  void record(std::span<const Arrivals> arrivals);

  /// By link: its busiest prefixes, up to its `sizes`. Any room left goes to those that a change of exit
  /// would bring.
  [[nodiscard]] std::vector<List> lists(const Layout& layout, const std::vector<size_t>& sizes) const;

  absl::btree_map<Prefix, Seen> seen;
};

}  // namespace seawall::steering
