// What full links and filters do to packets, and what lost packets do to requests.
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

/// The share of requests answered within a second when this share of packets is lost.
double on_time_share(double loss);

}  // namespace seawall::model
