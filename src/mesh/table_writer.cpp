#include "mesh/table_writer.hpp"

#include "mesh/lanes.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {

Secret derive_channel_secret(const Secret& session_secret, LaneStart one, LaneStart other) {
  if (other < one) std::swap(one, other);
  const std::array<wire::U64, 4> names{one.address.number(), one.generation, other.address.number(),
                                       other.generation};
  return keyed_hash(session_secret, wire::view(names));
}

TableWriter::TableWriter(const Peer& self, std::uint64_t hash_seed)
    : memory_(sizeof(PeerTable)), table_(table_in<PeerTable>(memory_)) {
  table_.self = self.id;
  table_.role = self.role;
  table_.run = self.run;
  table_.hash_seed = hash_seed;
}

LaneTables TableWriter::open_lane(LaneId lane) {
  close_lane(lane);
  const ipc::SharedMemory& memory = keys_.try_emplace(lane, sizeof(KeyTable)).first->second;
  ++generations_[lane.value];
  auto& keys = table_in<KeyTable>(memory);
  keys.lane = lane;
  for (const auto& [peer, entry] : entries_) {
    for (size_t other = 0; other < entry.generations.size(); ++other) write_key(keys, peer, entry, other);
  }
  set_generations(table_.self, generations_);
  return {duplicate(memory_.fd()), duplicate(memory.fd())};
}

void TableWriter::close_lane(LaneId lane) {
  if (generations_.size() <= lane.value) generations_.resize(lane.value + 1);
  if (keys_.erase(lane) == 0) return;
  ++generations_[lane.value];
  set_generations(table_.self, generations_);
}

bool TableWriter::add_session(NodeId peer, SessionId session, const Secret& secret) {
  remove_session(peer);
  if (free_slots_.empty()) {
    if (table_.slot_count == kMaxSessions) return false;
    free_slots_.push_back(table_.slot_count++);
  }
  const Entry& entry = entries_[peer] = {
      .slot = free_slots_.back(),
      .secret = secret,
      .record = {.serial = ++last_serial_, .keys_version = 1, .session = session, .lane_count = 1}};
  free_slots_.pop_back();
  for (const auto& [own, keys] : keys_) write_key(table_in<KeyTable>(keys), peer, entry, kMainLane.value);
  return true;
}

void TableWriter::remove_session(NodeId peer) {
  const auto found = entries_.extract(peer);
  if (found.empty()) return;
  table_.slots[found.mapped().slot].store({});
  ++table_.version;
  free_slots_.push_back(found.mapped().slot);
}

void TableWriter::publish(const Peer& peer, const Route& route) {
  Entry& entry = entries_.at(peer.id);
  entry.record.peer = peer;
  entry.record.route = route;
  store(entry);
}

void TableWriter::set_generations(NodeId peer, std::span<const std::uint32_t> generations) {
  const auto found = entries_.find(peer);
  if (found == entries_.end() || generations.size() > kMaxLanes) return;
  Entry& entry = found->second;
  entry.generations.resize(std::max(entry.generations.size(), generations.size()));
  entry.record.lane_count = entry.generations.size();
  for (size_t lane = kMainLane.value + 1; lane < generations.size(); ++lane) {
    if (generations[lane] <= entry.generations[lane]) continue;
    entry.generations[lane] = generations[lane];
    for (const auto& [own, keys] : keys_) write_key(table_in<KeyTable>(keys), peer, entry, lane);
    ++entry.record.keys_version;
  }
  store(entry);
}

void TableWriter::write_key(KeyTable& keys, NodeId peer, const Entry& entry, size_t lane) const {
  const LaneStart own{{table_.self, keys.lane}, generations_[keys.lane.value]};
  const LaneStart other{{peer, LaneId{static_cast<std::uint8_t>(lane)}}, entry.generations[lane]};
  keys.by_lane_and_slot[lane][entry.slot].store(
      {entry.record.serial, other.generation,
       is_open(other.generation) ? derive_channel_secret(entry.secret, own, other) : Secret()});
}

void TableWriter::store(Entry& entry) {
  table_.slots[entry.slot].store(entry.record);
  if (std::exchange(entry.published_keys_version, entry.record.keys_version) != entry.record.keys_version)
    ++table_.version;
}

}  // namespace seawall::mesh
