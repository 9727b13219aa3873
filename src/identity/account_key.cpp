#include "identity/account_key.hpp"

#include <sodium.h>

#include "identity/profile.hpp"
#include "identity/secret_file.hpp"

namespace seawall::identity {

AccountKey read_account_key(const Path& folder) {
  AccountKey key{};
  if (exists(folder / files::kAccountKey)) {
    read_secret(folder / files::kAccountKey, key);
  } else {
    std::array<std::uint8_t, crypto_kdf_KEYBYTES> secret{};
    read_secret(folder / files::kLedgerKey, secret);
    crypto_kdf_derive_from_key(key.data(), key.size(), 0, "sw-trait", secret.data());
  }
  return key;
}

}  // namespace seawall::identity
