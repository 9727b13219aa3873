// Whether the mesh serves its clients, judged from GET /v1/status. `seawall status`, its `--wait`, the
// dashboard and the alerts all go by this. Only a fresh report is evidence that something works.
#pragma once

#include <array>
#include <map>

#include "base/time.hpp"
#include "http/api.hpp"

namespace seawall::controller {

/// What stops clients before any request of theirs is counted.
constexpr std::array kOutageCauses{"routes", "certificate"};

struct Verdict {
  std::multimap<std::string, std::string> outages;  ///< By cause.
  std::vector<std::string> obstacles;               ///< All that keeps the mesh from being ready.
  std::vector<std::string> troubles;  ///< In brief, with attacks and harm to clients. None if it is calm.
};

Verdict judge_mesh(const http::Json& mesh, Duration max_report_age = 5s);

/// Each machine of a site, gateway and controller.
std::vector<http::Json> nodes_of(const http::Json& mesh);
/// Whether it takes new connections.
bool is_open(const http::Json& gateway);

}  // namespace seawall::controller
