#include "lab/checks/demand.hpp"

#include <algorithm>
#include <numeric>

#include "lab/checks/limits.hpp"
#include "lab/checks/run.hpp"

namespace seawall::lab::checks {
namespace {

constexpr Duration kStep = 10ms;

std::int64_t step_of(Instant at) {
  return at.time_since_epoch() / kStep;
}

}  // namespace

void DemandCounter::add(const history::Attempt& attempt) {
  ++counts_at(attempt.sent).sent;
  if (is_refusal(attempt)) ++counts_at(attempt.at).refused;
}

void DemandCounter::add(const history::Connection& connection) {
  const bool reset_unheard = connection.ending == history::Ending::reset && connection.bytes_acked == 0;
  if (connection.ending == history::Ending::refused || reset_unheard) ++counts_at(connection.at).refused;
}

void DemandCounter::add(const history::Receipt& receipt) {
  history::Demand& counts = counts_at(receipt.at);
  ++counts.received.at(receipt.origin);
  if (receipt.service > kSlowestAnswer) ++counts.slow[receipt.origin];
  if (receipt.sender != history::Sender::client) ++counts.sent;
}

std::vector<history::Demand> DemandCounter::counts() const {
  std::vector<history::Demand> all;
  all.reserve(counts_.size());
  for (const auto& [step, counts] : counts_) all.push_back(counts);
  return all;
}

history::Demand& DemandCounter::counts_at(Instant at) {
  const auto [entry, fresh] = counts_.try_emplace(step_of(at));
  if (fresh) {
    const std::vector<std::uint32_t> none(origins_);
    entry->second = {.at = Instant(step_of(at) * kStep), .received = none, .slow = none};
  }
  return entry->second;
}

void Tally::add(Instant at, std::uint64_t count) {
  if (totals_.empty()) first_step_ = step_of(at);
  totals_.resize(step_of(at) - first_step_ + 1, totals_.empty() ? 0 : totals_.back());
  totals_.back() += count;
}

std::uint64_t Tally::between(Instant from, Instant until) const {
  return before(step_of(until)) - before(step_of(from));
}

std::uint64_t Tally::peak(Instant from, Instant until) const {
  std::uint64_t most = 0;
  for (std::int64_t end = step_of(from); end <= step_of(until) + 1; ++end)
    most = std::max(most, before(end) - before(end - kCapWindow / kStep));
  return most;
}

std::uint64_t Tally::before(std::int64_t step) const {
  const std::int64_t steps = std::min(step - first_step_, std::ssize(totals_));
  return steps > 0 ? totals_[steps - 1] : 0;
}

Demand::Demand(const std::vector<history::Demand>& counts, size_t origins)
    : received(origins), slow(origins) {
  for (const history::Demand& step : counts) {
    sent.add(step.at, step.sent);
    arrived.add(step.at, std::reduce(step.received.begin(), step.received.end(), step.refused));
    for (size_t origin = 0; origin < origins; ++origin) {
      received[origin].add(step.at, step.received.at(origin));
      slow[origin].add(step.at, step.slow.at(origin));
    }
  }
}

}  // namespace seawall::lab::checks
