#include "filter/tables/rule_side.hpp"

#include <algorithm>
#include <cstring>

#include "rules/reference_matcher.hpp"

namespace seawall::filter {
namespace {

static_assert(kMaxDetailsOnOnePrefix == rules::kMaxRulesOnOnePrefix);

constexpr uint64_t kEveryoneKey = uint64_t{1} << 32;
constexpr int kCoarseHostBits = 16;
constexpr int kFineHostBits = 12;

constexpr uint64_t key_in(uint64_t entry) {
  return entry >> kPrefixValueBits;
}

constexpr bool has_rules(uint64_t entry) {
  return detail_of(entry) != 0 || ruling_of(entry) != Ruling::none;
}

void zero(std::span<Line> lines) {
  std::memset(lines.data(), 0, lines.size_bytes());
}

}  // namespace

void RuleSide::Journal::add(uint32_t line) {
  if (lines.size() == limit) is_everything = true;
  if (!is_everything) lines.push_back(line);
}

RuleSide::RuleSide(Memory memory, uint32_t which, rules::Capacity capacity)
    : memory_(memory),
      side_(geometry().rule_sides[which]),
      capacity_(capacity),
      journal_{.limit = side_.count / 2},
      prefixes_(memory, on_side(side_.first, geometry().prefixes), {&journal_, side_.first}) {}

void RuleSide::prefetch(uint64_t key) const {
  prefixes_.prefetch(key);
  __builtin_prefetch(&cell_at(geometry().fine_summary, fine_cell(geometry(), address_of(key))), 1);
  __builtin_prefetch(&cell_at(geometry().coarse_summary, coarse_cell(address_of(key))), 1);
}

bool RuleSide::put(uint64_t key, const rules::Rule& rule) {
  const Prefixes::Place place = prefixes_.find(key);
  const uint64_t rest = without(key << kPrefixValueBits | place.entry, rule.match.conditions);
  const std::optional<uint64_t> entry = with(rest, rule);
  if (write_back(place, entry.value_or(rest))) return entry.has_value();
  without(*entry, rule.match.conditions);
  return false;
}

void RuleSide::remove(uint64_t key, const rules::Conditions& conditions) {
  const Prefixes::Place place = prefixes_.find(key);
  if (place.entry != 0) write_back(place, without(place.entry, conditions));
}

bool RuleSide::write_back(const Prefixes::Place& place, uint64_t entry) {
  if (place.entry == 0) {
    if (!has_rules(entry)) return true;
    mark(key_in(entry));
    return prefixes_.insert(entry);
  }
  if (has_rules(entry)) {
    prefixes_.overwrite(place, entry);
  } else {
    prefixes_.erase(place);
    ++totals_.removed_prefixes;
  }
  return true;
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
  if (key == kEveryoneKey) return;
  const int host_bits = host_bits_of(key);
  const uint64_t first = address_of(key);
  const uint64_t end = first + (uint64_t{1} << host_bits);
  if (host_bits >= kCoarseHostBits) {
    const uint32_t size_bit = 1U << (host_bits - kCoarseHostBits);
    if ((cell_at(geometry().coarse_summary, coarse_cell(first)) & size_bit) != 0) return;
    for (uint64_t address = first; address < end; address += 1U << kCoarseHostBits) {
      mark_cell(geometry().coarse_summary, coarse_cell(address), size_bit);
    }
    return;
  }
  // As many neighbouring parts of a fine cell as the prefix has /24s.
  const uint32_t parts = (1U << (1U << std::clamp(host_bits - 8, 0, 4))) - 1;
  for (uint64_t address = first; address < end; address += 1U << kFineHostBits) {
    mark_cell(geometry().fine_summary, fine_cell(geometry(), address),
              parts * fine_part_bit(address) | 1U << host_bits);
    mark_cell(geometry().coarse_summary, coarse_cell(address), coarse_part_bit(address));
  }
}

void RuleSide::mark_cell(Region summary, uint32_t cell, uint32_t bits) {
  uint32_t& marks = cell_at(summary, cell);
  if ((marks & bits) == bits) return;
  marks |= bits;
  journal_.add(summary.first + cell / kCellsPerLine);
}

void RuleSide::rebuild_summaries() {
  journal_.is_everything = true;
  zero(lines(geometry().coarse_summary));
  zero(lines(geometry().fine_summary));
  prefixes_.for_each([this](uint64_t entry) { mark(key_in(entry)); });
  totals_.removed_prefixes = 0;
}

void RuleSide::clear() {
  if (totals_.rules != 0 || totals_.removed_prefixes != 0) {
    journal_.is_everything = true;
    zero(memory_.lines(side_));
  }
  totals_ = {};
  retired_counts_.reset();
}

uint64_t RuleSide::seal() {
  if (totals_.removed_prefixes > capacity_.rules / 2) rebuild_summaries();
  return (totals_.rules != 0 ? kAnyRule : 0) | (totals_.count_rules != 0 ? kAnyCountRule : 0) |
         (prefixes_.find(kEveryoneKey).entry != 0 ? kRuleOnEveryone : 0);
}

void RuleSide::copy_from(RuleSide& other) {
  constexpr size_t kAhead = 8;
  const std::span<Line> to = memory_.lines(side_);
  const std::span<Line> from = memory_.lines(other.side_);
  for (Journal* journal : {&journal_, &other.journal_}) {
    const std::vector<uint32_t>& changed = journal->lines;
    if (journal->is_everything) std::memcpy(to.data(), from.data(), from.size_bytes());
    for (size_t i = 0; i < changed.size() && !journal->is_everything; ++i) {
      if (i + kAhead < changed.size()) __builtin_prefetch(&to[changed[i + kAhead]], 1);
      to[changed[i]] = from[changed[i]];
    }
    *journal = {.limit = journal->limit};
  }
  totals_ = other.totals_;
  retired_counts_.emplace();
}

std::optional<std::vector<uint64_t>> RuleSide::take_retired_counts() {
  return std::exchange(retired_counts_, std::vector<uint64_t>());
}

void RuleSide::for_each(const std::function<void(const rules::Rule&, uint64_t)>& visit) const {
  prefixes_.for_each([&](uint64_t entry) {
    const uint64_t key = key_in(entry);
    for (uint32_t number = detail_of(entry); number != 0; number = detail(number).next) {
      visit(rule_for(prefix_of(key), detail(number)), count_key(key, number));
    }
    if (ruling_of(entry) != Ruling::none) {
      visit({.match = {prefix_of(key)}, .action = action_for(ruling_of(entry))}, count_key(key, 0));
    }
  });
}

uint32_t& RuleSide::cell_at(Region summary, uint32_t cell) const {
  return lines(summary)[cell / kCellsPerLine].cells[cell % kCellsPerLine];
}

const Detail& RuleSide::detail(uint32_t number) const {
  return reinterpret_cast<const Detail*>(lines(geometry().details).data())[number];
}

Detail& RuleSide::edit_detail(uint32_t number) {
  journal_.add(geometry().details.first + number / kDetailsPerLine);
  return const_cast<Detail&>(detail(number));
}

}  // namespace seawall::filter
