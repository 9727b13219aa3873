#include "config/ledger_settings.hpp"

#include "config/toml_table.hpp"

namespace seawall::config {

LedgerSettings read_ledger_settings(TomlTable table) {
  constexpr double kShortestS = 300;  // no request may outlast its own claim
  constexpr double kLongestS = 30 * 86'400;
  LedgerSettings settings;
  if (const auto value = table.find("retention_s"))
    settings.retention = from_seconds(value->number(kShortestS, kLongestS));
  settings.answer_retention = settings.retention;
  if (const auto value = table.find("answer_retention_s"))
    settings.answer_retention = from_seconds(value->number(kShortestS, to_seconds(settings.retention)));
  table.finish();
  return settings;
}

}  // namespace seawall::config
