#include "rollout/own_bans.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::rollout {

void OwnBans::apply(const Delta& delta, Instant now) try {
  std::erase_if(until_, [now](const auto& ban) { return ban.second <= now; });
  if (until_.empty() || delta.is_snapshot) return;
  rules::PageReader reader(delta.pages.pages);
  while (const rules::Record* record = reader.next()) {
    const rules::Match& match = record->rule.match;
    // Another list's rule may take the place of the ban.
    const bool ends_block = record->remove || record->rule.action != rules::Action::drop;
    if (ends_block && match.conditions.is_any() && until_.erase(match.source) > 0)
      lifted_.push_back(match.source);
  }
} catch (const Error& error) {
  spdlog::error("cannot read the rules of version {}: {}", delta.version.value, error.what());
}

}  // namespace seawall::rollout
