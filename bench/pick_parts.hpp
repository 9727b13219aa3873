// Lets a benchmark's user pick some of its parts by name.
#pragma once

#include <fmt/ranges.h>

#include <set>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace seawall::bench {

/// Those that are wanted, in their own order, or all if none is. Throws InputError for an unknown name.
template <class Part>
std::vector<Part> pick_parts(const std::vector<std::pair<std::string, Part>>& parts,
                             std::set<std::string> wanted) {
  const bool all = wanted.empty();
  std::vector<std::string> names;
  std::vector<Part> picked;
  for (const auto& [name, part] : parts) {
    names.push_back(name);
    if (all || wanted.erase(name) > 0) picked.push_back(part);
  }
  if (!wanted.empty()) throw InputError("{} is not one of {}", *wanted.begin(), fmt::join(names, ", "));
  return picked;
}

}  // namespace seawall::bench
