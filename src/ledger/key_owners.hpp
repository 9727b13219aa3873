// Which runs of gateways may still be sending the requests that they have claimed.
//
// This gateway's own sessions do not show that. It has none with a gateway that its mesh.toml lacks as yet,
// or whose certificate is being renewed. So gateways tell each other whom they hear.
#pragma once

#include <map>

#include "ledger/attempt.hpp"
#include "ledger/station.hpp"

namespace seawall::ledger {

class KeyOwners {
 public:
  struct Run {
    std::string gateway;
    Instant seen;   ///< By this gateway itself. Only that is passed on, since each trip makes it later.
    Instant heard;  ///< By anybody.
    Instant successor_heard;

    /// Its gateway has started again.
    [[nodiscard]] bool is_over() const { return successor_heard > heard; }
  };

  KeyOwners(node::Node& node, Station& station) : node_(node), station_(station) {}

  void handle_session();
  void receive(std::string_view body);
  void tick(Instant now);

  /// The names of the gateways, by run. A run that nobody has heard for as long as a session lasts is left
  /// out.
  [[nodiscard]] std::map<std::uint64_t, std::string> live() const;
  [[nodiscard]] bool is_live(std::uint64_t run) const;
  /// Null if this gateway has never heard of it.
  [[nodiscard]] const Run* find(std::uint64_t run) const;

 private:
  node::Node& node_;
  Station& station_;
  std::map<std::uint64_t, Run> runs_;
  Instant next_report_;
};

}  // namespace seawall::ledger
