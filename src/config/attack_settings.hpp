// The [attacks] table: when an attack counts as over, and who is told.
#pragma once

#include <string>

namespace seawall::config {

class TomlTable;

struct AttackSettings {
  double quiet_s = 60;  ///< Bursts that are closer together are one attack.
  std::string webhook;  ///< A URL, or empty.
};

AttackSettings read_attack_settings(TomlTable table);

}  // namespace seawall::config
