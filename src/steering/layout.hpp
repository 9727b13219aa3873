// The mesh as steering sees it: sites, the links to their BGP neighbours, and one action on each link.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "announce/families.hpp"
#include "announce/flowspec.hpp"
#include "config/mesh_config.hpp"

namespace seawall::steering {

using SiteIndex = std::uint16_t;
using LinkIndex = std::uint16_t;
using NeighbourIndex = std::uint16_t;  ///< One for each AS, however many links it has to us.
using ZoneIndex = std::uint8_t;
constexpr size_t kMaxLinks = 30'000;
constexpr size_t kMaxZones = 8;

/// What a site tells one neighbour, from the most attractive to the least. The numbers are stored and sent.
enum class ExportAction : std::uint8_t {
  announce = 0,
  prepend_1 = 1,
  prepend_2 = 2,
  prepend_3 = 3,
  withdraw = 4
};
constexpr int kActionCount = 5;
using ExportActions = std::vector<ExportAction>;  ///< By link.
using LinkAction = std::pair<LinkIndex, ExportAction>;

std::string_view to_string(ExportAction action);
/// Throws InputError.
ExportAction parse_action(std::string_view text);

struct Layout {
  struct Link {
    std::string name;
    SiteIndex site = 0;
    config::Asn asn = 0;
    bool transit = true;
    double capacity_bps = 0;
    bool shuts_down_gracefully = false;
    NeighbourIndex neighbour = 0;
    int filter_rules = 0;  ///< The most Flowspec rules that the neighbour takes here.

    bool operator==(const Link&) const = default;
  };

  struct Site {
    std::string name;
    Location location;
    double capacity_bps = 0;
    double capacity_pps = 0;
    std::vector<LinkIndex> links;
    ZoneIndex zone = 0;

    bool operator==(const Site&) const = default;
  };

  /// Sites that are near each other: roughly a continent. Large networks choose their exit zone by zone.
  struct Zone {
    std::vector<SiteIndex> sites;
    Location centre;  ///< That of its most central site.

    bool operator==(const Zone&) const = default;
  };

  explicit Layout(const std::vector<config::Site>& configured, announce::RuleCounts counts = {});
  explicit Layout(const config::MeshConfig& mesh) : Layout(mesh.sites, announce::count_rules(mesh)) {}

  [[nodiscard]] std::optional<SiteIndex> find_site(std::string_view name) const;
  /// Takes "SITE/NEIGHBOUR".
  [[nodiscard]] std::optional<LinkIndex> find_link(std::string_view name) const;
  [[nodiscard]] std::string link_name(LinkIndex link) const;
  [[nodiscard]] ZoneIndex zone_of(LinkIndex link) const { return sites[links[link].site].zone; }
  /// How far the zone's clients are from the site. Where they are within the zone is unknown, so its own
  /// sites all count as equally far.
  [[nodiscard]] double km_from(ZoneIndex zone, const Site& site) const;

  /// All our links to the same neighbour, this one among them.
  [[nodiscard]] const std::vector<LinkIndex>& siblings_of(LinkIndex link) const {
    return neighbours[links[link].neighbour];
  }

  /// Whether the site announces to nobody.
  [[nodiscard]] bool is_dark(SiteIndex site, const ExportActions& actions) const;
  /// Whether the site announces to a transit, and so to the whole internet.
  [[nodiscard]] bool has_transit(SiteIndex site, const ExportActions& actions) const;
  [[nodiscard]] size_t sites_with_transit(const ExportActions& actions) const;

  bool operator==(const Layout&) const = default;

  std::vector<Site> sites;
  std::vector<Link> links;
  std::vector<std::vector<LinkIndex>> neighbours;
  std::vector<Zone> zones;
  announce::RuleCounts rule_counts;
};

}  // namespace seawall::steering
