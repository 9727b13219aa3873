// A small mesh on loopback addresses of its own, with a profile for each node, so that tests run side by
// side. Its nodes are site-0.., gateway-0.. (numbered across origin-0..) and controller-0..; its users admin
// and viewer.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/unique_fd.hpp"
#include "node/node.hpp"

namespace seawall::test {

struct MeshShape {
  int sites = 2;
  std::map<int, int> capacity_gbps;  ///< By site, where it is not 10.
  int machines = 1;                  ///< At each site. After site-0 itself come site-0-1, site-0-2 and so on.
  int origins = 1;
  int gateways_per_origin = 1;
  int controllers = 1;
  int cap_rps = 1000;
  std::string application = "127.0.0.1:9";
  std::string extra_toml;  ///< Appended to the description.
};

class LoopbackMesh {
 public:
  explicit LoopbackMesh(const MeshShape& shape = {});

  [[nodiscard]] Path description() const { return folder_.path() / "mesh.toml"; }
  [[nodiscard]] Path profiles() const { return folder_.path() / "profiles"; }
  [[nodiscard]] node::Directories directories(const std::string& name) const;
  /// The `seawall` command line that acts as this node or user, followed by `arguments`.
  [[nodiscard]] std::vector<std::string> command(const std::string& name,
                                                 std::vector<std::string> arguments) const;

 private:
  UniqueFd claim_;
  TempDirectory folder_;
};

/// Runs the nodes' loops on this thread until `done`, and returns false if that takes longer than `limit`.
bool run_until(const std::vector<node::Node*>& nodes, const std::function<bool()>& done,
               Duration limit = 60s);

}  // namespace seawall::test
