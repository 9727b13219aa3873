#include "rollout/subscriber.hpp"

namespace seawall::rollout {

bool Subscriber::heeds(store::Term leader) {
  leader_ = std::max(leader_, leader);
  return !precedes(leader, leader_);
}

DeltaPtr Subscriber::handle_page(NodeId from, wire::Page page) {
  const Version version{page.version()};
  const store::Term term{page.term()};
  const store::Term previous_term{page.previous_term()};
  const bool follows =
      page.is_snapshot()
          ? version >= (awaits_snapshot_ ? received_ : received_.next()) && !precedes(term, term_)
          : !awaits_snapshot_ && version == received_.next() && !conflict(previous_term, term_);
  if (!heeds({page.leader_term()}) || !follows) return nullptr;
  if (page.index() == 0) {
    incomplete_[from] = {version, page.is_snapshot(), to_roster(page.roster()), {.records = page.records()},
                         term,    previous_term};
  }
  const auto entry = incomplete_.find(from);
  if (entry == incomplete_.end()) return nullptr;
  Delta& delta = entry->second;
  auto& [pages, records] = delta.pages;
  if (delta.version != version || delta.term != term || delta.is_snapshot != page.is_snapshot() ||
      page.index() != pages.size()) {
    return nullptr;
  }
  ++pages_taken_;
  if (records > 0) pages.push_back(std::move(*page.mutable_page()));
  if (pages.size() * rules::kPageRecords < records) return nullptr;

  auto whole = std::make_shared<Delta>(std::move(delta));
  received_ = version;
  term_ = term;
  awaits_snapshot_ = false;
  std::erase_if(incomplete_, [&](const auto& other) { return other.second.version <= received_; });
  return whole;
}

wire::Ask make_ask(const mesh::Mesh& mesh, Instant now) {
  wire::Ask ask;
  ask.set_run(mesh.run().value);
  ask.set_sent_ns(std::chrono::nanoseconds(now.time_since_epoch()).count());
  return ask;
}

std::optional<Instant> asked_at(const wire::Answer& answer, const mesh::Mesh& mesh) {
  if (answer.run() != mesh.run().value || answer.sent_ns() == 0) return std::nullopt;
  return Instant(std::chrono::nanoseconds(answer.sent_ns()));
}

wire::Answer vouch_for(const wire::Ask& ask) {
  wire::Answer answer;
  answer.set_run(ask.run());
  answer.set_sent_ns(ask.sent_ns());
  return answer;
}

}  // namespace seawall::rollout
