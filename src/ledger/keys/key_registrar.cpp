#include "ledger/keys/key_registrar.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace seawall::ledger {
namespace {

/// Each step is a new roster. A change of leader loses less than one.
constexpr int kAgeSteps = 32;
/// After a longer pause another controller may have led.
constexpr Duration kLongestPause = 2s;

/// A service that enters with former_ lines has a past that the record lacks: it had another name and
/// address, or ran under a release without a record. So its former scope is entered alone too, and ages from
/// now.
void add_unrecorded_pasts(KeyRecord& record, int first_newcomer) {
  for (int i = first_newcomer, end = record.entries_size(); i < end; ++i) {
    KeyUse past = record.entries(i).use();
    const auto is_related = [&](const KeyRecord::Entry& entry) {
      return has_same_clients(entry.use(), past);
    };
    if (past.scopes_size() < 2 || std::ranges::count_if(record.entries(), is_related) > 1) continue;
    past.mutable_scopes()->DeleteSubrange(0, 1);
    *record.add_entries()->mutable_use() = std::move(past);
  }
}

/// Whether each range has a voter that has copied all its keys, and has none.
bool is_empty(const Healths& healths, const Layout& layout) {
  RangeSet empty;
  for (const auto& [node, health] : healths) {
    if (!health.holds_keys())
      empty |= decode_ranges(health.whole_ranges()) & layout.ranges_of({node, health.run()});
  }
  return empty.all();
}

}  // namespace

std::vector<KeyUse> key_uses_in(const Healths& healths, const Roster& roster, bool force) {
  const bool takes_any =
      force || (roster.key_record().entries().empty() && is_empty(healths, Layout(roster)));
  std::vector<KeyUse> uses;
  for (const auto& [node, health] : healths) {
    if (takes_any || !health.doubts_key_uses())
      uses.insert(uses.end(), health.key_uses().begin(), health.key_uses().end());
  }
  return uses;
}

KeyRecord Registrar::review(const KeyRecord& record, const std::vector<KeyUse>& reported, Duration retention,
                            bool ledger_runs, Instant now) {
  const Duration pause = now - std::exchange(reviewed_, now);
  auto unrecorded = std::exchange(unrecorded_, {});
  const bool keys_age = ledger_runs && !reported.empty();
  std::map<std::string, int> reporters;
  for (const KeyUse& use : reported) ++reporters[use.SerializeAsString()];

  KeyRecord next;
  for (KeyRecord::Entry entry : record.entries()) {
    const std::string name = entry.use().SerializeAsString();
    if (reporters.erase(name) > 0) {
      entry.clear_unused_s();
    } else {
      Duration more = pause > kLongestPause ? Duration() : unrecorded[name] + (keys_age ? pause : 0s);
      if (entry.unused_s() * 1s + more > retention) continue;
      if (more >= retention / kAgeSteps) {
        entry.set_unused_s(entry.unused_s() + more / 1s);
        more %= 1s;
      }
      unrecorded_[name] = more;
    }
    *next.add_entries() = std::move(entry);
  }

  // Of new ones that conflict, the one that most gateways have gets in.
  std::vector<std::pair<std::string, int>> newcomers(reporters.begin(), reporters.end());
  std::ranges::sort(newcomers, std::greater(), [](const auto& newcomer) { return newcomer.second; });
  const int first_newcomer = next.entries_size();
  for (const auto& [name, count] : newcomers) {
    KeyUse use;
    if (use.ParseFromString(name) && find_conflict(next, use) == nullptr)
      *next.add_entries()->mutable_use() = std::move(use);
  }
  add_unrecorded_pasts(next, first_newcomer);
  return next;
}

KeyRecord Registrar::force(const KeyRecord& record, const std::vector<KeyUse>& reported) {
  KeyRecord next = Registrar().review(record, reported, -1s, false, Instant());
  const auto is_kept = [&](const KeyRecord::Entry& entry) {
    return std::ranges::any_of(reported, [&](const KeyUse& use) {
      return use.SerializeAsString() == entry.use().SerializeAsString();
    });
  };
  if (record.entries().empty() ? reported.empty() : std::ranges::all_of(record.entries(), is_kept))
    throw InputError(
        "force would not help: gateways still make keys in each way that the ledger has recorded");
  // Not even a newcomer's past stays.
  const auto pasts = std::ranges::find_if_not(*next.mutable_entries(), is_kept);
  next.mutable_entries()->erase(pasts, next.entries().end());
  return next;
}

}  // namespace seawall::ledger
