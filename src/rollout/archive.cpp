#include "rollout/archive.hpp"

#include <spdlog/spdlog.h>

#include <cassert>

#include "base/error.hpp"

namespace seawall::rollout {
namespace {

constexpr size_t kLeastWeightToCompact = 20'000;

/// In records. Even an empty version costs a message and a key.
size_t weight_of(const Delta& delta) {
  return delta.pages.records + 100;
}

}  // namespace

DeltaPtr fold(const std::vector<DeltaPtr>& deltas) {
  std::vector<const rules::Pages*> layers;
  layers.reserve(deltas.size());
  for (const DeltaPtr& delta : deltas) layers.push_back(&delta->pages);
  try {
    return std::make_shared<Delta>(deltas.back()->version, true, deltas.back()->roster, rules::merge(layers),
                                   deltas.back()->term);
  } catch (const Error& error) {
    spdlog::error("cannot compact the rule log: {}", error.what());
    return nullptr;
  }
}

void Archive::append(DeltaPtr delta) {
  if (delta->is_snapshot) {
    snapshot_ = std::move(delta);
    log_.clear();
    weight_ = 0;
    return;
  }
  assert(delta->version == newest().next());
  weight_ += weight_of(*delta);
  log_.push_back(std::move(delta));
}

void Archive::compact(Version limit, std::function<void(const DeltaPtr&)> on_done) {
  start_snapshot(limit, std::max(snapshot_->pages.records, kLeastWeightToCompact), std::move(on_done));
}

void Archive::fold_up_to(Version version) {
  if (snapshot_->version < version) start_snapshot(version, 1, nullptr);
}

void Archive::start_snapshot(Version limit, size_t least_weight,
                             std::function<void(const DeltaPtr&)> on_done) {
  if (compacting_ || weight_ < least_weight) return;
  std::vector<DeltaPtr> deltas = {snapshot_};
  size_t weight = 0;
  for (const DeltaPtr& delta : log_) {
    if (delta->version <= snapshot_->version || delta->version > limit) continue;
    deltas.push_back(delta);
    weight += weight_of(*delta);
  }
  if (weight < least_weight) return;

  compacting_ = true;
  auto folded = std::make_shared<DeltaPtr>();
  background_([folded, deltas = std::move(deltas)] { *folded = fold(deltas); },
              lifetime_.guard([this, folded, on_done = std::move(on_done)] {
                if (!*folded) return;  // It would only fail again.
                compacting_ = false;
                if ((*folded)->version <= snapshot_->version) return;
                install(*folded);
                if (on_done) on_done(snapshot_);
              }));
}

void Archive::install(DeltaPtr snapshot) {
  while (log_.front()->version <= snapshot_->version) log_.pop_front();
  snapshot_ = std::move(snapshot);
  weight_ = 0;
  for (const DeltaPtr& delta : log_) {
    if (delta->version > snapshot_->version) weight_ += weight_of(*delta);
  }
}

DeltaPtr Archive::after(Version version) const {
  if (version >= newest()) return nullptr;
  const bool starts_afresh = version == Version{} && snapshot_->version > version;
  if (starts_afresh || log_.empty() || version.next() < log_.front()->version) return snapshot_;
  return log_[version.next().value - log_.front()->version.value];
}

std::vector<DeltaPtr> Archive::layers() const {
  std::vector<DeltaPtr> deltas = {snapshot_};
  std::ranges::copy_if(log_, std::back_inserter(deltas),
                       [this](const DeltaPtr& delta) { return delta->version > snapshot_->version; });
  return deltas;
}

size_t Archive::bytes() const {
  size_t bytes = snapshot_->pages.bytes();
  for (const DeltaPtr& delta : log_) bytes += delta->pages.bytes();
  return bytes;
}

}  // namespace seawall::rollout
