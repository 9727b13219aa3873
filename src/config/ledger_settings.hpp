#pragma once

#include "base/time.hpp"

namespace seawall::config {

class TomlTable;

/// The [ledger] section.
struct LedgerSettings {
  Duration retention = 1h;         ///< Of keys, in running time.
  Duration answer_retention = 1h;  ///< No longer than that.
};

LedgerSettings read_ledger_settings(TomlTable table);

}  // namespace seawall::config
