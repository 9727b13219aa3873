// The PEM files of a service: the certificates that it shows, and the authorities that it trusts.
#pragma once

#include <openssl/types.h>

#include <ctime>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::proxy {

struct PkiDeleter {
  void operator()(X509* certificate) const;
  void operator()(X509_CRL* list) const;
  void operator()(EVP_PKEY* key) const;
};

using Certificate = std::unique_ptr<X509, PkiDeleter>;
using RevocationList = std::unique_ptr<X509_CRL, PkiDeleter>;
using PrivateKey = std::unique_ptr<EVP_PKEY, PkiDeleter>;

/// Throws InputError with `problem` and OpenSSL's reason, unless `ok`.
void require_usable(bool ok, std::string_view problem);

/// Both skip other kinds of PEM block, and throw InputError for a damaged one. `file` names it in the error.
std::vector<Certificate> read_certificates(std::string_view pem, std::string_view file);
std::vector<RevocationList> read_revocation_lists(std::string_view pem, std::string_view file);

/// What a server shows to the clients that can use one type of key.
struct CertifiedKey {
  PrivateKey key;
  Certificate certificate;
  std::vector<Certificate> issuers;
};

/// Pairs each key with its certificate and that one's issuers, in whatever order the files have them. Throws
/// InputError unless all pair up, with one key of each type.
std::vector<CertifiedKey> read_certified_keys(std::string_view certificates_pem, std::string_view keys_pem);

/// Of a server's certificates and their issuers. An authority with several lasts as long as the last.
std::time_t first_expiry(const std::vector<CertifiedKey>& keys);
/// Their DNS names in order. A wildcard begins with "*.".
std::vector<std::string> host_names(const std::vector<CertifiedKey>& keys);
/// When the first of the lists is due to be replaced.
std::optional<std::time_t> first_update(const std::vector<RevocationList>& lists);

}  // namespace seawall::proxy
