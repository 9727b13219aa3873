#include "ledger/roster.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/layout.hpp"

namespace seawall::ledger {
namespace {

void enrol(google::protobuf::RepeatedPtrField<Roster::Node>& nodes, const auto& members) {
  for (const config::Member& member : members) {
    Roster::Node& node = *nodes.Add();
    node.set_id(member.id.value);
    node.set_name(member.name);
  }
  std::ranges::sort(nodes, {}, &Roster::Node::id);
}

/// Voters that would leave with a majority of some key's seats, so that nobody who stays need know of the
/// key.
std::vector<std::string> leaving_majority(const Roster& current, const Layout& next) {
  const Layout layout(current);
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    std::vector<std::string> leaving;
    for (size_t seat = 0; seat < layout.seat_count(); ++seat) {
      const NodeId voter = layout.voter(seat, shard);
      if (!next.members().contains(voter)) leaving.push_back(name_in(current, voter));
    }
    if (leaving.size() >= layout.majority()) return leaving;
  }
  return {};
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

std::uint64_t wish_of(const config::MeshConfig& config) {
  return stable_hash(roster_of(config).SerializeAsString());
}

Roster::Origin* find_origin(Roster& roster, std::string_view name) {
  const auto found = std::ranges::find(*roster.mutable_origins(), name, &Roster::Origin::name);
  return found == roster.mutable_origins()->end() ? nullptr : &*found;
}

std::string name_in(const Roster& roster, NodeId id) {
  auto nodes = roster.controllers();
  for (const Roster::Origin& origin : roster.origins()) nodes.MergeFrom(origin.gateways());
  return std::ranges::find(nodes, id.value, &Roster::Node::id)->name();
}

std::optional<Roster> step_toward(const Roster& current, const Roster& wish) {
  Roster next = wish;
  next.set_version(current.version());
  for (const Roster::Origin& origin : current.origins()) {
    if (Roster::Origin* staying = find_origin(next, origin.name())) {
      staying->set_retired(origin.retired());
    } else if (!origin.retired()) {
      (*next.add_origins() = origin).set_retired(true);
    }
  }
  if (std::ranges::all_of(next.origins(), &Roster::Origin::retired)) {
    // The file has lost every origin that was not retired, so the retired ones are all there is.
    for (const Roster::Origin& origin : wish.origins()) find_origin(next, origin.name())->set_retired(false);
  }
  note_leaving_controllers(current, next);
  return next.SerializeAsString() == current.SerializeAsString() ? std::nullopt : std::optional(next);
}

void note_leaving_controllers(const Roster& current, Roster& next) {
  next.set_controllers_leaving(false);
  next.set_controllers_leaving(!leaving_majority(current, Layout(next)).empty());
}

std::string obstacle_to(const Roster& current, const Roster& next, const HealthOf& health_of) {
  const Layout before(current);
  const Layout after(next);
  if (before.id() == after.id()) return {};
  if (const auto leaving = leaving_majority(current, after); !leaving.empty()) {
    return fmt::format("some keys are known only to {}, which cannot all leave at once",
                       fmt::join(leaving, " and "));
  }
  // A voter that has only just started may have an old disk. That is one lost seat, and a whole origin is
  // another.
  const bool loses_origin = std::ranges::any_of(next.origins(), [&](const Roster::Origin& origin) {
    const auto was = std::ranges::find(current.origins(), origin.name(), &Roster::Origin::name);
    return origin.retired() && was != current.origins().end() && !was->retired();
  });
  for (const NodeId id : after.members()) {
    if (!before.members().contains(id)) continue;
    const std::optional<Health> health = health_of(id);
    if (health && (loses_origin ? health->voting() : health->settled())) continue;
    return fmt::format("{} is not voting, so it may lack keys that only the others know",
                       name_in(current, id));
  }
  return {};
}

}  // namespace seawall::ledger
