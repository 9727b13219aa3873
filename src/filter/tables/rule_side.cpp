#include "filter/tables/rule_side.hpp"

#include <algorithm>
#include <cstring>

#include "rules/reference_matcher.hpp"

namespace seawall::filter {
namespace {

static_assert(kMaxDetailsOnOnePrefix == rules::kMaxRulesOnOnePrefix);

constexpr int kCoarseHostBits = 16;
constexpr int kFineHostBits = 12;
constexpr size_t kAhead = 8;
constexpr size_t kMostChanges = 1U << 17;

constexpr bool is_wide(uint64_t key) {
  return is_ipv6(key) || host_bits_of(key) != 0;
}

constexpr bool has_rules(uint64_t entry) {
  return detail_of(entry) != 0 || ruling_of(entry) != Ruling::none;
}

}  // namespace

void RuleSide::Journal::add(uint32_t line) {
  if (lines.size() == limit) is_everything = true;
  if (!is_everything) lines.push_back(line);
}

RuleSide::RuleSide(Memory memory, uint32_t which, rules::Capacity capacity)
    : memory_(memory),
      which_(which),
      side_(geometry().rule_sides[which]),
      capacity_(capacity),
      journal_{.limit = side_.count / 2},
      totals_(no_rules()) {}

void RuleSide::prefetch(uint64_t key) const {
  prefixes().prefetch(key);
  if (is_wide(key) && !is_ipv6(key)) __builtin_prefetch(memory_.line(layout().fine_line(address_of(key))), 1);
}

void RuleSide::prefetch(const Prefix& source) const {
  source.address().is_v4() ? prefetch(key_of(source)) : names().prefetch(name_of(source));
}

uint64_t RuleSide::find_key(const Prefix& source) const {
  return source.address().is_v4() ? key_of(source) : names().find(name_of(source));
}

Prefix RuleSide::source_of(uint64_t key) const {
  return is_ipv6(key) ? prefix_of(names().name_of(key)) : prefix_of(key);
}

void RuleSide::release(uint64_t key) {
  if (is_ipv6(key) && prefixes().find(key).entry == 0) names().erase(key);
}

bool RuleSide::put(const rules::Rule& rule) {
  uint64_t key = find_key(rule.match.source);
  if (key == 0) key = names().insert(name_of(rule.match.source));
  if (key == 0) return false;
  if (put(key, rule)) return true;
  release(key);
  return false;
}

bool RuleSide::put(uint64_t key, const rules::Rule& rule) {
  const auto is_full = [this](uint32_t count, uint32_t shrink) {
    return shrink != 0 && count >= room(shrink);
  };
  if (is_full(totals_.rules, totals_.shrink) || is_full(totals_.wide_prefixes, totals_.wide_shrink))
    rebuild();
  const Prefixes::Place place = prefixes().find(key);
  const uint64_t rest = without(key << kPrefixValueBits | place.entry, rule.match.conditions);
  const std::optional<uint64_t> entry = with(rest, rule);
  if (write_back(place, entry.value_or(rest))) return entry.has_value();
  without(*entry, rule.match.conditions);
  return false;
}

void RuleSide::remove(const rules::Match& match) {
  const uint64_t key = find_key(match.source);
  if (key == 0) return;
  const Prefixes::Place place = prefixes().find(key);
  if (place.entry != 0) write_back(place, without(place.entry, match.conditions));
  release(key);
}

bool RuleSide::write_back(const Prefixes::Place& place, uint64_t entry) {
  const int step = int{has_rules(entry)} - int{place.entry != 0};
  if (step > 0) {
    if (!insert(entry)) return false;
  } else if (step < 0) {
    prefixes().erase(place);
    if (is_wide(key_in(entry))) ++totals_.removed_wide_prefixes;
  } else if (place.entry != 0) {
    prefixes().overwrite(place, entry);
  }
  if (is_wide(key_in(entry))) totals_.wide_prefixes += step;
  if (is_ipv6(key_in(entry))) {
    totals_.ipv6_prefixes += step;
    names().follow(entry);
    return true;
  }
  if (changes_ && changes_->size() == kMostChanges) changes_.reset();
  if (changes_) changes_->push_back({key_in(entry), step});
  return true;
}

bool RuleSide::insert(uint64_t entry) {
  mark(key_in(entry));
  return prefixes().insert(entry).has_value();
}

uint64_t RuleSide::without(uint64_t entry, const rules::Conditions& conditions) {
  if (ruling_of(entry) != Ruling::none && conditions.is_any()) {
    retire(entry, 0, ruling_of(entry));
    return prefix_entry(key_in(entry), detail_of(entry), Ruling::none);
  }
  for (uint32_t previous = 0, number = detail_of(entry); number != 0;
       previous = std::exchange(number, detail(number).next)) {
    if (rule_for({}, detail(number)).match.conditions != conditions) continue;
    retire(entry, number, detail(number).ruling);
    entry = relink(entry, previous, detail(number).next);
    edit_detail(number) = {.next = std::exchange(totals_.first_free_detail, number)};
    --totals_.details;
    break;
  }
  return entry;
}

void RuleSide::retire(uint64_t entry, uint32_t detail_number, Ruling ruling) {
  --totals_.rules;
  if (ruling != Ruling::count) return;
  --totals_.count_rules;
  if (retired_counts_) retired_counts_->push_back(count_key(key_in(entry), detail_number));
}

std::optional<uint64_t> RuleSide::with(uint64_t entry, const rules::Rule& rule) {
  if (totals_.rules == capacity_.rules) return std::nullopt;
  const std::optional<uint64_t> result =
      rule.is_plain() ? prefix_entry(key_in(entry), detail_of(entry), ruling_for(rule.action))
                      : with_detail(entry, rule);
  if (result) {
    ++totals_.rules;
    if (rule.action == rules::Action::count) ++totals_.count_rules;
  }
  return result;
}

std::optional<uint64_t> RuleSide::with_detail(uint64_t entry, const rules::Rule& rule) {
  uint32_t previous = 0;
  uint32_t present = 0;
  for (uint32_t number = detail_of(entry); number != 0; number = detail(number).next, ++present) {
    if (rules::precedes(rule_for(rule.match.source, detail(number)), rule)) previous = number;
  }
  if (present == kMaxDetailsOnOnePrefix || totals_.details == capacity_.detailed_rules) return std::nullopt;

  uint32_t number = totals_.first_free_detail;
  if (number == 0) {
    number = ++totals_.details_ever_used;
  } else {
    totals_.first_free_detail = detail(number).next;
  }
  ++totals_.details;
  if (rule.action == rules::Action::limit) new_limits_.push_back(number);
  Detail& added = edit_detail(number) = detail_for(rule);
  added.next = previous == 0 ? detail_of(entry) : detail(previous).next;
  return relink(entry, previous, number);
}

uint64_t RuleSide::relink(uint64_t entry, uint32_t previous, uint32_t next) {
  if (previous == 0) return prefix_entry(key_in(entry), next, ruling_of(entry));
  edit_detail(previous).next = next;
  return entry;
}

void RuleSide::mark(uint64_t key) {
  if (is_ipv6(key)) return names().mark(key);
  if (key == kEveryoneKey || !is_wide(key)) return;
  const int host_bits = host_bits_of(key);
  const uint64_t first = address_of(key);
  const uint64_t end = first + (uint64_t{1} << host_bits);
  const SideLayout side = layout();
  const auto mark_cell = [&](uint32_t line, auto cell_of, uint32_t address, uint32_t bits) {
    auto& cell = cell_of(*memory_.line(line), address);
    if ((cell & bits) == bits) return false;
    cell |= bits;
    journal_.add(line);
    return true;
  };
  if (host_bits >= kCoarseHostBits) {
    totals_.has_coarse_marks = true;
    const uint32_t size_bit = 1U << (host_bits - kCoarseHostBits);
    for (uint64_t address = first; address < end; address += 1U << kCoarseHostBits) {
      if (!mark_cell(side.coarse_line(address), SideLayout::coarse_cell, address, size_bit)) return;
    }
    return;
  }
  // As many neighbouring parts of a fine cell as the prefix has /24s.
  const uint32_t parts = (1U << (1U << std::clamp(host_bits - 8, 0, 4))) - 1;
  for (uint64_t address = first; address < end; address += 1U << kFineHostBits) {
    mark_cell(side.fine_line(address), SideLayout::fine_cell, address,
              parts << SideLayout::part_shift(address) | 1U << host_bits);
  }
}

RulesWord RuleSide::shape() const {
  // A roomier summary says "maybe" less often.
  const uint32_t fine_shrink = totals_.wide_shrink - std::min(totals_.wide_shrink, 2U);
  return {totals_.shrink << RulesWord::kShrinkShift | fine_shrink << RulesWord::kFineShrinkShift |
          which_ << RulesWord::kCommitsShift};
}

uint32_t RuleSide::shrink_for(uint32_t rules) const {
  constexpr uint32_t kFewestLines = 32;
  constexpr uint32_t kMostShrink = 14;
  uint32_t shrink = 0;
  while (shrink < kMostShrink && capacity_.rules >> (shrink + 2) >= rules &&
         geometry().prefixes.count >> (shrink + 2) >= kFewestLines) {
    shrink += 2;
  }
  return shrink;
}

void RuleSide::rebuild() {
  std::vector<uint64_t> entries;
  entries.reserve(totals_.rules);
  prefixes().for_each([&](uint64_t entry) { entries.push_back(entry); });
  zero_index();
  totals_.shrink = shrink_for(totals_.rules + 1);
  totals_.wide_shrink = shrink_for(totals_.wide_prefixes + 1);
  totals_.removed_wide_prefixes = 0;
  totals_.has_coarse_marks = false;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (i + kAhead < entries.size()) prefetch(key_in(entries[i + kAhead]));
    // All of them fitted, and do again unless 32 lines in a row are full.
    if (!insert(entries[i])) std::abort();
  }
}

void RuleSide::zero(Region region) {
  std::ranges::fill(memory_.lines(region), Line{});
  for (uint32_t i = 0; i < region.count && !journal_.is_everything; ++i) journal_.add(region.first + i);
}

/// Only what is in use at the present size, since the rest is zero already.
void RuleSide::zero_index() {
  const SideLayout side = layout();
  zero(side.prefixes());
  zero({side.fine_line(0), side.fine_line(~0U) - side.fine_line(0) + 1});
  if (totals_.has_coarse_marks) zero({side.coarse_line(0), geometry().coarse_summary.count});
  if (!serves_ipv6(geometry())) return;
  zero({side.lengths_line(), 1});
  zero(side.sieve(0));
  zero(side.sieve(1));
}

void RuleSide::clear() {
  zero_index();
  if (totals_.ipv6_prefixes != 0) zero(layout().names());
  totals_ = no_rules();
  retired_counts_.reset();
  changes_.reset();
}

uint64_t RuleSide::seal() {
  // Old marks cost lookups, and a table that is far too large wastes the caches.
  const bool is_stale =
      totals_.removed_wide_prefixes > std::max(room(totals_.wide_shrink), totals_.rules / 8) / 2;
  if (is_stale || shrink_for(4 * (totals_.rules + 1)) > totals_.shrink) rebuild();
  const auto flag = [](bool is_set, uint64_t bit) { return is_set ? bit : 0; };
  return (shape().bits & ((1U << RulesWord::kCommitsShift) - 1)) |
         flag(totals_.rules != 0, RulesWord::kAnyRule) |
         flag(prefixes().find(kEveryoneKey).entry != 0, RulesWord::kRuleOnEveryone) |
         flag(totals_.has_coarse_marks, RulesWord::kAnyCoarseRule) |
         flag(totals_.ipv6_prefixes != 0, RulesWord::kAnyIpv6Rule) |
         flag(totals_.count_rules != 0, RulesWord::kAnyCountRule);
}

void RuleSide::copy_from(RuleSide& other) {
  const std::span<Line> to = memory_.lines(side_);
  const std::span<Line> from = memory_.lines(other.side_);
  for (RuleSide* side : {this, &other}) {
    const Journal journal = std::exchange(side->journal_, {.limit = journal_.limit});
    const auto offset = [&](size_t i) { return journal.lines[i] - side->side_.first; };
    if (journal.is_everything) std::memcpy(to.data(), from.data(), from.size_bytes());
    for (size_t i = 0; i < journal.lines.size() && !journal.is_everything; ++i) {
      if (i + kAhead < journal.lines.size()) __builtin_prefetch(&to[offset(i + kAhead)], 1);
      to[offset(i)] = from[offset(i)];
    }
  }
  totals_ = other.totals_;
  retired_counts_.emplace();
  changes_.emplace();
  new_limits_.clear();
}

void RuleSide::clear_new_meters() {
  constexpr uint32_t kPerLine = std::size(Line{}.words);
  for (const uint32_t number : std::exchange(new_limits_, {}))
    store(memory_.line(geometry().rule_meters.first + number / kPerLine)->words[number % kPerLine], 0);
}

std::optional<std::vector<uint64_t>> RuleSide::take_retired_counts() {
  return std::exchange(retired_counts_, std::vector<uint64_t>());
}

std::optional<std::vector<PrefixChange>> RuleSide::take_changes() {
  return std::exchange(changes_, std::vector<PrefixChange>());
}

uint64_t RuleSide::narrowest_around(uint32_t address, uint64_t size) const {
  const RulesWord word = {shape().bits | (totals_.has_coarse_marks ? RulesWord::kAnyCoarseRule : 0)};
  for (uint64_t sizes = candidate_sizes(memory_, word, address) & -size; sizes != 0; sizes &= sizes - 1) {
    if (const uint64_t entry = prefixes().find(prefix_key(address, sizes & -sizes)).entry) return entry;
  }
  return 0;
}

void RuleSide::for_each(const std::function<void(const rules::Rule&, uint64_t)>& visit) const {
  prefixes().for_each([&](uint64_t entry) {
    const uint64_t key = key_in(entry);
    for (uint32_t number = detail_of(entry); number != 0; number = detail(number).next) {
      visit(rule_for(source_of(key), detail(number)), count_key(key, number));
    }
    if (ruling_of(entry) != Ruling::none) {
      visit({.match = {source_of(key)}, .action = action_for(ruling_of(entry))}, count_key(key, 0));
    }
  });
}

const Detail& RuleSide::detail(uint32_t number) const {
  return SideLayout::detail(*memory_.line(layout().detail_line(number)), number);
}

Detail& RuleSide::edit_detail(uint32_t number) {
  journal_.add(layout().detail_line(number));
  return const_cast<Detail&>(detail(number));
}

}  // namespace seawall::filter
