// What full links and filters do to packets.
#pragma once

#include "lab/internet/topology.hpp"
#include "lab/model/demand.hpp"

namespace seawall::model {

struct Links {
  /// Takes what each link is offered.
  Links(const internet::Topology& topology, std::vector<Rate> offered_by_link);

  std::vector<Rate> offered;
  std::vector<double> pass;         ///< By link: the share of packets, clean or not, that get through.
  std::vector<double> utilisation;  ///< By site.
};

}  // namespace seawall::model
