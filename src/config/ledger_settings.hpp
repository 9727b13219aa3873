#pragma once

#include "base/time.hpp"

namespace seawall::config {

class TomlTable;

/// The [ledger] section.
struct LedgerSettings {
  Duration retention = 1h;  ///< Of running time.
};

LedgerSettings read_ledger_settings(TomlTable table);

}  // namespace seawall::config
