#include "ledger/recovery.hpp"

#include <algorithm>

namespace seawall::ledger {
namespace {

constexpr Duration kPullTimeout = 5s;
constexpr Duration kRoundPause = 500ms;

}  // namespace

Recovery::Recovery(NodeId self, const Layout& layout, const Head& head, std::uint64_t run)
    : self_(self), layout_(layout), settled_(head.settled_layout() == layout.id()), pulls_(run / 2) {
  for (const NodeId member : layout.members()) {
    if (member == self) continue;
    const auto mark = head.marks().find(member.value);
    sources_[member].position = mark == head.marks().end() ? Mark() : mark->second;
  }
  review();
}

std::vector<std::pair<NodeId, Pull>> Recovery::poll(Instant now) {
  std::vector<std::pair<NodeId, Pull>> pulls;
  for (auto& [id, source] : sources_) {
    if (done_ || now < source.next_pull || source.merged == VOTING) continue;
    if (source.pull == 0) source.pull = ++pulls_;  // a repeat keeps its id, so that a slow page still counts
    source.next_pull = now + kPullTimeout;
    Pull& pull = pulls.emplace_back(id, Pull()).second;
    pull.set_id(source.pull);
    *pull.mutable_from() = source.position;
  }
  return pulls;
}

void Recovery::pull_again(NodeId source) {
  if (sources_.contains(source)) sources_[source].next_pull = {};
}

void Recovery::handle_page(NodeId from, const Gossip& gossip, Instant now) {
  const auto found = sources_.find(from);
  const Page& page = gossip.page();
  if (found == sources_.end() || found->second.pull != page.pull()) return;
  Source& source = found->second;
  source.pull = 0;
  source.next_pull = now;
  source.position.set_run(gossip.end().run());
  source.position.set_entry(page.next_entry());
  if (!source.round || source.round->end.run() != gossip.end().run()) {
    source.round = Round{gossip.end(), page.footing()};
  }
  if (page.next_entry() < source.round->end.entry()) return;

  source.merged = std::max(source.merged.value_or(UNSETTLED), source.round->footing);
  source.round.reset();
  source.next_pull = now + kRoundPause;
  review();
}

bool Recovery::has_merged_enough(Shard shard) const {
  const size_t others = layout_.seat_count() - 1;
  size_t settled = 0;
  size_t voting = 0;
  for (size_t seat = 0; seat < layout_.seat_count(); ++seat) {
    const auto source = sources_.find(layout_.voter(seat, shard));
    if (source == sources_.end()) continue;
    settled += source->second.merged >= SETTLED ? 1 : 0;
    voting += source->second.merged == VOTING ? 1 : 0;
  }
  // Every majority that included us has a member among any `overlap` of the others. Voters that have
  // themselves just started may have lost the same vote, so only all of them together will do.
  const size_t overlap = layout_.seat_count() - layout_.majority() + 1;
  return others == 0 ? settled_ : settled == others || voting >= overlap;
}

void Recovery::review() {
  // In a new mesh, or after the layout has changed, any member may hold any key.
  const bool merged_all = awaited().empty();
  done_ = true;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (!layout_.votes_on(self_, shard)) continue;
    ready_[shard] = merged_all || has_merged_enough(shard);
    done_ &= ready_[shard];
  }
}

std::vector<NodeId> Recovery::awaited() const {
  std::vector<NodeId> awaited;
  for (const auto& [id, source] : sources_) {
    if (!source.merged) awaited.push_back(id);
  }
  return awaited;
}

}  // namespace seawall::ledger
