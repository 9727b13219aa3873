#include "rollout/installer.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::rollout {
namespace {

constexpr size_t kSliceRecords = 2 * rules::kPageRecords;
/// Versions that come faster than this share a switch.
constexpr Duration kRestAfterSwitch = 20ms;
/// After a failure. The pause doubles, since the newest rules may not fit either.
constexpr Duration kFirstRetryPause = 200ms;
constexpr Duration kLongestRetryPause = 8s;

}  // namespace

void Installer::add(DeltaPtr delta) {
  if (delta->is_snapshot) {
    queue_.clear();
    next_page_ = 0;
    needs_snapshot_ = false;
    retry_at_ = Instant::max();
  }
  if (!needs_snapshot_) queue_.push_back(std::move(delta));
}

std::optional<Instant> Installer::next_work() const {
  return queue_.empty() ? std::nullopt : std::optional(rest_until_);
}

bool Installer::take_wish_for_snapshot(Instant now) {
  if (now < retry_at_) return false;
  retry_at_ = Instant::max();
  return true;
}

DeltaPtr Installer::work(Instant now) {
  if (now < rest_until_) return nullptr;
  try {
    DeltaPtr whole = stage_slice();
    if (!whole) return nullptr;
    if (queue_.empty()) rest_until_ = now + kRestAfterSwitch;
    hooks_.commit(whole->version);
    retry_pause_ = {};
    return whole;
  } catch (const Error& error) {
    // The filter has dropped what was staged, so later changes would make a version that never existed.
    spdlog::error("{}; this site will ask for the newest rules afresh", error.what());
    queue_.clear();
    needs_snapshot_ = true;
    retry_pause_ = std::clamp(2 * retry_pause_, kFirstRetryPause, kLongestRetryPause);
    retry_at_ = now + retry_pause_;
    return nullptr;
  }
}

DeltaPtr Installer::stage_slice() {
  DeltaPtr whole;
  for (size_t staged = 0; !queue_.empty(); queue_.pop_front()) {
    const Delta& delta = *queue_.front();
    // A version that would not end in this slice must not keep those before it waiting.
    if (whole && staged + delta.pages.records > kSliceRecords) break;
    if (delta.is_snapshot && next_page_ == 0) hooks_.reset();
    while (next_page_ < delta.pages.pages.size()) {
      if (!whole && staged >= kSliceRecords) return nullptr;
      stage_page(delta);
      staged += changes_.size();
    }
    next_page_ = 0;
    whole = queue_.front();
  }
  return whole;
}

void Installer::stage_page(const Delta& delta) {
  rules::PageReader reader(std::span(delta.pages.pages).subspan(next_page_, 1));
  changes_.clear();
  while (const rules::Record* change = reader.next()) {
    if (!change->request) changes_.push_back({change->rule, change->remove});
  }
  hooks_.stage(changes_);
  ++next_page_;
}

}  // namespace seawall::rollout
