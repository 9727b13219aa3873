// Flowspec routes (RFC 8955) as they come over BGP, and what a router that enforces them does to a packet.
// It shares no code with the site that sends them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::world {

/// The packets that one route is about.
class FlowMatch {
 public:
  /// Takes one off a list of NLRI. Throws std::out_of_range if it is malformed.
  explicit FlowMatch(FieldReader& list);

  [[nodiscard]] bool matches(ByteView ip_packet) const;
  /// Whether this is tried first (section 5.1).
  bool operator<(const FlowMatch& other) const { return rank_ < other.rank_; }

 private:
  struct Block {
    std::uint32_t first = 0;
    std::uint32_t last = UINT32_MAX;

    [[nodiscard]] bool has(std::uint32_t address) const { return first <= address && address <= last; }
  };
  struct Term {
    std::uint8_t operation = 0;
    std::uint64_t value = 0;
  };
  struct Component {
    std::uint8_t type = 0;
    std::vector<Term> terms;

    [[nodiscard]] bool accepts(std::optional<std::uint32_t> field) const;
  };

  Block read_block(FieldReader& fields);
  std::vector<Term> read_terms(FieldReader& fields);

  Block destination_;
  Block source_;
  std::vector<Component> components_;
  Bytes rank_;
};

/// With each one's traffic-rate in bytes a second, if it has one.
using FlowRoutes = std::map<FlowMatch, std::optional<float>>;
using SharedFlowRoutes = std::shared_ptr<const FlowRoutes>;

enum class Treatment : std::uint8_t { pass, police, drop };
constexpr size_t kTreatmentCount = 3;

/// The first route that matches decides.
Treatment treatment_of(const FlowRoutes& routes, ByteView ip_packet);
/// The lab has one prefix, so a link's policers are taken together.
double policed_bytes_per_s(const FlowRoutes& routes);

}  // namespace seawall::lab::world
