#include "rules/table.hpp"

#include <algorithm>
#include <set>

#include "rules/reference_matcher.hpp"

namespace seawall::rules {
namespace {

constexpr std::ptrdiff_t kPrefetchAhead = 8;

Record removal(const Match& match, ListId list = {}) {
  return {{.rule = {.match = match}, .remove = true}, list};
}

/// The expiry in the high half, and the action and rate in the low. Zero for a removal, and in older logs.
std::uint64_t fingerprint(const Record& record) {
  if (record.remove) return 0;
  const std::uint32_t effect = record.rule.rate_pps << 3 | static_cast<unsigned>(record.rule.action) << 1 | 1;
  return std::uint64_t{record.expires} << 32 | effect;
}

}  // namespace

struct Table::Writers {
  PageWriter stored;
  PageWriter inverse;
  PageWriter undo;
  PageWriter served;
  Tally tally;
};

Record Table::Slot::to_record(const Prefix& source) const {
  return {{.rule = {{source, conditions}, action, rate_pps}}, list, expires, since};
}

Applied Table::apply(std::span<const Record> changes) {
  Writers out;
  std::optional<Prefix> crowded;
  for (auto change = changes.begin(); change != changes.end();) {
    if (changes.end() - change > kPrefetchAhead)
      by_source_.prefetch(change[kPrefetchAhead].rule.match.source);
    const Match& match = change->rule.match;
    const auto entry = by_source_.try_emplace(match.source).first;
    Slots& slots = entry->second;
    const auto before = strongest(slots, match);
    for (; change != changes.end() && change->rule.match == match; ++change) apply_one(slots, *change, out);
    const auto after = strongest(slots, match);
    if (before != after) out.served.add(after ? Record{{.rule = *after}} : removal(match));

    const bool source_is_done = change == changes.end() || change->rule.match.source != match.source;
    if (source_is_done && is_crowded(slots)) crowded = match.source;
    if (slots.empty()) by_source_.erase(entry);
  }
  return {std::move(out.stored).finish(),
          std::move(out.inverse).finish(),
          std::move(out.undo).finish(),
          std::move(out.served).finish(),
          out.tally,
          crowded};
}

void Table::apply_one(Slots& slots, const Record& change, Writers& out) {
  const Rule& rule = change.rule;
  auto* slot = std::ranges::find_if(slots, [&](const Slot& held) {
    return held.list == change.list && held.conditions == rule.match.conditions;
  });
  const auto old = slot == slots.end() ? std::nullopt : std::optional(slot->to_record(rule.match.source));
  if (change.remove ? !old : old && old->rule == rule && old->expires == change.expires) {
    ++out.tally.unchanged;
    return;
  }
  ++(change.remove ? out.tally.removed : old ? out.tally.replaced : out.tally.added);
  out.stored.add(change);
  Record before = old.value_or(removal(rule.match, change.list));
  out.inverse.add(before);
  before.since = {fingerprint(change)};
  out.undo.add(before);
  if (old) {
    index(*old, -1);
    slots.erase(slot);
  }
  if (change.remove) return;
  index(change, +1);
  slots.push_back(
      {rule.match.conditions, rule.action, change.list, rule.rate_pps, change.expires, change.since});
}

std::optional<Record> Table::find(const Record& key) const {
  const auto entry = by_source_.find(key.rule.match.source);
  if (entry == by_source_.end()) return std::nullopt;
  for (const Slot& slot : entry->second) {
    if (const Record held = slot.to_record(entry->first); compare_keys(held, key) == 0) return held;
  }
  return std::nullopt;
}

bool Table::has_changed_since(Version version, const Record& undo, LogTime now) const {
  const std::uint64_t left = undo.since.value;
  if (const auto held = find(undo))
    return held->since != version && fingerprint(*held) != left && fingerprint(*held) != fingerprint(undo);
  const LogTime expires = left >> 32;
  return left != 0 && !undo.remove && (expires == 0 || expires > now);
}

void Table::index(const Record& record, int step) {
  size_ += step;
  list_sizes_[record.list] += step;
  if (!record.rule.is_plain()) detailed_size_ += step;
  if (record.expires == 0) return;
  const std::pair expiry(record.expires, record.rule.match.source);
  if (step > 0) {
    expiries_.insert(expiry);
  } else {
    expiries_.erase(expiries_.find(expiry));
  }
}

std::optional<Rule> Table::strongest(const Slots& slots, const Match& match) {
  std::optional<Rule> best;
  for (const Slot& slot : slots) {
    if (slot.conditions != match.conditions) continue;
    const Rule rule{match, slot.action, slot.rate_pps};
    if (!best || precedes(rule, *best)) best = rule;
  }
  return best;
}

bool Table::is_crowded(const Slots& slots) {
  if (slots.size() <= kMaxRulesOnOnePrefix) return false;
  std::set<Conditions> distinct;
  for (const Slot& slot : slots) distinct.insert(slot.conditions);
  return distinct.size() > kMaxRulesOnOnePrefix;
}

void Table::for_each(const std::function<void(const Record&)>& visit) const {
  for (const auto& [source, slots] : by_source_) {
    for (const Slot& slot : slots) visit(slot.to_record(source));
  }
}

std::vector<Record> Table::covering(const IpAddress& address) const {
  std::vector<Record> records;
  for (int length = address.bit_count(); length >= 0; --length) {
    const auto entry = by_source_.find(Prefix(address, length));
    if (entry == by_source_.end()) continue;
    for (const Slot& slot : entry->second) records.push_back(slot.to_record(entry->first));
  }
  return records;
}

std::vector<Record> Table::expired(LogTime now) const {
  std::vector<Record> records;
  for (const auto& [expires, source] : expiries_) {
    if (expires > now) break;
    for (const Slot& slot : by_source_.at(source)) {
      if (slot.expires == expires) records.push_back(slot.to_record(source));
    }
  }
  return records;
}

size_t Table::size_of(ListId list) const {
  const auto size = list_sizes_.find(list);
  return size == list_sizes_.end() ? 0 : size->second;
}

}  // namespace seawall::rules
