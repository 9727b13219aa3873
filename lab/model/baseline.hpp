// The policies that the product is compared with. They see each site's true load, and act on whole sites
// through the operator's pins.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "lab/internet/policy.hpp"

namespace seawall::model {

enum class PolicyName : std::uint8_t { planner, fixed, naive, playbook, oracle };

/// "planner", "static", "naive", "playbook" or "oracle". Throws InputError.
PolicyName parse_policy(std::string_view name);
std::string_view to_string(PolicyName policy);

struct SiteLoad {
  double utilisation = 0;   ///< Offered load over capacity, in bits or in packets, whichever is higher.
  double client_share = 0;  ///< Of all clean traffic.
};

struct SiteStep {
  internet::SiteIndex site = 0;
  internet::Announcement announcement;  ///< For all its links.
};

class Baseline {
 public:
  virtual ~Baseline() = default;
  /// Call it once a second, with a load for each site.
  virtual std::vector<SiteStep> step(double now_s, const std::vector<SiteLoad>& loads) = 0;
};

/// For `fixed`, `naive` and `playbook`. The topology and its routing policy must outlive the result.
std::unique_ptr<Baseline> make_baseline(PolicyName name, const internet::Topology& topology,
                                        const internet::Policy& policy);

/// The arguments of the `seawall` commands that carry those steps out.
std::vector<std::vector<std::string>> to_commands(const std::vector<SiteStep>& steps,
                                                  const internet::Topology& topology);

}  // namespace seawall::model
