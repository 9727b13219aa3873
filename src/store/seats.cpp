#include "store/seats.hpp"

#include <algorithm>

namespace seawall::store {
namespace {

size_t quorum_of(size_t voters) {
  return voters / 2 + 1;
}

size_t half_of(size_t controllers) {
  return (controllers + 1) / 2;
}

size_t count_voters(std::span<const EtcdMember> members) {
  return std::ranges::count(members, false, &EtcdMember::is_learner);
}

config::NodeId owner_of(const EtcdMember& member) {
  return config::node_id(member.controller);
}

/// Nothing if its controller has been retired.
std::optional<Phase> phase_of(const EtcdMember& member, std::span<const Standing> all) {
  const auto standing = std::ranges::find(all, owner_of(member), &Standing::controller);
  return standing == all.end() ? std::nullopt : std::optional(standing->phase);
}

}  // namespace

bool has_enough_voters(std::span<const EtcdMember> members, size_t controllers) {
  return quorum_of(count_voters(members)) >= half_of(controllers);
}

bool hears_most_voters(std::span<const EtcdMember> members, std::span<const Standing> all) {
  const size_t heard = std::ranges::count_if(members, [&](const EtcdMember& member) {
    return !member.is_learner && phase_of(member, all).value_or(Phase::absent) != Phase::absent;
  });
  return heard >= quorum_of(count_voters(members));
}

std::optional<std::vector<MemberId>> make_room(config::NodeId self, std::span<const EtcdMember> members,
                                               std::span<const Standing> all) {
  std::vector<MemberId> leaving;
  bool gives_up_vote = false;
  size_t going_first = 0;  // voters that may be removing themselves at this moment
  for (const EtcdMember& member : members) {
    const Phase phase = phase_of(member, all).value_or(Phase::absent);
    if (owner_of(member) == self) {
      leaving.push_back(member.id);
      gives_up_vote = !member.is_learner;
    } else if (member.is_learner) {
      // etcd has room for one learner, so one that died half way must give up its place.
      if (phase != Phase::absent && phase != Phase::waiting) return std::nullopt;
      leaving.push_back(member.id);
    } else if (owner_of(member) < self && (phase == Phase::waiting || phase == Phase::joining)) {
      ++going_first;
    }
  }
  const size_t voters = count_voters(members);
  if (gives_up_vote && quorum_of(voters - going_first - 1) < std::min(quorum_of(voters), half_of(all.size())))
    return std::nullopt;
  return leaving;
}

std::optional<config::NodeId> next_to_seat(std::span<const EtcdMember> members,
                                           std::span<const Standing> all) {
  if (half_of(all.size()) <= 2) return std::nullopt;  // Any two voters will do.
  const size_t up = std::ranges::count_if(members, [&](const EtcdMember& member) {
    const auto phase = phase_of(member, all);
    return !member.is_learner && (phase == Phase::serving || phase == Phase::running);
  });
  if (up < quorum_of(count_voters(members) + 1)) return std::nullopt;
  const auto first_unseated = [&](Phase phase) {
    return std::ranges::find_if(all, [&](const Standing& one) {
      return one.phase == phase && std::ranges::count(members, one.controller, owner_of) == 0;
    });
  };
  auto unseated = first_unseated(Phase::absent);
  // Writes need not wait for one more copy of the store.
  if (unseated == all.end() && !has_enough_voters(members, all.size()))
    unseated = first_unseated(Phase::waiting);
  return unseated == all.end() ? std::nullopt : std::optional(unseated->controller);
}

std::optional<MemberId> next_to_remove(std::span<const EtcdMember> members, std::span<const Standing> all) {
  const auto found = std::ranges::find_if(members, [&](const EtcdMember& member) {
    const auto phase = phase_of(member, all);
    return !phase || (member.is_learner && phase == Phase::absent);
  });
  return found == members.end() ? std::nullopt : std::optional(found->id);
}

std::set<config::NodeId> peers_of(config::NodeId self, std::span<const EtcdMember> members,
                                  std::span<const Standing> all) {
  std::set<config::NodeId> peers;
  for (const EtcdMember& member : members) peers.insert(owner_of(member));
  for (const Standing& one : all) peers.insert(one.controller);
  peers.erase(self);
  return peers;
}

}  // namespace seawall::store
