// The secret behind the digests by which request rules name credentials. Another would lift those rules, so
// it stays when ledger.key is replaced.
#pragma once

#include <array>
#include <cstdint>

#include "base/files.hpp"

namespace seawall::identity {

namespace files {
/// Gateways only.
constexpr const char* kAccountKey = "account.key";
}  // namespace files

using AccountKey = std::array<std::uint8_t, 16>;

/// A folder without the file has the key that follows from its ledger.key. Throws InputError.
AccountKey read_account_key(const Path& folder);

}  // namespace seawall::identity
