// The system's authorities or a long revocation list take long to read, and much memory. So the contexts of
// one process share what they trust, for as long as any of them lives.
#pragma once

#include <openssl/types.h>

#include <string_view>

namespace seawall::proxy {

/// Gives `context` the store and the authorities' names that `read` makes of `ca`. An empty `ca` stands for
/// the system's authorities, as their files are now. Any thread may call it.
void share_trust(SSL_CTX* context, std::string_view ca, void (*read)(SSL_CTX*, std::string_view ca));

}  // namespace seawall::proxy
