#include "admission/shard_end.hpp"

#include "node/shard_node.hpp"

namespace seawall::admission {

using Access = ipc::SharedMemory::Access;

ShardEnd::ShardEnd(node::ShardNode& node, OnEviction on_eviction)
    : ShardEnd(node, std::move(on_eviction), node.channel().await(ipc::Subject::admission).descriptors) {}

ShardEnd::ShardEnd(node::ShardNode& node, OnEviction on_eviction, std::vector<UniqueFd> memory)
    : node_(node),
      index_(node.id().index),
      on_eviction_(std::move(on_eviction)),
      counts_memory_(std::move(memory.at(0)), Access::write),
      histories_memory_(std::move(memory.at(1))),
      allowance_memory_(std::move(memory.at(2))),
      unread_memory_(std::move(memory.at(3)), Access::write),
      counts_(*reinterpret_cast<Counts*>(counts_memory_.bytes().data())),
      recorded_unread_(
          reinterpret_cast<UnreadFile::Memory*>(unread_memory_.bytes().data())->shards.at(index_).count),
      shard_(node.loop(), index_, counts_, Histories(histories_memory_.bytes())),
      next_continued_(node.loop(), [this](Instant now) { settle_continued(now); }) {
  node.channel().on_receive(ipc::Subject::admission, std::bind_front(&ShardEnd::receive, this));
}

bool ShardEnd::admit_connection(const IpAddress& client, bool exempt) {
  const Instant now = Clock::now();
  shard().note_input_lag(node_.mesh().input_lag(now));
  return has_room() && shard_.admit_connection(source_for(client, now), exempt, now) &&
         (exempt || !must_leave_room(client));
}

bool ShardEnd::has_room() const {
  return std::cmp_less(counts_[Counts::kConnections], node_.config().gateway.max_connections);
}

bool ShardEnd::must_leave_room(const IpAddress& client) const {
  return shard_.must_leave_room(source_for(client, Clock::now()), node_.config().gateway.max_connections);
}

void ShardEnd::spare(std::span<const std::uint64_t> connections, Instant until) {
  std::string message(ipc::bytes_of(Note{Note::Kind::spare}));
  message += ipc::bytes_of(until);
  for (const std::uint64_t connection : connections) message += ipc::bytes_of(connection);
  node_.channel().send(ipc::Subject::admission, message);
}

// The next connection could take no detour, so the sites must not wait for a tick to hear of it.
void ShardEnd::on_link_admitted(size_t service) {
  if (!counts_.has_used_its_places(service)) return;
  std::string message(ipc::bytes_of(Note{Note::Kind::filling}));
  message += ipc::bytes_of(service);
  node_.channel().send(ipc::Subject::admission, message);
}

void ShardEnd::settle_continued(Instant now) {
  for (; !continued_.empty() && continued_.front().first <= now; continued_.pop_front()) {
    if (Permit* permit = continued_.front().second) permit->report_read();
  }
  if (!continued_.empty()) next_continued_.set(continued_.front().first);
}

void ShardEnd::wake() {
  is_busy_ = true;
  send_summary(take_up_allowance(Clock::now()).value_or(Summary()));
}

void ShardEnd::receive(const ipc::Message& message) {
  switch (const auto order = ipc::from_bytes<Order>(message.bytes); order.kind) {
    case Order::Kind::tick:
      return tick();
    case Order::Kind::evict:
    case Order::Kind::evict_in_a_hurry:
      return on_eviction_(order.number, order.kind == Order::Kind::evict_in_a_hurry);
    case Order::Kind::release:
      if (auto lost = lost_.extract(order.number)) lost.mapped().settle();
  }
}

void ShardEnd::tick() {
  if (!is_busy_ || !allowances_.has_news()) return;
  const Instant now = Clock::now();
  shard_.note_input_lag(node_.mesh().input_lag(now));
  const std::optional<Summary> summary = take_up_allowance(now);
  is_busy_ = summary || shard_.next_wake(now) || allowances_.has_news();
  if (summary || !is_busy_) send_summary(summary);
}

std::optional<Summary> ShardEnd::take_up_allowance(Instant now) {
  const auto bytes = allowances_.read_news();
  if (!bytes) return std::nullopt;
  std::optional<Summary> summary = shard_.allow(decode_allowance(as_bytes(*bytes)).value(), now);
  shard_.schedule(now);
  return summary;
}

void ShardEnd::send_summary(const std::optional<Summary>& summary) {
  std::string message(ipc::bytes_of(Note()));
  if (summary) message += as_text(encode(*summary));
  node_.channel().send(ipc::Subject::admission, message);
}

void ShardEnd::send(const Note& note) {
  node_.channel().send(ipc::Subject::admission, ipc::bytes_of(note));
}

}  // namespace seawall::admission
