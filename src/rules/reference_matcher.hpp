// The meaning of a rule set, written as plainly as possible. The filter's tables are tested against it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rules/rule.hpp"

namespace seawall::rules {

constexpr std::uint8_t kTcp = 6;
constexpr std::uint8_t kUdp = 17;

/// All that a rule can see of a packet.
struct PacketFacts {
  IpAddress source;
  std::uint8_t protocol = kTcp;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t tcp_flags = 0;
  std::uint16_t length = 40;
  std::uint8_t ttl = 64;
  bool is_fragment = false;
  bool has_transport_header = true;  ///< False for a fragment with an offset.
};

bool matches(const Match& match, const PacketFacts& packet);

/// Whether `first` is tried before `second` on a packet that both match.
bool precedes(const Rule& first, const Rule& second);

struct Outcome {
  std::optional<Rule> decided_by;  ///< Without one, the packet passes the rules.
  std::vector<Rule> counted_by;    ///< The count rules that precede it.
};

/// `candidates` may be any rules, as long as all that match the packet are among them.
Outcome judge(std::vector<Rule> candidates, const PacketFacts& packet);

class ReferenceMatcher {
 public:
  void apply(const Change& change);
  [[nodiscard]] Outcome judge(const PacketFacts& packet) const;
  [[nodiscard]] const std::map<Match, Rule>& rules() const { return rules_; }

 private:
  std::map<Match, Rule> rules_;
};

}  // namespace seawall::rules
