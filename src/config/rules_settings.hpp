// The [rules] table: how large the sites' tables are, and how much harm a change may do without being forced.
#pragma once

#include "rules/rule.hpp"

namespace seawall::config {

class TomlTable;

struct RulesSettings {
  rules::Capacity capacity;
  double max_cut_off_share = 0.1;  ///< Of live clients' connections.
};

RulesSettings read_rules_settings(TomlTable table);

}  // namespace seawall::config
