#include "rules/table.hpp"

#include <algorithm>
#include <set>

#include "rules/book.hpp"
#include "rules/reference_matcher.hpp"

namespace seawall::rules {
namespace {

constexpr size_t kPrefetchAhead = 8;

Record removal(const Record& of, ListId list = {}) {
  return {{.rule = {.match = of.rule.match}, .remove = true}, list, 0, {}, of.request};
}

/// The expiry in the high half, and the action and rate in the low. Zero for a removal, and in older logs.
std::uint64_t fingerprint(const Record& record) {
  if (record.remove) return 0;
  const std::uint32_t effect = record.rule.rate_pps << 3 | static_cast<unsigned>(record.rule.action) << 1 | 1;
  return std::uint64_t{record.expires} << 32 | effect;
}

}  // namespace

bool is_suspended(const Record& record, const PrefixSet& protection) {
  const bool blocks = record.rule.action == Action::drop || record.rule.action == Action::limit;
  return blocks && !record.remove && !record.request && protection.container_of(record.rule.match.source);
}

struct Table::Writers {
  const PrefixSet& former_protection;
  PageWriter stored;
  PageWriter inverse;
  PageWriter undo;
  PageWriter served;
  Tally tally;
};

Record Table::Slot::to_record(const Prefix& source, const RequestKey& request) const {
  return {{.rule = {{source, conditions}, action, rate_pps}}, list, expires, since, request};
}

Applied Table::apply(std::span<const Record> changes, std::optional<PrefixSet> protection) {
  if (protection) std::swap(*protection, protection_);
  Writers out{protection ? *protection : protection_};
  std::optional<Prefix> crowded;
  while (!changes.empty()) {
    if (const RequestKey& request = changes.front().request) {
      Slots& slots = by_request_[request];
      apply_alike(slots, changes, out);
      if (slots.empty()) by_request_.erase(request);
      continue;
    }
    if (changes.size() > kPrefetchAhead) by_source_.prefetch(changes[kPrefetchAhead].rule.match.source);
    const Prefix& source = changes.front().rule.match.source;
    const auto entry = by_source_.try_emplace(source).first;
    Slots& slots = entry->second;
    apply_alike(slots, changes, out);

    const bool source_is_done =
        changes.empty() || changes.front().rule.match.source != source || changes.front().request;
    if (source_is_done && is_crowded(slots)) crowded = source;
    if (slots.empty()) by_source_.erase(entry);
  }
  return {std::move(out.stored).finish(),
          std::move(out.inverse).finish(),
          std::move(out.undo).finish(),
          std::move(out.served).finish(),
          out.tally,
          crowded};
}

void Table::apply_alike(Slots& slots, std::span<const Record>& changes, Writers& out) {
  const Record& first = changes.front();
  const Match& match = first.rule.match;
  const auto before = strongest(slots, first, out.former_protection);
  while (!changes.empty() && changes.front().rule.match == match &&
         changes.front().request == first.request) {
    apply_one(slots, changes.front(), out);
    changes = changes.subspan(1);
  }
  const auto after = strongest(slots, first, protection_);
  if (before != after) out.served.add(after.value_or(removal(first)));
}

void Table::apply_one(Slots& slots, const Record& change, Writers& out) {
  const Rule& rule = change.rule;
  auto* slot = std::ranges::find_if(slots, [&](const Slot& held) {
    return held.list == change.list && held.conditions == rule.match.conditions;
  });
  const auto old =
      slot == slots.end() ? std::nullopt : std::optional(slot->to_record(rule.match.source, change.request));
  if (change.remove ? !old : old && old->rule == rule && old->expires == change.expires) {
    if (old && is_suspended(*old, out.former_protection) != is_suspended(*old, protection_)) {
      out.stored.add(*old);
      out.inverse.add(*old);
    } else {
      ++out.tally.unchanged;
    }
    return;
  }
  ++(change.remove ? out.tally.removed : old ? out.tally.replaced : out.tally.added);
  out.stored.add(change);
  Record before = old.value_or(removal(change, change.list));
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
  const auto find_in = [&](const auto& index, const auto& place) -> std::optional<Record> {
    const auto entry = index.find(place);
    if (entry == index.end()) return std::nullopt;
    for (const Slot& slot : entry->second) {
      if (Record held = slot.to_record(key.rule.match.source, key.request); compare_keys(held, key) == 0)
        return held;
    }
    return std::nullopt;
  };
  return key.request ? find_in(by_request_, key.request) : find_in(by_source_, key.rule.match.source);
}

bool Table::has_changed_since(Version version, const Record& undo, LogTime now,
                              const std::set<Version>& later_undos) const {
  const std::uint64_t left = undo.since.value;
  if (const auto held = find(undo)) {
    const bool was_put_back = later_undos.contains(held->since) && fingerprint(*held) == left;
    return held->since != version && !was_put_back && fingerprint(*held) != fingerprint(undo);
  }
  const LogTime expires = left >> 32;
  return left != 0 && !undo.remove && (expires == 0 || expires > now);
}

void Table::index(const Record& record, int step) {
  size_ += step;
  list_sizes_[record.list] += step;
  if (record.request) request_size_ += step;
  if (!record.request && !record.rule.is_plain()) detailed_size_ += step;
  if (record.expires == 0) return;
  const std::pair expiry(record.expires, record.rule.match.source);
  if (step > 0) {
    expiries_.insert(expiry);
  } else {
    expiries_.erase(expiries_.find(expiry));
  }
}

std::optional<Record> Table::strongest(const Slots& slots, const Record& like, const PrefixSet& protection) {
  std::optional<Record> best;
  for (const Slot& slot : slots) {
    if (slot.conditions != like.rule.match.conditions) continue;
    const Record held = slot.to_record(like.rule.match.source, like.request);
    if (is_suspended(held, protection)) continue;
    if (!best || precedes(held.rule, best->rule))
      best = {{.rule = held.rule}, {}, kTransient, {}, like.request};
    if (held.rule == best->rule && held.expires == 0 && held.list != kMeshListId) best->expires = 0;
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
  for (const auto& [request, slots] : by_request_) {
    for (const Slot& slot : slots) visit(slot.to_record({}, request));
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
    const auto entry = by_source_.find(source);
    if (entry == by_source_.end()) continue;  // a request rule's
    for (const Slot& slot : entry->second) {
      if (slot.expires == expires) records.push_back(slot.to_record(source));
    }
  }
  for (const auto& [request, slots] : by_request_) {
    for (const Slot& slot : slots) {
      if (slot.expires != 0 && slot.expires <= now) records.push_back(slot.to_record({}, request));
    }
  }
  return records;
}

size_t Table::size_of(ListId list) const {
  const auto size = list_sizes_.find(list);
  return size == list_sizes_.end() ? 0 : size->second;
}

}  // namespace seawall::rules
