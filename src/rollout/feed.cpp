#include "rollout/feed.hpp"

namespace seawall::rollout {
namespace {

/// Enough to fill a long path, and all that a dead subscriber costs.
constexpr size_t kWindowBytes = size_t{3} << 20;
/// Keeps one turn of the loop short when every subscriber needs a snapshot at once.
constexpr size_t kBurstBytes = size_t{256} << 10;

}  // namespace

void Feed::handle_ask(NodeId from, const wire::Ask& ask) {
  if (!ask.wants_log()) {
    cursors_.erase(from);
    return;
  }
  Cursor& cursor = cursors_[from];
  const Version received{ask.received()};
  if (ask.fresh_start() > cursor.fresh_start) {
    cursor = {.sent = received, .fresh_start = ask.fresh_start(), .awaits_snapshot = true};
  } else if (ask.fresh_start() == 0) {
    cursor.sent = std::max(cursor.sent, received);
    if (cursor.sending && cursor.sending->version <= received && !cursor.repeats) cursor.sending = nullptr;
  }
  pump(from, cursor);
}

void Feed::pump() {
  std::erase_if(cursors_, [&](const auto& entry) { return mesh_.find_peer(entry.first) == nullptr; });
  for (auto& [to, cursor] : cursors_) pump(to, cursor);
}

void Feed::pump(NodeId to, Cursor& cursor) {
  if (cursor.awaits_snapshot) {
    if (archive_.newest() < cursor.sent) return;
    if (archive_.snapshot_version() < cursor.sent) return archive_.fold_up_to(archive_.newest());
    cursor = {.sent = cursor.sent,
              .sending = archive_.snapshot(),
              .fresh_start = cursor.fresh_start,
              .repeats = true};
  }
  for (size_t sent = 0; sent < kBurstBytes && (cursor.sending || cursor.sent < archive_.newest());) {
    if (mesh_.backlog_bytes(to, mesh::Topic::rules) >= kWindowBytes) return;
    if (!cursor.sending) cursor = {cursor.sent, archive_.after(cursor.sent), 0, cursor.fresh_start};
    sent += send_page(to, cursor);
  }
}

size_t Feed::send_page(NodeId to, Cursor& cursor) {
  const Delta& delta = *cursor.sending;
  wire::Page page;
  page.set_version(delta.version.value);
  page.set_is_snapshot(delta.is_snapshot);
  set_roster(page.mutable_roster(), delta.roster);
  page.set_records(delta.pages.records);
  page.set_term(delta.term.value);
  page.set_previous_term(delta.previous_term.value);
  page.set_leader_term(leader_term_.value);
  page.set_index(cursor.next_page);
  if (cursor.next_page < delta.pages.pages.size()) page.set_page(delta.pages.pages[cursor.next_page]);
  if (++cursor.next_page >= delta.pages.pages.size())
    cursor = {.sent = delta.version, .fresh_start = cursor.fresh_start};

  const std::string message = encode(page);
  mesh_.send_message(to, mesh::Topic::rules, as_bytes(message));
  return message.size();
}

}  // namespace seawall::rollout
