// Ownership and errors for OpenSSL's objects.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "base/error.hpp"

namespace seawall::identity {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};

template <class Object, auto Free>
using Owned = std::unique_ptr<Object, Deleter<Free>>;

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using TlsContext = Owned<SSL_CTX, SSL_CTX_free>;

/// Why OpenSSL's last call failed. It empties the thread's queue of errors.
inline std::string_view take_openssl_reason() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "OpenSSL gave no reason";
}

/// Throws "cannot ATTEMPT: REASON" unless `ok`.
inline void check_openssl(bool ok, std::string_view attempt) {
  if (!ok) throw Error("cannot {}: {}", attempt, take_openssl_reason());
}

}  // namespace seawall::identity
