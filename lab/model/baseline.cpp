#include "lab/model/baseline.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "base/error.hpp"
#include "lab/model/mesh.hpp"
#include "steering/planner/prices.hpp"

namespace seawall::model {
namespace {

using internet::Announcement;
using internet::SiteIndex;

constexpr std::array<std::string_view, 5> kPolicyNames{"planner", "static", "naive", "playbook", "oracle"};

class Fixed : public Baseline {
  std::vector<SiteStep> step(double /*now_s*/, const std::vector<SiteLoad>& /*loads*/) override { return {}; }
};

/// Each site withdraws after two seconds of overload, and returns after ten quiet ones.
class Naive : public Baseline {
 public:
  explicit Naive(size_t site_count) : sites_(site_count) {}

  std::vector<SiteStep> step(double /*now_s*/, const std::vector<SiteLoad>& loads) override {
    std::vector<SiteStep> steps;
    for (SiteIndex index = 0; index < sites_.size(); ++index) {
      Site& site = sites_[index];
      const bool pressing = site.withdrawn ? loads[index].utilisation < 0.5 : loads[index].utilisation > 0.95;
      site.seconds = pressing ? site.seconds + 1 : 0;
      if (site.seconds < (site.withdrawn ? 10 : 2)) continue;
      site = {!site.withdrawn, 0};
      steps.push_back({index, site.withdrawn ? std::nullopt : Announcement(0)});
    }
    return steps;
  }

 private:
  struct Site {
    bool withdrawn = false;
    int seconds = 0;
  };
  std::vector<Site> sites_;
};

/// After Rizvi and others, "Anycast Agility" (USENIX Security 2022). Peacetime has shown, without error,
/// where each site's networks go when it alone prepends or withdraws. Under attack the best single entry is
/// played, and routes are left to settle before the next.
class Playbook : public Baseline {
 public:
  Playbook(const internet::Topology& topology, const internet::Policy& policy)
      : topology_(topology), levels_(topology.sites.size()), heirs_(topology.sites.size()) {
    const std::vector<Announcement> plain(topology.links.size(), 0);
    const std::vector<internet::Route> before = policy.settle(plain);
    for (SiteIndex site = 0; site < topology.sites.size(); ++site) {
      for (int level = 0; level < steering::kActionCount; ++level) {
        std::vector<Announcement> announcements = plain;
        for (const internet::LinkIndex link : topology.sites[site].links)
          announcements[link] = at_level(level);
        heirs_[site].push_back(heirs_of(site, before, policy.settle(announcements)));
      }
    }
  }

  std::vector<SiteStep> step(double now_s, const std::vector<SiteLoad>& loads) override {
    constexpr double kPauseS = 32;
    constexpr int kOverloadedS = 4;
    const bool overloaded =
        std::ranges::any_of(loads, [](const SiteLoad& load) { return load.utilisation > 1; });
    overloaded_s_ = overloaded ? overloaded_s_ + 1 : 0;
    if (overloaded_s_ < kOverloadedS || now_s < next_s_) return {};
    std::tuple<double, SiteIndex, int> best{-0.002, 0, 0};
    for (SiteIndex site = 0; site < levels_.size(); ++site) {
      for (int level = levels_[site] + 1; level < steering::kActionCount; ++level) {
        best = std::min(best, {change_in_misses(site, level, loads), site, level});
      }
    }
    const auto [gain, site, level] = best;
    if (level == 0) return {};
    levels_[site] = level;
    next_s_ = now_s + kPauseS;
    return {{site, at_level(level)}};
  }

 private:
  static Announcement at_level(int level) {
    return to_announcement(static_cast<steering::ExportAction>(level));
  }

  /// How many of the site's networks are at each site afterwards.
  [[nodiscard]] std::vector<double> heirs_of(SiteIndex site, const std::vector<internet::Route>& before,
                                             const std::vector<internet::Route>& after) const {
    std::vector<double> counts(topology_.sites.size());
    for (size_t network = 0; network < before.size(); ++network) {
      if (before[network].link == internet::kNoLink || after[network].link == internet::kNoLink) continue;
      if (topology_.links[before[network].link].site == site)
        ++counts[topology_.links[after[network].link].site];
    }
    return counts;
  }

  [[nodiscard]] double change_in_misses(SiteIndex site, int level, const std::vector<SiteLoad>& loads) const {
    const std::vector<double>& now = heirs_[site][levels_[site]];
    const std::vector<double>& then = heirs_[site][level];
    std::vector<double> gained(loads.size());
    double all_gained = 0;
    for (SiteIndex other = 0; other < loads.size(); ++other) {
      if (other != site && at_level(levels_[other]))
        all_gained += gained[other] = std::max(0.0, then[other] - now[other]);
    }
    if (all_gained == 0 || now[site] == 0) return 0;
    const double leaving = 1 - then[site] / now[site];
    const auto misses = [](double utilisation, double clients) {
      return clients * steering::missed_share_at(utilisation);
    };
    double change = 0;
    for (SiteIndex other = 0; other < loads.size(); ++other) {
      const double share = other == site ? -leaving : leaving * gained[other] / all_gained;
      const double sizes = topology_.sites[site].capacity_gbps / topology_.sites[other].capacity_gbps;
      change += misses(loads[other].utilisation + share * loads[site].utilisation * sizes,
                       loads[other].client_share + share * loads[site].client_share) -
                misses(loads[other].utilisation, loads[other].client_share);
    }
    return change;
  }

  const internet::Topology& topology_;
  std::vector<int> levels_;
  std::vector<std::vector<std::vector<double>>> heirs_;  // By site, then by level.
  int overloaded_s_ = 0;
  double next_s_ = 0;
};

}  // namespace

PolicyName parse_policy(std::string_view name) {
  const auto* found = std::ranges::find(kPolicyNames, name);
  if (found == kPolicyNames.end()) {
    throw InputError("\"{}\" is no policy: choose planner, static, naive, playbook or oracle", name);
  }
  return static_cast<PolicyName>(found - kPolicyNames.begin());
}

std::string_view to_string(PolicyName policy) {
  return kPolicyNames[static_cast<size_t>(policy)];
}

std::unique_ptr<Baseline> make_baseline(PolicyName name, const internet::Topology& topology,
                                        const internet::Policy& policy) {
  if (name == PolicyName::naive) return std::make_unique<Naive>(topology.sites.size());
  if (name == PolicyName::playbook) return std::make_unique<Playbook>(topology, policy);
  return std::make_unique<Fixed>();
}

std::vector<std::vector<std::string>> to_commands(const std::vector<SiteStep>& steps,
                                                  const internet::Topology& topology) {
  std::map<steering::ExportAction, std::vector<std::string>> by_action;
  for (const SiteStep& step : steps) {
    const steering::ExportAction action = to_action(step.announcement);
    std::vector<std::string>& command = by_action[action];
    if (command.empty()) command = {"steering", "pin", "--force", std::string(to_string(action))};
    command.push_back(topology.sites[step.site].name);
  }
  std::vector<std::vector<std::string>> commands;
  commands.reserve(by_action.size());
  for (auto& [action, command] : by_action) commands.push_back(std::move(command));
  return commands;
}

}  // namespace seawall::model
