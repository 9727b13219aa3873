#include "config/rules_settings.hpp"

#include "config/toml_table.hpp"

namespace seawall::config {

RulesSettings read_rules_settings(TomlTable table) {
  RulesSettings settings;
  table.read("capacity", settings.capacity.rules, 1000, kLargestCapacity.rules);
  table.read("detailed_capacity", settings.capacity.detailed_rules, 16, kLargestCapacity.detailed_rules);
  table.read("max_cut_off_share", settings.max_cut_off_share, 0, 1);
  table.finish();
  return settings;
}

}  // namespace seawall::config
