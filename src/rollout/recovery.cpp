#include "rollout/recovery.hpp"

#include "rollout/lineage.hpp"

namespace seawall::rollout {

Recovered recover(std::vector<store::Entry> entries) {
  StoredLog log = parse_log(std::move(entries));
  Recovered recovered{log.state};
  for (const auto& [id, name] : log.lists) recovered.book->name_list(id, name);
  for (const stored::Receipt& receipt : log.receipts) recovered.history.add(receipt);

  const auto replay = [&](Version version, bool is_snapshot, rules::Pages pages) {
    // Earlier rosters are not kept. No roster is always safe, and a site soon passes those versions.
    const Roster roster =
        version.value >= log.state.roster_since() ? to_roster(log.state.roster()) : Roster();
    const store::Term term = term_of(log.state, version);
    const store::Term previous = is_snapshot ? store::Term{} : term_of(log.state, {version.value - 1});
    recovered.served.push_back(
        std::make_shared<Delta>(version, is_snapshot, roster, recovered.book->replay(pages), term, previous));
    recovered.stored.push_back(
        std::make_shared<Delta>(version, is_snapshot, roster, std::move(pages), term, previous));
  };
  Version version = log.base;
  replay(version, true, std::move(log.snapshot));
  for (rules::Pages& pages : log.versions) replay(version = version.next(), false, std::move(pages));
  return recovered;
}

}  // namespace seawall::rollout
