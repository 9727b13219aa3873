// An id does not say where its key's requests begin, and 0.4.0 stored no way back there. The key's note
// tells, or else the redirects in the voters' logs do.
#pragma once

#include "ledger/resolve/resolver.hpp"

namespace seawall::ledger {

/// As change_keys(), for changes that lack their first steps. They are in the order of their keys.
void change_with_first_steps(GatewayEnd& gateway, std::vector<KeyChange> changes,
                             const std::function<void(const ChangeFailures&)>& on_done);

}  // namespace seawall::ledger
