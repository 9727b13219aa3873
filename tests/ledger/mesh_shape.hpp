#pragma once

#include <bit>

#include "base/random.hpp"
#include "ledger/membership/roster.hpp"

namespace seawall::ledger {

/// Origins called "0", "1" and so on, and one controller. Node ids count from 0, gateways first.
inline config::MeshConfig mesh_of(int origins, int gateways_each, std::uint32_t cap_rps = 0) {
  config::MeshConfig mesh;
  std::uint32_t id = 0;
  for (int i = 0; i < origins; ++i) {
    config::Origin& origin =
        mesh.origins.emplace_back(config::Origin{.name = std::to_string(i), .cap_rps = cap_rps});
    for (int j = 0; j < gateways_each; ++j, ++id)
      origin.gateways.push_back({{.name = "g" + std::to_string(id), .id = {id}}, origin.name});
  }
  mesh.controllers.push_back({{.name = "c", .id = {id}}});
  return mesh;
}

/// A roster in which every range has this history.
inline Roster roster_with(const History& history) {
  ByRange<History> histories;
  histories.fill(history);
  Roster roster;
  roster.set_version(history.open().number.value);
  roster.set_ledger(1);
  set_histories(roster, histories);
  return roster;
}

/// Node N's run is N + 1.
inline Term term_of(std::uint32_t number, std::initializer_list<std::uint32_t> nodes, size_t quorum = 2) {
  Term term{{number}, quorum};
  for (const std::uint32_t node : nodes) term.members.push_back({{node}, node + 1});
  return term;
}

/// Keys that are spread evenly.
inline Key key_number(std::uint64_t number) {
  Random random(number);
  return std::bit_cast<Key>(std::array{random(), random()});
}

}  // namespace seawall::ledger
