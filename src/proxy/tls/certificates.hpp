// The PEM files of a service: the certificates that it shows, and the authorities that it trusts.
#pragma once

#include <ctime>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "identity/openssl.hpp"

namespace seawall::proxy {

using identity::Certificate;
using RevocationList = identity::Owned<X509_CRL, X509_CRL_free>;
using PrivateKey = identity::Key;

/// Throws InputError with `problem` and OpenSSL's reason, unless `ok`.
void require_usable(bool ok, std::string_view problem);

/// Both skip other kinds of PEM block, and throw InputError for a damaged one. `file` names it in the error.
std::vector<Certificate> read_certificates(std::string_view pem, std::string_view file);
std::vector<RevocationList> read_revocation_lists(std::string_view pem, std::string_view file);
/// Those lists alone, in PEM. It throws likewise.
std::string revocation_lists_in(std::string_view pem, std::string_view file);

/// What a server shows to the clients that can use one type of key.
struct CertifiedKey {
  PrivateKey key;
  Certificate certificate;
  std::vector<Certificate> issuers;
};

/// Pairs each key with its certificate and that one's issuers, in whatever order the files have them. Throws
/// InputError unless all pair up, with one key of each type.
std::vector<CertifiedKey> read_certified_keys(std::string_view certificates_pem, std::string_view keys_pem);

struct Validity {
  std::time_t expiry;
  /// Earlier by a quarter of the life of the server's own certificate, and by 14 days at most.
  std::time_t overdue;
};
/// The first of a server's certificates and their issuers. An authority with several lasts as long as the
/// last.
Validity validity_of(const std::vector<CertifiedKey>& keys);
/// When the last authority in a CA file expires. Never, if it is empty.
std::time_t last_expiry(const std::string& authorities);
/// In hex, as `openssl x509 -serial` shows them.
std::string serials_of(const std::vector<CertifiedKey>& keys);
/// Their DNS names in order. A wildcard begins with "*.".
std::vector<std::string> host_names(const std::vector<CertifiedKey>& keys);
/// Whether clients that ask for this name accept all of them. A wildcard needs the same in each.
/// With a dot at its start, any name that is one label longer will do.
bool cover(const std::vector<CertifiedKey>& keys, const std::string& host);
/// When the first of the lists is due to be replaced.
std::optional<std::time_t> first_update(const std::vector<RevocationList>& lists);

}  // namespace seawall::proxy
