#include "mesh/peer_view.hpp"

namespace seawall::mesh {

PeerView::PeerView(LaneTables tables)
    : table_memory_(std::move(tables.peers)),
      key_memory_(std::move(tables.keys)),
      table_(table_in<PeerTable>(table_memory_)),
      keys_(table_in<KeyTable>(key_memory_)) {}

void PeerView::read_tables() {
  const std::uint64_t version = table_.version;
  slots_.resize(table_.slot_count);
  bool is_whole = true;
  for (size_t index = 0; index < slots_.size(); ++index) is_whole &= read_slot(index);
  if (is_whole) version_ = version;
}

bool PeerView::read_slot(size_t index) {
  const std::optional<SessionRecord> record = table_.slots[index].load();
  if (!record) return false;
  Slot& slot = slots_[index];
  if (record->serial != slot.record.serial) clear(index);
  if (record->serial == 0) return true;
  slot.record = *record;
  if (slot.keys_version == record->keys_version) return true;
  by_node_[record->peer.id] = index;
  by_session_[record->session] = index;
  return read_keys(index);
}

bool PeerView::read_keys(size_t index) {
  Slot& slot = slots_[index];
  slot.lanes.resize(slot.record.lane_count);
  for (size_t lane = 0; lane < slot.lanes.size(); ++lane) {
    const std::optional<KeyRecord> key = keys_.by_lane_and_slot[lane][index].load();
    if (!key) return false;
    std::unique_ptr<Remote>& remote = slot.lanes[lane];
    if (key->serial != slot.record.serial || (remote && remote->peer.generation == key->generation)) continue;
    if (remote) ended_.push_back(std::move(remote));
    if (!is_open(key->generation)) continue;
    remote = std::make_unique<Remote>(Remote{.peer = slot.record.peer,
                                             .route = slot.record.route,
                                             .session = slot.record.session,
                                             .secret = key->secret});
    remote->peer.lane = {static_cast<std::uint8_t>(lane)};
    remote->peer.generation = key->generation;
    new_.push_back(remote->peer.address());
  }
  slot.keys_version = slot.record.keys_version;
  return true;
}

void PeerView::clear(size_t index) {
  Slot& slot = slots_[index];
  const auto erase = [index](auto& map, auto key) {
    if (const auto found = map.find(key); found != map.end() && found->second == index) map.erase(found);
  };
  erase(by_node_, slot.record.peer.id);
  erase(by_session_, slot.record.session);
  std::ranges::move(slot.lanes, std::back_inserter(ended_));
  slot = {};
}

PeerView::Remote* PeerView::find(Address address) {
  const auto found = by_node_.find(address.node);
  return found == by_node_.end() ? nullptr : find_in(found->second, address.lane);
}

PeerView::Remote* PeerView::find(SessionId session, LaneId lane) {
  const auto found = by_session_.find(session);
  return found == by_session_.end() ? nullptr : find_in(found->second, lane);
}

PeerView::Remote* PeerView::find_in(size_t index, LaneId lane) {
  const Slot& slot = slots_[index];
  Remote* remote = lane.value < slot.lanes.size() ? slot.lanes[lane.value].get() : nullptr;
  if (remote == nullptr) return nullptr;
  __builtin_prefetch(&remote->alarm);
  const std::uint64_t version = table_.slots[index].version();
  if (remote->record_version == version) return remote;
  if (auto record = table_.slots[index].load(); record && record->serial == slot.record.serial) {
    record->peer.lane = lane;
    record->peer.generation = remote->peer.generation;
    remote->peer = record->peer;
    remote->route = record->route;
    remote->record_version = version;
  }
  return remote;
}

Channel& PeerView::channel(Remote& remote) const {
  if (!remote.channel) {
    remote.channel =
        std::make_unique<Channel>(remote.session, remote.secret, Address(table_.self, lane()), remote.peer);
  }
  return *remote.channel;
}

std::vector<NodeId> PeerView::nodes() const {
  std::vector<NodeId> ids;
  ids.reserve(by_node_.size());
  for (const auto& [id, index] : by_node_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace seawall::mesh
