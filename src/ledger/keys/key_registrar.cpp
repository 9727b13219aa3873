#include "ledger/keys/key_registrar.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "ledger/keys/other_scopes.hpp"

namespace seawall::ledger {
namespace {

/// Each step is a new roster, so all entries take theirs together. A change of leader loses less than one.
constexpr int kAgeSteps = 32;
/// After a longer pause another controller may have led.
constexpr Duration kLongestPause = 2s;

/// Of new uses that conflict, the one that most gateways have gets in.
void add_newcomers(KeyRecord& record, const std::vector<KeyUse>& reported) {
  std::map<std::string, int> reporters;
  for (const KeyUse& use : reported) ++reporters[use.SerializeAsString()];
  for (const KeyRecord::Entry& entry : record.entries()) reporters.erase(entry.use().SerializeAsString());
  std::vector<std::pair<std::string, int>> newcomers(reporters.begin(), reporters.end());
  std::ranges::sort(newcomers, std::greater(), [](const auto& newcomer) { return newcomer.second; });
  if (newcomers.empty()) return;
  std::vector<ParsedUse> entries = parse_uses(record);
  for (const auto& [name, count] : newcomers) {
    KeyUse use;
    if (!use.ParseFromString(name)) continue;
    ParsedUse newcomer(use);
    if (find_conflict(pointers_to(entries), newcomer) != nullptr) continue;
    *record.add_entries()->mutable_use() = std::move(use);
    entries.push_back(std::move(newcomer));
  }
}

/// A service that enters with former_ lines has a past that the record lacks: it had another name and
/// address, or ran under a release without a record. So its former scope is entered alone too, and ages from
/// now.
void add_unrecorded_pasts(KeyRecord& record, int first_newcomer) {
  for (int i = first_newcomer, end = record.entries_size(); i < end; ++i) {
    if (record.entries(i).use().scopes_size() < 2) continue;
    const std::vector<ParsedUse> entries = parse_uses(record);
    const auto is_related = [&](const ParsedUse& entry) { return has_same_clients(entry, entries[i]); };
    if (std::ranges::count_if(entries, is_related) > 1) continue;
    KeyUse past = entries[i].use;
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

/// A recorded use that no gateway reports any more.
struct EndedUse {
  ParsedUse parsed;
  bool causes_refusal = false;
  bool is_sought = false;  ///< Gateways find its keys only by its entry.
  bool has_other_secret = false;
};

std::vector<EndedUse> find_ended_uses(const KeyRecord& record, const std::vector<KeyUse>& reported) {
  std::vector<ParsedUse> distinct;
  for (const KeyUse& use : reported) {
    if (std::ranges::count(distinct, digest_of(use), &ParsedUse::digest) == 0) distinct.emplace_back(use);
  }
  const Uses uses = pointers_to(distinct);
  const std::vector<ParsedUse> entries = parse_uses(record);
  std::vector<EndedUse> ended;
  for (const ParsedUse& entry : entries) {
    if (!is_among(entry, uses)) ended.push_back({entry});
  }
  for (const ParsedUse& use : distinct) {
    const std::vector<OtherScopes> others = find_other_scopes(pointers_to(entries), uses, use);
    for (EndedUse& one : ended) {
      const bool conflicts = conflict(one.parsed, use);
      one.causes_refusal |= conflicts;
      one.has_other_secret |= one.parsed.use.secret() != use.use.secret();
      for (const OtherScopes& other : others) {
        if (conflicts || !is_same(other.use, one.parsed.use)) continue;
        one.causes_refusal |= other.refuses(use.clients);
        one.is_sought |= other.is_near && !other.scopes.empty();
      }
    }
  }
  return ended;
}

std::vector<KeyUse> choose_uses_to_strike(std::vector<EndedUse> ended, const std::string& service) {
  if (!service.empty())
    std::erase_if(ended, [&](const EndedUse& one) { return one.parsed.use.service() != service; });
  if (std::ranges::any_of(ended, &EndedUse::causes_refusal))
    std::erase_if(ended, std::not_fn(&EndedUse::causes_refusal));
  std::vector<KeyUse> uses;
  std::set<std::string> described;
  bool needs_choice = false;
  for (const EndedUse& one : ended) {
    const KeyUse& use = uses.emplace_back(one.parsed.use);
    described.insert(describe_hosts(use));
    needs_choice |= one.is_sought || (!one.has_other_secret && use.service() != uses.front().service());
  }
  if (needs_choice && service.empty())
    throw InputError(
        "this would give up the keys of {}, and their retries would run again. If you mean that, name the "
        "service with --service",
        fmt::join(described, " and "));
  return uses;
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

std::set<std::uint64_t> marked_uses_in(const Healths& healths) {
  std::set<std::uint64_t> marked;
  for (const auto& [node, health] : healths)
    marked.insert(health.marked_uses().begin(), health.marked_uses().end());
  return marked;
}

KeyRecord Registrar::review(const KeyRecord& record, const std::vector<KeyUse>& reported, Duration retention,
                            bool ledger_runs, Instant now, const std::set<std::uint64_t>& marked) {
  const Duration pause = now - std::exchange(reviewed_, now);
  auto unrecorded = std::exchange(unrecorded_, {});
  const bool keys_age = ledger_runs && !reported.empty();

  std::set<std::uint64_t> in_use;
  for (const KeyUse& use : reported) in_use.insert(digest_of(use));

  KeyRecord next;
  bool takes_step = false;
  for (KeyRecord::Entry entry : record.entries()) {
    const std::uint64_t digest = digest_of(entry.use());
    if (in_use.contains(digest)) {
      entry.clear_unused_s();
    } else {
      Duration more = pause > kLongestPause ? Duration() : unrecorded[digest] + (keys_age ? pause : 0s);
      if (entry.unused_s() * 1s + more > retention && !marked.contains(digest)) continue;
      takes_step |= more >= retention / kAgeSteps;
      unrecorded_[digest] = more;
    }
    *next.add_entries() = std::move(entry);
  }
  if (takes_step) age_together(next, retention / kAgeSteps);

  const int first_newcomer = next.entries_size();
  add_newcomers(next, reported);
  add_unrecorded_pasts(next, first_newcomer);
  return next;
}

// An entry's first step tells that no gateway has used it for a while, so that one is never early.
void Registrar::age_together(KeyRecord& record, Duration step) {
  for (KeyRecord::Entry& entry : *record.mutable_entries()) {
    const auto found = unrecorded_.find(digest_of(entry.use()));
    if (found == unrecorded_.end() || (entry.unused_s() == 0 && found->second < step)) continue;
    entry.set_unused_s(entry.unused_s() + found->second / 1s);
    found->second %= 1s;
  }
}

Registrar::Forced Registrar::force(const KeyRecord& record, const std::vector<KeyUse>& reported,
                                   const std::string& service) {
  if (reported.empty()) throw InputError("force would not help: no gateway has said how it makes keys");
  const std::vector<KeyUse> struck = choose_uses_to_strike(find_ended_uses(record, reported), service);
  if (struck.empty() && !record.entries().empty())
    throw InputError(
        "force would not help: gateways still make keys in each way that the ledger has recorded{}",
        service.empty() ? "" : " for " + service);
  Forced forced;
  for (const KeyRecord::Entry& entry : record.entries()) {
    if (is_among(entry.use(), struck)) {
      forced.given_up.insert(describe_hosts(entry.use()));
    } else {
      *forced.record.add_entries() = entry;
    }
  }
  add_newcomers(forced.record, reported);
  // Here the operator has only vouched for the secret.
  if (record.entries().empty()) add_unrecorded_pasts(forced.record, 0);
  return forced;
}

}  // namespace seawall::ledger
