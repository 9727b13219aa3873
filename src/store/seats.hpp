// Which changes of etcd's members are safe.
//
// A new epoch needs a majority of the configured controllers, so every quorum of etcd must hold at least half
// of them. With five or more, that can take more voters than are up. An absent controller then gets a seat: a
// voter that never starts, and that the controller replaces when it joins.
#pragma once

#include "store/entrance.hpp"
#include "store/etcd_client.hpp"

namespace seawall::store {

/// Whether every quorum of these members meets every majority of so many controllers.
bool has_enough_voters(std::span<const EtcdMember> members, size_t controllers);

/// Whether most voters belong to controllers that are heard. etcd takes many seconds to say that they do not.
bool hears_most_voters(std::span<const EtcdMember> members, std::span<const Standing> all);

/// The members that must go before `self` can be added as a learner. Nothing if it must wait its turn.
std::optional<std::vector<MemberId>> make_room(config::NodeId self, std::span<const EtcdMember> members,
                                               std::span<const Standing> all);

/// A controller that the leader should give a seat: an absent one, or a waiting one while voters are too few.
std::optional<config::NodeId> next_to_seat(std::span<const EtcdMember> members,
                                           std::span<const Standing> all);

/// A member that the leader should remove: a retired controller's, or an absent learner.
std::optional<MemberId> next_to_remove(std::span<const EtcdMember> members, std::span<const Standing> all);

/// The other controllers that are configured, or still members.
std::set<config::NodeId> peers_of(config::NodeId self, std::span<const EtcdMember> members,
                                  std::span<const Standing> all);

}  // namespace seawall::store
