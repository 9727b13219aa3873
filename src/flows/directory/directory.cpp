#include "flows/directory/directory.hpp"

#include "flows/directory/changes.hpp"

namespace seawall::flows {

namespace {

constexpr size_t kFetchedAhead = 8;

void extend_tail(Directory::Run& run, const Update& update, Instant now) {
  if (!run.is_whole() || update.begins_snapshot() || update.position() <= run.position)
    return run.tail.clear();
  run.tail.push_back({run.position, now, update.changes()});
  while (now - run.tail.front().arrived > Directory::kTail) run.tail.pop_front();
}

}  // namespace

void Directory::apply(const Update& update, Instant now) {
  const RunId id{update.run()};
  Run& run = runs_[id];
  run.gateway = NodeId{update.gateway()};
  if (update.has_ended_ms_ago() && !run.ended)
    run.ended = now - std::chrono::milliseconds(update.ended_ms_ago());
  run.is_bequeathed |= update.is_bequeathed() && run.ended;
  extend_tail(run, update, now);
  run.position = update.position();
  if (const auto& halves = update.keys().halves(); halves.size() == 4) {
    run.keys = {{{halves[0], halves[1]}, {halves[2], halves[3]}}, update.keys().signing() & 1};
  }
  // Older flows stay in force until the snapshot is whole, so a new session costs no packet.
  if (update.begins_snapshot()) run.unconfirmed = run.flows;
  const bool any_ended =
      std::ranges::any_of(runs_, [](const auto& one) { return one.second.ended.has_value(); });
  const std::vector<Change> changes = read_changes(update.changes());
  for (size_t index = 0, fetched = 0; index < changes.size(); ++index) {
    for (; fetched < std::min(index + kFetchedAhead, changes.size()); ++fetched) {
      run.flows.prefetch(changes[fetched].flow);
      holders_.prefetch(changes[fetched].flow);
    }
    const Change& change = changes[index];
    if (change.opened) {
      open(id, run, change.flow, change.cookie, any_ended);
    } else {
      close(id, run, change.flow, change.cookie);
    }
  }
  if (update.ends_snapshot() && run.unconfirmed) {
    run.unconfirmed->for_each(
        [&](const packet::Flow& flow, std::uint32_t cookie) { close(id, run, flow, cookie); });
    run.unconfirmed.reset();
    run.complete = true;
    if (std::exchange(run.awaited, false) && !run.ended) settle_succession(run.gateway);
  }
}

// An heir takes every flow. If some are left, it has died, and this run has started afresh.
void Directory::settle_succession(NodeId gateway) {
  for (auto& [id, run] : runs_) {
    if (run.gateway != gateway) continue;
    run.may_be_bequeathed = false;
    run.is_bequeathed &= run.flows.empty();
  }
}

void Directory::open(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie, bool any_ended) {
  if (run.unconfirmed) run.unconfirmed->erase(flow);
  // A late copy of a run may still list the connections that its successor has taken over.
  const auto has_inherited = [&](const Claim& claim) {
    return claim.cookie == cookie && !runs_.at(claim.run).ended;
  };
  if (run.ended && std::ranges::any_of(find(flow), has_inherited)) return;
  if (run.flows.set(flow, cookie)) holders_.add(flow, id);
  observer_(flow, {id, cookie}, true);
  if (run.ended || !any_ended) return;
  for (const Claim& claim : find(flow)) {
    Run& other = runs_.at(claim.run);
    if (other.ended && other.flows.erase(flow)) note_removal(flow, {claim.run});
  }
}

void Directory::close(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie) {
  if (run.flows.erase(flow, cookie)) note_removal(flow, {id, cookie});
}

void Directory::note_removal(const packet::Flow& flow, const Claim& claim) {
  holders_.remove(flow, claim.run);
  observer_(flow, claim, false);
}

void Directory::begin_session(NodeId gateway, RunId run, Instant now) {
  for (auto& [id, other] : runs_) other.may_be_bequeathed |= other.gateway == gateway && !other.ended;
  end_runs(gateway, now, run);
  runs_[run].may_be_bequeathed = false;
  runs_[run].gateway = gateway;
  runs_[run].awaited = true;
  runs_[run].ended.reset();  // if it has retired, its snapshot will say so
}

void Directory::end_runs(NodeId gateway, Instant now, RunId but) {
  for (auto& [id, run] : runs_) {
    if (run.gateway == gateway && id != but && !run.ended) run.ended = now;
  }
}

void Directory::end_successions(Instant now) {
  for (auto& [id, run] : runs_) {
    run.is_bequeathed &= run.ended && now - *run.ended < kSuccession;
    run.may_be_bequeathed &= run.ended && now - *run.ended < kDoubt;
  }
}

void Directory::forget(const std::function<bool(RunId, const Run&)>& is_chosen, size_t most, bool with_runs) {
  std::multimap<Instant, RunId> by_end;
  for (const auto& [id, run] : runs_) {
    if (is_chosen(id, run)) by_end.emplace(run.ended.value_or(Instant::max()), id);
  }
  size_t count = 0;
  for (const auto& [end, id] : by_end) {
    if (count == most) return;
    Run& run = runs_.at(id);
    count +=
        run.flows.erase_some(most - count, [this, id = id](const packet::Flow& flow, std::uint32_t cookie) {
          note_removal(flow, {id, cookie});
        });
    if (with_runs && run.flows.empty()) runs_.erase(id);
  }
}

Claims Directory::find(const packet::Flow& flow) const {
  // A table's control byte and its slot each cost a cache miss, and a prefetch makes them overlap.
  holders_.prefetch(flow);
  Claims claims;
  const auto range = holders_.find(flow);
  if (!range) return claims;
  for (auto run = runs_.lower_bound(range->first); run != runs_.end() && run->first <= range->last; ++run) {
    run->second.flows.prefetch(flow);
    if (const auto cookie = run->second.flows.find(flow)) claims.push_back({run->first, *cookie});
  }
  return claims;
}

const Directory::Run* Directory::find_run(RunId run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second;
}

std::vector<RunId> Directory::runs_of(NodeId gateway, RunId but) const {
  std::vector<RunId> found;
  for (const auto& [id, run] : runs_) {
    if (run.gateway == gateway && id != but) found.push_back(id);
  }
  std::ranges::sort(found, {}, [this](RunId id) { return runs_.at(id).ended.value_or(Instant::max()); });
  return found;
}

size_t Directory::size() const {
  size_t count = 0;
  for (const auto& [id, run] : runs_) count += run.flows.size();
  return count;
}

Update describe_run(RunId id, const Directory::Run& run, Instant now) {
  Update update;
  update.set_run(id.value);
  update.set_gateway(run.gateway.value);
  update.set_position(run.position);
  update.set_is_bequeathed(run.is_bequeathed);
  if (run.ended)
    update.set_ended_ms_ago(static_cast<std::uint32_t>(std::max(0.0, to_milliseconds(now - *run.ended))));
  return update;
}

void add_keys(Update& update, const filter::CookieKeys& keys) {
  for (const filter::CookieKey& key : keys.keys) {
    update.mutable_keys()->add_halves(key.low);
    update.mutable_keys()->add_halves(key.high);
  }
  update.mutable_keys()->set_signing(keys.signing);
}

std::optional<Update> make_catch_up(RunId id, const Directory::Run& run, std::uint64_t after, Instant now) {
  const auto later = std::ranges::upper_bound(run.tail, after, {}, &Directory::Step::after);
  if (later == run.tail.begin()) return std::nullopt;
  Update update = describe_run(id, run, now);
  add_keys(update, run.keys);
  update.set_ends_snapshot(true);
  // Some of the first step's changes may be known already. To repeat them in order does no harm.
  for (auto step = std::prev(later); step != run.tail.end(); ++step)
    update.mutable_changes()->append(step->changes);
  return update;
}

void make_snapshot(RunId id, const Directory::Run& run, Instant now,
                   const std::function<void(const Update&)>& emit) {
  constexpr size_t kChunkBytes = size_t{1} << 20;
  const Update header = describe_run(id, run, now);
  Update update = header;
  add_keys(update, run.keys);
  update.set_begins_snapshot(true);
  run.flows.for_each([&](const packet::Flow& flow, std::uint32_t cookie) {
    append_change(*update.mutable_changes(), true, flow, cookie);
    if (update.changes().size() < kChunkBytes) return;
    emit(update);
    update = header;
  });
  update.set_ends_snapshot(true);
  emit(update);
}

}  // namespace seawall::flows
