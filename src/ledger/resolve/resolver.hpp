// Writes what an operator has found out, and believes each step only when a quorum has shown it back.
#pragma once

#include "ledger/resolve/key_view.hpp"

namespace seawall::ledger {

struct KeyChange {
  Attempts attempts;  ///< Of one key, which one of them holds.
  Resolution resolution;
  std::optional<Key> first_step;  ///< Where its requests begin, which may be some redirects before it.
};

struct ChangeFailure {
  int status = 0;
  std::string_view reason;
};
using ChangeFailures = std::map<Key, ChangeFailure>;

/// The keys of the redirects that lead from `step` to `key`, if any do.
std::set<Key> steps_before(const Key& key, Key step, const Keyring& keyring);

/// Calls back once, with the keys that are not known to have ended as asked. `known_scope` is for
/// mark_ended_uses().
void change_keys(GatewayEnd& gateway, const std::vector<KeyChange>& changes,
                 std::function<void(const ChangeFailures&)> on_done, std::string_view known_scope = {});

}  // namespace seawall::ledger
