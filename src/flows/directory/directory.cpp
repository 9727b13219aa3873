#include "flows/directory/directory.hpp"

#include "flows/directory/changes.hpp"

namespace seawall::flows {

void Directory::apply(const Update& update, Instant now) {
  const RunId id{update.run()};
  Run& run = runs_[id];
  run.gateway = NodeId{update.gateway()};
  if (update.has_ended_ms_ago() && !run.ended)
    run.ended = now - std::chrono::milliseconds(update.ended_ms_ago());
  // Older flows stay in force until the snapshot is whole, so a new session costs no packet.
  if (update.begins_snapshot()) run.unconfirmed = run.flows;
  for (const Change& change : view_changes(update.changes())) {
    if (change.opened != 0) {
      open(id, run, change.flow(), change.cookie);
    } else {
      close(id, run, change.flow(), change.cookie);
    }
  }
  if (update.ends_snapshot() && run.unconfirmed) {
    for (const auto& [flow, cookie] : *run.unconfirmed) close(id, run, flow, cookie);
    run.unconfirmed.reset();
    run.complete = true;
  }
}

void Directory::open(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie) {
  if (run.unconfirmed) run.unconfirmed->erase(flow);
  run.flows.insert_or_assign(flow, cookie);
  observer_(flow, {id, cookie}, true);
  if (run.ended) return;
  for (auto& [other_id, other] : runs_) {
    if (other.ended && other.flows.erase(flow) > 0) observer_(flow, {other_id}, false);
  }
}

void Directory::close(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie) {
  const auto found = run.flows.find(flow);
  if (found == run.flows.end() || found->second != cookie) return;
  run.flows.erase(found);
  observer_(flow, {id, cookie}, false);
}

void Directory::begin_run(NodeId gateway, RunId run, Instant now) {
  if (const Run* known = find_run(run); known != nullptr && known->ended) return;
  end_runs(gateway, now);
  runs_[run].gateway = gateway;
  runs_[run].ended.reset();
}

void Directory::end_runs(NodeId gateway, Instant now) {
  for (auto& [id, run] : runs_) {
    if (run.gateway == gateway && !run.ended) run.ended = now;
  }
}

void Directory::forget(const std::function<bool(RunId, const Run&)>& is_chosen, size_t most) {
  size_t count = 0;
  for (auto next = runs_.begin(); next != runs_.end();) {
    const auto entry = next++;
    auto& [id, run] = *entry;
    if (!is_chosen(id, run)) continue;
    for (auto flow = run.flows.begin(); flow != run.flows.end() && count < most; ++count) {
      const auto [key, cookie] = *flow;
      run.flows.erase(flow++);
      observer_(key, {id, cookie}, false);
    }
    if (run.flows.empty()) runs_.erase(entry);
  }
}

std::optional<Claim> Directory::find(const packet::Flow& flow, std::uint32_t acknowledgement) const {
  // Each run costs a cache miss, and this way they overlap.
  for (const auto& [id, run] : runs_) run.flows.prefetch(flow);
  std::optional<Claim> best;
  for (const auto& [id, run] : runs_) {
    const auto found = run.flows.find(flow);
    if (found == run.flows.end()) continue;
    const Claim claim{id, found->second};
    if (!best || claim.distance_to(acknowledgement) < best->distance_to(acknowledgement)) best = claim;
  }
  return best;
}

const Directory::Run* Directory::find_run(RunId run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second;
}

size_t Directory::size() const {
  size_t count = 0;
  for (const auto& [id, run] : runs_) count += run.flows.size();
  return count;
}

void make_snapshot(const Update& header, const Directory::Flows& flows,
                   const std::function<void(const Update&)>& emit) {
  constexpr size_t kChunkBytes = size_t{1} << 20;
  Update update = header;
  update.set_begins_snapshot(true);
  for (const auto& [flow, cookie] : flows) {
    append_change(*update.mutable_changes(), true, flow, cookie);
    if (update.changes().size() < kChunkBytes) continue;
    emit(update);
    update = header;
  }
  update.set_ends_snapshot(true);
  emit(update);
}

}  // namespace seawall::flows
