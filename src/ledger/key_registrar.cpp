#include "ledger/key_registrar.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace seawall::ledger {
namespace {

/// Each step is a new roster. A change of leader loses less than one.
constexpr int kAgeSteps = 32;
/// After a longer pause another controller may have led.
constexpr Duration kLongestPause = 2s;

}  // namespace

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
  for (const auto& [name, count] : newcomers) {
    KeyUse use;
    if (use.ParseFromString(name) && find_conflict(next, use) == nullptr)
      *next.add_entries()->mutable_use() = std::move(use);
  }
  return next;
}

KeyRecord Registrar::force(const KeyRecord& record, const std::vector<KeyUse>& reported) {
  KeyRecord next = Registrar().review(record, reported, -1s, false, Instant());
  const auto is_kept = [&](const KeyRecord::Entry& entry) {
    return std::ranges::any_of(reported, [&](const KeyUse& use) {
      return use.SerializeAsString() == entry.use().SerializeAsString();
    });
  };
  if (std::ranges::all_of(record.entries(), is_kept))
    throw InputError(
        "force would not help: gateways still make keys in each way that the ledger has recorded");
  return next;
}

}  // namespace seawall::ledger
