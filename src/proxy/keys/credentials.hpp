// Whether a request says who sent it. If it does not, the application may know its client by address alone.
#pragma once

#include <array>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// A name that is missing here withholds an answer from a client whose address has changed; a name too many
/// could hand one to a stranger. Strangers' cookies are often equal, as a load balancer's are.
inline constexpr auto kUsualCredentials = std::to_array<std::string_view>(
    {"Authorization", "Signature", "X-API-Key", "API-Key", "APIKey", "X-Auth-Token", "X-Access-Token"});

/// Whether any service takes a field of this name for a credential.
bool is_usual_credential(const Field& field);

/// False unless it has a word of the client's own. "Bearer null" and a bare scheme have none.
bool holds_token(const Field& field);

/// The public key within a certificate's DER, or empty.
std::string_view public_key_in(std::string_view certificate);

}  // namespace seawall::proxy
