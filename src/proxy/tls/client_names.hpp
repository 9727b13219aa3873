// The alternative names that say whose a client's certificate is.
#pragma once

#include <openssl/types.h>

#include <string>

namespace seawall::proxy {

/// Such as "URI=spiffe://pay.example/shop" or "DNS=a.example,DNS=b.example". Beside a subject only a SPIFFE
/// ID counts. Stored keys are hashes of these names, so their form must stay.
std::string identifying_names(const X509* certificate);

/// For two of those names. A SPIFFE ID is of another kind than other URIs.
bool are_of_one_kind(std::string_view name, std::string_view other);

}  // namespace seawall::proxy
