// Which certificates a file of authorities and revocation lists vouches for.
#pragma once

#include <openssl/ssl.h>

#include <string_view>

namespace seawall::proxy {

/// Fills the context's store. Throws InputError for an unusable file.
void trust_authorities(SSL_CTX* context, std::string_view ca);
/// In place of X509_verify_cert(), for such a store. The chain goes as far up as the file does.
int verify_with_authorities(X509_STORE_CTX* verification, void* unused = nullptr);
/// Whether the file holds that certificate as well as its issuer.
bool is_intermediate(const X509_STORE_CTX* verification, const X509* certificate);

}  // namespace seawall::proxy
