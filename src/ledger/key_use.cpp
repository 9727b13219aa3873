#include "ledger/key_use.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace seawall::ledger {

bool has_same_clients(const KeyUse& one, const KeyUse& other) {
  return one.service() == other.service() || one.endpoint() == other.endpoint();
}

const KeyRecord::Entry* find_conflict(const KeyRecord& record, const KeyUse& use) {
  const auto found = std::ranges::find_if(record.entries(), [&](const KeyRecord::Entry& entry) {
    const KeyUse& other = entry.use();
    return other.secret() != use.secret() ||
           (has_same_clients(other, use) &&
            std::ranges::find_first_of(other.scopes(), use.scopes()) == other.scopes().end());
  });
  return found == record.entries().end() ? nullptr : &*found;
}

std::string describe_conflict(const KeyUse& recorded, const KeyUse& use) {
  if (recorded.secret() != use.secret())
    return "its ledger.key is not the one that the ledger's keys are stored with. Put that one back, and "
           "restart it";
  return fmt::format(
      "it stores the keys of {} under ({}), and the ledger may still hold some under ({}) alone. Say so in "
      "the service's former_ lines, and keep them for a retention after the last gateway has reloaded",
      use.service(), fmt::join(use.scopes(), ") and ("), fmt::join(recorded.scopes(), ") and ("));
}

}  // namespace seawall::ledger
