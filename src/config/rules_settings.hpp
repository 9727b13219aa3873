// The [rules] table: how large the sites' tables are, and how much harm a change may do without being forced.
#pragma once

#include "rules/rule.hpp"

namespace seawall::config {

class TomlTable;

constexpr rules::Capacity kLargestCapacity = {4'000'000, 1'000'000};

struct RulesSettings {
  rules::Capacity capacity;
  double max_cut_off_share = 0.1;  ///< Of live clients' connections.
};

RulesSettings read_rules_settings(TomlTable table);

}  // namespace seawall::config
