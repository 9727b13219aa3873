#include "flows/gateway/shard_roster.hpp"

#include <sys/mman.h>

#include "base/error.hpp"
#include "flows/directory/changes.hpp"
#include "flows/tunnel.hpp"
#include "mesh/lanes.hpp"

namespace seawall::flows {

UniqueFd ShardRoster::spent_cookies(size_t index) {
  UniqueFd& file = spent_cookies_[index];
  if (!file) file.reset(check_errno(::memfd_create("spent-cookies", MFD_CLOEXEC), "make a file in memory"));
  return mesh::duplicate(file.get());
}

bool ShardRoster::belongs_to(size_t index, const packet::Flow& flow) const {
  return lane_of(mesh_, mesh_.self(), flow).lane == mesh::packet_lane(index);
}

bool ShardRoster::has_rival(const packet::Flow& flow) const {
  return std::ranges::any_of(others_.find(flow),
                             [this](const Claim& claim) { return !others_.find_run(claim.run)->ended; });
}

void ShardRoster::handle_lane(const mesh::Peer& peer) {
  if (peer.id != mesh_.self() || !mesh::is_packet_lane(peer.lane)) return;
  const size_t index = mesh::packet_lane_index(peer.lane);
  Shard& shard = shards_[index];
  if (shard.generation != peer.generation) {
    of_the_dead_ += shard.figures.counters();
    shard = {.generation = peer.generation, .spent = shard.spent};
  }
  shard::Orders orders;
  if (!shard.has_started) {
    publisher_.run().flows.for_each([&](const packet::Flow& flow, std::uint32_t cookie) {
      if (!belongs_to(index, flow)) return;
      append_change(*orders.mutable_orphans(), true, flow, cookie);
      if (has_rival(flow)) append_change(*orders.mutable_contested(), true, flow, cookie);
    });
  }
  send_orders(index, std::move(orders));
}

bool ShardRoster::handle_report(const mesh::Peer& from, ByteView payload) {
  if (from.id != mesh_.self() || !mesh::is_packet_lane(from.lane)) return false;
  const size_t index = mesh::packet_lane_index(from.lane);
  const auto report = mesh::decode<shard::Report>(payload);
  if (!report) return false;
  Shard& shard = shards_[index];
  shard.has_started = true;
  if (report->spent_size() == 2) {
    shard.figures = Figures({report->figures().begin(), report->figures().end()});
    shard.spent = {report->spent(0), report->spent(1)};
    shard.lingering = report->lingering();
  }
  if (report->number() <= shard.reported) return false;
  shard.reported = report->number();
  bool has_opened = false;
  for (const Change& change : read_changes(report->changes())) {
    if (!belongs_to(index, change.flow)) continue;
    has_opened |= change.opened;
    change.opened ? publisher_.open(change.flow, change.cookie)
                  : publisher_.close(change.flow, change.cookie);
  }
  return has_opened;
}

void ShardRoster::publish() {
  publisher_.flush();
  for (auto& [index, shard] : shards_) {
    if (std::exchange(shard.published, shard.reported) != shard.reported) send_orders(index);
  }
}

void ShardRoster::make_room(size_t excess) {
  if (excess == 0) return;
  std::uint64_t lingering = 0;
  for (const auto& [index, shard] : shards_) lingering += shard.lingering;
  for (const auto& [index, shard] : shards_) {
    if (shard.lingering == 0) continue;
    shard::Orders orders;
    orders.set_excess((excess * shard.lingering - 1) / lingering + 1);
    send_orders(index, std::move(orders));
  }
}

void ShardRoster::contest(const packet::Flow& flow) {
  const auto cookie = publisher_.run().flows.find(flow);
  if (!cookie) return;
  shard::Orders orders;
  append_change(*orders.mutable_contested(), true, flow, *cookie);
  send_orders(mesh::packet_lane_index(lane_of(mesh_, mesh_.self(), flow).lane), std::move(orders));
}

void ShardRoster::send_orders() {
  for (const auto& [index, shard] : shards_) send_orders(index);
}

void ShardRoster::send_orders(size_t index, shard::Orders orders) {
  const filter::CookieKeys& keys = publisher_.run().keys;
  orders.set_keys(&keys, sizeof keys);
  orders.set_published(shards_.at(index).published);
  mesh_.send_message({mesh_.self(), mesh::packet_lane(index)}, mesh::Topic::flows,
                     as_bytes(orders.SerializeAsString()));
}

size_t ShardRoster::spent_count(size_t key_index) const {
  size_t count = 0;
  for (const auto& [index, shard] : shards_) count += shard.spent[key_index];
  return count;
}

Figures ShardRoster::figures() const {
  Figures sum = of_the_dead_;
  for (const auto& [index, shard] : shards_) sum += shard.figures;
  return sum;
}

}  // namespace seawall::flows
