#include "lab/world/placement.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/error.hpp"

namespace seawall::lab::world {
namespace {

constexpr std::array kPlacedRoles{Role::site, Role::gateway, Role::controller, Role::application};

std::string plural(Role role) {
  return fmt::format("{}s", to_string(role));
}

Role role_named(const std::string& name) {
  const auto* role = std::ranges::find(kPlacedRoles, name, plural);
  if (role == kPlacedRoles.end()) {
    throw InputError("--place knows clients, sites, gateways, applications and controllers, and not \"{}\"",
                     name);
  }
  return *role;
}

}  // namespace

std::string_view to_string(Role role) {
  constexpr std::array kNames{"site", "gateway", "controller", "application", "console"};
  return kNames.at(static_cast<size_t>(role));
}

void Placement::divide(const std::vector<std::string>& words) {
  witnesses = 0;
  MachineGroup group{.count = 0};
  for (const std::string& word : words) {
    const std::pair<std::string, std::string> sides = absl::StrSplit(word, absl::MaxSplits('=', 1));
    group.first += group.count;
    if (!absl::SimpleAtoi(sides.second, &group.count) || group.count < 1 || group.count > machines) {
      throw InputError("--place takes ROLE=COUNT, with a count from 1 to {}, and not \"{}\"", machines, word);
    }
    for (const std::string& name : std::vector<std::string>(absl::StrSplit(sides.first, '+'))) {
      if (name == "clients") {
        if (group.first > 0) throw InputError("--place must name clients in its first group, and only there");
        witnesses = group.count;
      } else if (!groups.emplace(role_named(name), group).second) {
        throw InputError("--place names {} twice", name);
      }
    }
  }
  if (witnesses == 0) throw InputError("--place does not say where the clients go");
  for (const Role role : kPlacedRoles) {
    if (!groups.contains(role)) throw InputError("--place does not say where the {} go", plural(role));
  }
  if (group.first + group.count != machines)
    throw InputError("--place divides {} machines, but there are {}", group.first + group.count, machines);
}

std::vector<int> deal_evenly(const std::vector<double>& weights, int bins) {
  std::vector<size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](size_t item) { return weights[item]; });
  std::vector<double> load(bins);
  std::vector<int> bin_of(weights.size());
  for (const size_t item : order) {
    bin_of[item] = static_cast<int>(std::ranges::min_element(load) - load.begin());
    load[bin_of[item]] += weights[item];
  }
  return bin_of;
}

}  // namespace seawall::lab::world
