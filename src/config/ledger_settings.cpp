#include "config/ledger_settings.hpp"

#include "config/toml_table.hpp"

namespace seawall::config {

LedgerSettings read_ledger_settings(TomlTable table) {
  constexpr double kShortestS = 300;  // no request may outlast its own claim
  constexpr double kLongestS = 30 * 86'400;
  LedgerSettings settings;
  if (const auto value = table.find("retention_s"))
    settings.retention = from_seconds(value->number(kShortestS, kLongestS));
  table.finish();
  return settings;
}

}  // namespace seawall::config
