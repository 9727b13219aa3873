#include "ledger/membership/roster.hpp"

#include "base/random.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {
namespace {

constexpr std::string_view kStoredPrefix = "\x01\x02";

void enrol(google::protobuf::RepeatedPtrField<Roster::Node>& nodes, const auto& members) {
  for (const config::Member& member : members) {
    Roster::Node& node = *nodes.Add();
    node.set_id(member.id.value);
    node.set_name(member.name);
  }
  std::ranges::sort(nodes, {}, &Roster::Node::id);
}

std::vector<NodeId> ids_of(const auto& nodes) {
  std::vector<NodeId> ids;
  for (const Roster::Node& node : nodes) ids.push_back({node.id()});
  return ids;
}

}  // namespace

Roster roster_of(const config::MeshConfig& config) {
  Roster roster;
  for (const config::Origin& origin : config.origins) {
    Roster::Origin& entry = *roster.add_origins();
    entry.set_name(origin.name);
    enrol(*entry.mutable_gateways(), origin.gateways);
  }
  std::ranges::sort(*roster.mutable_origins(), {}, &Roster::Origin::name);
  enrol(*roster.mutable_controllers(), config.controllers);
  return roster;
}

std::uint64_t hash_of(const Roster& wish) {
  return stable_hash(wish.SerializeAsString());
}

OriginId origin_id(std::string_view name) {
  return {static_cast<std::uint32_t>(Random(0, name)()) | 1};
}

Roster::Origin* find_origin(Roster& roster, std::string_view name) {
  const auto found = std::ranges::find(*roster.mutable_origins(), name, &Roster::Origin::name);
  return found == roster.mutable_origins()->end() ? nullptr : &*found;
}

std::string name_in(const Roster& roster, NodeId id) {
  auto nodes = roster.controllers();
  for (const Roster::Origin& origin : roster.origins()) nodes.MergeFrom(origin.gateways());
  nodes.MergeFrom(roster.former());
  const auto found = std::ranges::find(nodes, id.value, &Roster::Node::id);
  return found == nodes.end() ? "" : found->name();
}

Roster with_nodes_of(const Roster& wish, Roster roster) {
  auto origins = wish.origins();
  for (Roster::Origin& origin : origins) {
    const Roster::Origin* known = find_origin(roster, origin.name());
    const auto was_retired = [&](const Roster::Node& gateway) {
      return std::ranges::any_of(roster.origins(), [&](const Roster::Origin& earlier) {
        return earlier.retired() &&
               std::ranges::count(earlier.gateways(), gateway.id(), &Roster::Node::id) > 0 &&
               std::ranges::count(wish.origins(), earlier.name(), &Roster::Origin::name) == 0;
      });
    };
    origin.set_retired(known != nullptr ? known->retired()
                                        : std::ranges::any_of(origin.gateways(), was_retired));
  }
  // If the file has lost every origin that was not retired, the retired ones are all there is.
  *roster.mutable_origins() =
      std::ranges::all_of(origins, &Roster::Origin::retired) ? wish.origins() : origins;
  *roster.mutable_controllers() = wish.controllers();
  return roster;
}

std::string encode_stored(const Roster& roster) {
  return std::string(kStoredPrefix) + roster.SerializeAsString();
}

std::optional<Roster> decode_stored(std::string_view bytes) {
  return bytes.starts_with(kStoredPrefix) ? parse<Roster>(bytes.substr(kStoredPrefix.size())) : std::nullopt;
}

Seats::Seats(const Roster& roster) {
  for (const Roster::Origin& origin : roster.origins()) {
    if (!origin.retired()) pools_.push_back({ids_of(origin.gateways())});
  }
  if (pools_.size() == 1) pools_[0].seats = std::min<size_t>(pools_[0].nodes.size(), 3);
  if (count() == 2 && !roster.controllers().empty()) pools_.push_back({ids_of(roster.controllers())});
}

size_t Seats::count() const {
  size_t count = 0;
  for (const Pool& pool : pools_) count += pool.seats;
  return count;
}

std::set<NodeId> Seats::nodes() const {
  std::set<NodeId> nodes;
  for (const Pool& pool : pools_) nodes.insert(pool.nodes.begin(), pool.nodes.end());
  return nodes;
}

bool Seats::have_majority(const std::function<bool(NodeId)>& test) const {
  size_t filled = 0;
  for (const Pool& pool : pools_)
    filled += std::min<size_t>(std::ranges::count_if(pool.nodes, test), pool.seats);
  return filled >= majority();
}

}  // namespace seawall::ledger
