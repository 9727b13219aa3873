#include "admission/shard_end.hpp"

#include "node/shard_node.hpp"

namespace seawall::admission {

using Access = ipc::SharedMemory::Access;

ShardEnd::ShardEnd(node::ShardNode& node, std::function<void(std::uint64_t)> on_eviction)
    : ShardEnd(node, std::move(on_eviction), node.channel().await(ipc::Subject::admission).descriptors) {}

ShardEnd::ShardEnd(node::ShardNode& node, std::function<void(std::uint64_t)> on_eviction,
                   std::vector<UniqueFd> memory)
    : node_(node),
      index_(node.id().index),
      on_eviction_(std::move(on_eviction)),
      counts_memory_(std::move(memory.at(0)), Access::write),
      sources_memory_(std::move(memory.at(1))),
      allowance_memory_(std::move(memory.at(2))),
      counts_(*reinterpret_cast<Counts*>(counts_memory_.bytes().data())),
      shard_(node.loop(), index_, counts_, Sources(sources_memory_.bytes())) {
  node.channel().on_receive(ipc::Subject::admission, std::bind_front(&ShardEnd::receive, this));
}

bool ShardEnd::admit_connection(const IpAddress& client, bool exempt) {
  return std::cmp_less(counts_[Counts::kConnections], node_.config().gateway.max_connections) &&
         shard().admit_connection(source_of(client), exempt, Clock::now());
}

void ShardEnd::on_opened(std::uint64_t connection, const IpAddress& client) {
  counts_.add(index_, Counts::kConnections, 1);
  shard().open(connection, source_of(client));
}

void ShardEnd::on_closed(std::uint64_t connection) {
  counts_.add(index_, Counts::kConnections, -1);
  shard().close(connection);
}

void ShardEnd::wake() {
  is_busy_ = true;
  send(take_up_allowance(Clock::now()).value_or(Summary()));
}

void ShardEnd::receive(const ipc::Message& message) {
  if (!message.bytes.empty()) return on_eviction_(ipc::from_bytes<std::uint64_t>(message.bytes));
  if (!is_busy_ || !allowances_.has_news()) return;
  const Instant now = Clock::now();
  const std::optional<Summary> summary = take_up_allowance(now);
  is_busy_ = summary || shard_.next_wake(now) || allowances_.has_news();
  if (summary || !is_busy_) send(summary);
}

std::optional<Summary> ShardEnd::take_up_allowance(Instant now) {
  const auto bytes = allowances_.read_news();
  if (!bytes) return std::nullopt;
  std::optional<Summary> summary = shard_.allow(decode_allowance(as_bytes(*bytes)).value(), now);
  shard_.schedule(now);
  return summary;
}

void ShardEnd::send(const std::optional<Summary>& summary) {
  std::string message(ipc::bytes_of<SummaryHead>(shard_.counters()));
  if (summary) message += as_text(encode(*summary));
  node_.channel().send(ipc::Subject::admission, message);
}

}  // namespace seawall::admission
