// The rule log, and the lease that a site needs in order to announce. models/lease.pml checks the protocol.
//
// A version passes through four states:
//
//   stored        It is durable at the controller quorum, and will never change. The leader sends it to every
//                 site and gateway, and a site enforces it as soon as it has all of it.
//   staged        Every responsive site and gateway has it.
//   released      That fact is durable too. From now on, a site that lacks it gets no new lease.
//   acknowledged  A majority of gateways know of the release, or every site enforces the version.
//
// A site keeps asking for the newest release. The controller quorum's answer, or those of a majority of
// gateways, cover all that was acknowledged before it asked. Once it enforces that much it holds a lease,
// counted from when it asked. So it never announces for 2 s without an acknowledged version, and a slow site
// delays a release instead of going dark.
//
// Exactly half of the gateways cover that much too, but for a change of roster that retires the other half.
// So they carry a lease only for kBridge, and such a change waits that long.
//
// The classes here have no sockets, threads or clocks. The three ends give them those.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "base/loop.hpp"
#include "base/time.hpp"
#include "mesh/mesh.hpp"
#include "rules/pages.hpp"
#include "store/store.hpp"

namespace seawall::rollout {

using config::NodeId;
using config::Role;
using rules::Version;

/// Leaves 300 ms of the promised 2 s for the withdrawal, and for clocks that run at different rates.
constexpr Duration kLease = 1700ms;
/// Longer than an election of the controllers.
constexpr Duration kBridge = 10s;
/// Where the leader asks a gateway for the rules that its store has lost.
constexpr const char* kServedPath = "/internal/served-rules";
/// How often tick() should be called.
constexpr Duration kTickPeriod = 25ms;

/// The gateways whose majority can vouch for a lease, in order.
using Roster = std::vector<NodeId>;

/// A version, and the term that wrote it. See lineage.hpp.
struct Stamp {
  Version version;
  store::Term term;
};

/// A term of zero is unknown, and so neither precedes another nor conflicts with it.
constexpr bool precedes(store::Term a, store::Term b) {
  return a.value != 0 && a.value < b.value;
}
constexpr bool conflict(store::Term a, store::Term b) {
  return precedes(a, b) || precedes(b, a);
}

/// The changes that make one version from the one before, or with `is_snapshot` from nothing.
struct Delta {
  Version version;
  bool is_snapshot = false;
  Roster roster;  ///< As of this version. If it is empty, only the controllers can vouch.
  rules::Pages pages;
  store::Term term;  ///< That wrote it.
  store::Term previous_term;
};
using DeltaPtr = std::shared_ptr<const Delta>;

/// Runs `work` off the loop, after all earlier work, and later `then` on the loop. `work` must not throw.
using Background = std::function<void(std::function<void()> work, std::function<void()> then)>;

/// The greatest value that so many of the roster have reached. `T{}` for an empty roster.
template <class ValueOf, class T = std::invoke_result_t<ValueOf, NodeId>>
T reached_by(size_t count, const Roster& roster, const ValueOf& value_of) {
  std::vector<T> values;
  for (const NodeId id : roster) values.push_back(value_of(id));
  std::ranges::sort(values, std::greater());
  return values.empty() ? T{} : values[count - 1];
}

auto reached_by_majority(const Roster& roster, const auto& value_of) {
  return reached_by(roster.size() / 2 + 1, roster, value_of);
}

auto reached_by_half(const Roster& roster, const auto& value_of) {
  return reached_by((roster.size() + 1) / 2, roster, value_of);
}

template <class Numbers>
Roster to_roster(const Numbers& numbers) {
  Roster roster;
  for (const std::uint32_t number : numbers) roster.push_back({number});
  return roster;
}

template <class Numbers>
void set_roster(Numbers* numbers, const Roster& roster) {
  numbers->Clear();
  for (const NodeId id : roster) numbers->Add(id.value);
}

std::string encode(const auto& message) {
  return message.SerializeAsString();
}
using mesh::decode;

}  // namespace seawall::rollout
