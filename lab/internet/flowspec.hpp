// What neighbours do with our Flowspec rules (RFC 8955), before packets reach a link. Only some transits
// enforce them, each after its own delay, and none says whether it does.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "lab/internet/attack.hpp"

namespace seawall::internet {

struct FlowspecRules {
  /// What a real set spends on junk: one rule each for fragments, other protocols, other ports, and
  /// other ICMP types and codes than "too big".
  static constexpr size_t kJunkRules = 5;

  bool drop_junk = false;
  std::vector<Prefix> passed;      ///< Sources that are not policed.
  std::optional<double> rest_bps;  ///< What all other sources may send together.

  [[nodiscard]] size_t count() const {
    return (drop_junk ? kJunkRules : 0) + passed.size() + (rest_bps ? 1 : 0);
  }
  bool operator==(const FlowspecRules&) const = default;
};

/// Times are seconds from any origin, and never go back.
class Flowspec {
 public:
  /// The topology must outlive this.
  Flowspec(const Topology& topology, size_t max_rules);

  /// Replaces the link's rules. Repeats are harmless. A neighbour that is sent too many keeps none.
  void ask(LinkIndex link, FlowspecRules rules, double now_s);
  void advance(double now_s);

  [[nodiscard]] const FlowspecRules& in_force(LinkIndex link) const { return links_[link].in_force; }
  /// The share of the network's addresses that are not policed on that link.
  [[nodiscard]] double passed_share(LinkIndex link, NetworkIndex network) const;
  /// The same of its packets. Forgers draw their addresses as clients are drawn.
  [[nodiscard]] double passed_share(LinkIndex link, const AttackSource& source) const;
  [[nodiscard]] size_t link_count() const { return links_.size(); }

 private:
  struct Session {
    FlowspecRules asked;
    std::deque<std::pair<double, FlowspecRules>> pending;  // With when each takes effect.
    FlowspecRules in_force;
    absl::flat_hash_map<NetworkIndex, double> passed_shares;
    double passed_clients = 0;
  };

  void enforce(Session& session, FlowspecRules rules) const;

  const Topology& topology_;
  size_t max_rules_;
  std::vector<Session> links_;
};

/// Adds up the traffic of one moment, and applies the rules in force to it.
class Ingress {
 public:
  /// The argument must outlive this.
  explicit Ingress(const Flowspec& flowspec) : flowspec_(flowspec), links_(flowspec.link_count()) {}

  /// `junk` is a part of `rate`.
  void add_flood(LinkIndex link, const AttackSource& source, Rate rate, Rate junk);
  void add_clean(LinkIndex link, NetworkIndex network, Rate rate);

  /// By link: what the rules leave, and the junk in that.
  [[nodiscard]] std::vector<Rate> offered() const;
  [[nodiscard]] std::vector<Rate> junk() const;
  /// The share of a client's packets that the rules let through.
  [[nodiscard]] double pass(LinkIndex link, NetworkIndex network) const;

 private:
  struct Classes {
    Rate passed;
    Rate rest;

    void add(Rate rate, double passed_share);
    [[nodiscard]] Rate after(double rest_pass) const;
  };

  struct Sums {
    Classes all;
    Classes junk;
  };

  [[nodiscard]] double rest_pass(LinkIndex link) const;
  [[nodiscard]] std::vector<Rate> policed(Classes Sums::* part) const;

  const Flowspec& flowspec_;
  std::vector<Sums> links_;
};

}  // namespace seawall::internet
