#include "store/witnesses.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace seawall::store {

void Witnesses::hear(config::NodeId gateway, Mark mark, Instant asked, Instant now) {
  const Answer answer{asked, mark};
  Answer& latest = answers_.try_emplace(gateway, answer).first->second;
  latest = std::max(latest, answer);
  settle(now);
}

void Witnesses::note_copy(config::NodeId controller, Extent extent, Instant now) {
  copies_[controller] = extent;
  settle(now);
}

void Witnesses::await(Mark mark, Instant began, Instant now, std::function<void(Proof)> done,
                      WriteKind kind) {
  committed_ = std::max(committed_, mark);
  waiting_.emplace(mark, Waiting{began, now, kind, std::move(done)});
  settle(now);
}

void Witnesses::tick(size_t reachable_gateways, Instant now) {
  reachable_ = reachable_gateways;
  settle(now);
}

void Witnesses::abandon() {
  for (const auto& [mark, write] : std::exchange(waiting_, {})) write.done(Proof::none);
}

bool Witnesses::can_confirm(Epoch epoch, size_t serving, Instant now) const {
  // Gateways that answer may still be unable to write.
  const bool is_overdue = !waiting_.empty() && now - waiting_.begin()->second.committed > 2 * kPatience;
  return serving >= copies_needed(epoch) || (reachable_ >= half() && !is_overdue);
}

size_t Witnesses::copies_needed(Epoch epoch) const {
  const size_t may_be_absent = controllers_ - std::min(controllers_, controllers_ / 2 + 1);
  const size_t needed = std::min(controllers_, may_be_absent + 2);
  // The operator has given up on those that have not joined a forced store.
  return epoch.is_forced ? std::clamp<size_t>(copies_of({epoch}), 1, needed) : needed;
}

size_t Witnesses::copies_of(Extent extent) const {
  return std::ranges::count_if(copies_ | std::views::values, [&](const Extent& copy) {
    return copy.epoch == extent.epoch && copy.log.index >= extent.log.index;
  });
}

void Witnesses::settle(Instant now) {
  while (!waiting_.empty()) {
    const auto& [mark, write] = *waiting_.begin();
    // Another term's mark may be of a store that went on without this write.
    const auto covers = [mark](const Answer& answer) {
      return answer.mark.term == mark.term && answer.mark.log >= mark.log;
    };
    const bool is_witnessed = static_cast<size_t>(std::ranges::count_if(answers(), covers)) >= half();
    if (!is_witnessed && reachable_ >= half() && now - write.committed < kPatience) return;
    if (!is_witnessed && write.kind == WriteKind::data &&
        copies_of({mark.epoch, mark.log}) < copies_needed(mark.epoch))
      return;
    const Proof proof =
        is_witnessed && now - write.began < kPatience ? Proof::witnessed : Proof::needs_quorum;
    waiting_.extract(waiting_.begin()).mapped().done(proof);
  }
}

std::vector<Witnesses::Answer> Witnesses::answers() const {
  std::vector<Answer> all;
  for (const config::NodeId gateway : gateways_) {
    if (const auto answer = answers_.find(gateway); answer != answers_.end()) all.push_back(answer->second);
  }
  return all;
}

Term Witnesses::highest_term() const {
  Term highest;
  for (const Answer& answer : answers()) highest = std::max(highest, answer.mark.term);
  return highest;
}

std::optional<Epoch> Witnesses::newest_epoch() const {
  Mark newest;
  for (const Answer& answer : answers()) newest = std::max(newest, answer.mark);
  return newest == Mark{} ? std::nullopt : std::optional(newest.epoch);
}

std::optional<Extent> Witnesses::testimony(Instant stalled_since) const {
  const std::vector<Answer> all = answers();
  const size_t fresh = std::ranges::count_if(all, [&](const Answer& answer) {
    return answer.mark != Mark{} && answer.asked >= stalled_since + kSettling;
  });
  if (2 * fresh <= gateways_.size()) return std::nullopt;
  const Mark newest = std::ranges::max(all, {}, &Answer::mark).mark;
  return Extent{newest.epoch, newest.log};
}

}  // namespace seawall::store
