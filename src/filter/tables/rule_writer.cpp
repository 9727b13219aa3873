#include "filter/tables/rule_writer.hpp"

#include <atomic>

#include "base/error.hpp"

namespace seawall::filter {
namespace {

/// A rule can have several cells, since it takes any that is freed before its own.
template <class Visit>
void for_each_cell(State& state, uint64_t key, Visit visit) {
  for (uint32_t step = 0; step < kMaxProbes; ++step) {
    if (CountCell& cell = count_cell(state, key, step); load(cell.rule) == key) visit(cell);
  }
}

}  // namespace

RuleWriter::RuleWriter(Memory memory, rules::Capacity capacity)
    : memory_(memory),
      capacity_(capacity),
      sides_{{{memory, 0, capacity}, {memory, 1, capacity}}},
      atlas_(memory, capacity) {}

void RuleWriter::stage(std::span<const rules::Change> changes) {
  constexpr size_t kAhead = 8;
  for (size_t i = 0; i < changes.size() + kAhead; ++i) {
    if (i < changes.size() && is_served(changes[i].rule.match.source)) {
      idle().prefetch(changes[i].rule.match.source);
    }
    if (i >= kAhead) apply(changes[i - kAhead]);
  }
}

bool RuleWriter::is_served(const Prefix& source) const {
  return source.address().is_v4() || serves_ipv6(memory_.state().geometry);
}

void RuleWriter::apply(const rules::Change& change) {
  const rules::Match& match = change.rule.match;
  if (!is_served(match.source)) return;
  if (!waiting_.empty()) waiting_.erase(match);
  if (change.remove) {
    idle().remove(match);
  } else if (!idle().put(change.rule)) {
    waiting_.emplace(match, change.rule);
  }
}

void RuleWriter::reset() {
  waiting_.clear();
  idle().clear();
}

void RuleWriter::commit(rules::Version version) {
  RuleSide& next = idle();
  RuleSide& previous = sides_[side_in_force()];
  rules::Capacity left_out{0, 0};
  for (const auto& [match, rule] : std::exchange(waiting_, {})) {
    if (next.put(rule)) continue;
    ++left_out.rules;
    if (!rule.is_plain()) ++left_out.detailed_rules;
  }
  if (left_out.rules > 0) {
    refused_ = {next.used().rules + left_out.rules, next.used().detailed_rules + left_out.detailed_rules};
    next.copy_from(previous);
    throw Error(
        "rule version {} does not fit this site's tables, which hold {} rules, {} with conditions or a rate, "
        "and {} on one prefix",
        version.value, capacity_.rules, capacity_.detailed_rules, kMaxDetailsOnOnePrefix);
  }

  const uint64_t commits = rules_in_force(memory_.state()).commits() + 1;
  std::atomic_ref word(memory_.state().rules);
  word.exchange(commits << RulesWord::kCommitsShift | next.seal());
  version_ = version;
  next.clear_new_meters();
  forget_counts(next.take_retired_counts());
  // A packet that is still reading the atlas or the previous side notices the commit, and looks again.
  if (atlas_.follow(next, next.take_changes())) word.fetch_or(RulesWord::kAtlasIsCurrent);
  previous.copy_from(next);
}

void RuleWriter::forget_counts(const std::optional<std::vector<uint64_t>>& keys) {
  const auto release = [](CountCell& cell) {
    store(cell.packets, 0);
    store(cell.rule, 0);
  };
  if (!keys) {
    for (CountCell& cell : memory_.state().scratch.counts) release(cell);
    return;
  }
  for (const uint64_t key : *keys) for_each_cell(memory_.state(), key, release);
}

void RuleWriter::for_each(const std::function<void(const rules::Rule&)>& visit) const {
  in_force().for_each([&](const rules::Rule& rule, uint64_t /*count_key*/) { visit(rule); });
}

std::vector<RuleCount> RuleWriter::counts() const {
  std::vector<RuleCount> counts;
  if (!rules_in_force(memory_.state()).has(RulesWord::kAnyCountRule)) return counts;
  in_force().for_each([&](const rules::Rule& rule, uint64_t key) {
    if (rule.action != rules::Action::count) return;
    uint64_t packets = 0;
    for_each_cell(memory_.state(), key, [&](const CountCell& cell) { packets += load(cell.packets); });
    if (packets != 0) counts.push_back({rule, packets});
  });
  return counts;
}

}  // namespace seawall::filter
