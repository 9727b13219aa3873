// The alternative names that say whose a client's certificate is.
#pragma once

#include <openssl/types.h>

#include <string>

namespace seawall::proxy {

/// Such as "URI=spiffe://pay.example/shop" or "DNS=a.example,DNS=b.example". Beside a subject only a SPIFFE
/// ID counts. Stored keys are hashes of this text, so its form must stay.
std::string identifying_names(const X509* certificate);

}  // namespace seawall::proxy
