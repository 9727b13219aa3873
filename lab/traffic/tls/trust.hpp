// Whether a server is the service: its certificates, and its signature over a handshake.
#pragma once

#include <openssl/x509_vfy.h>

#include <map>

#include "lab/traffic/tls/suite.hpp"

namespace seawall::lab::traffic::tls {

/// ECDSA on P-256 and P-384, Ed25519, and RSA-PSS with SHA-256, as a ClientHello lists them.
constexpr std::string_view kSignatureSchemes = "\x04\x03\x05\x03\x08\x07\x08\x04";

/// All its methods throw Error.
class Trust {
 public:
  Trust(const std::string& ca_file, const std::string& server_name);

  /// The key in the body of a Certificate message. Each distinct chain is checked once.
  EVP_PKEY& key_of(std::string_view certificates);
  /// Checks the body of a CertificateVerify message.
  static void check_signature(EVP_PKEY& key, std::string_view message, std::string_view transcript_hash);

 private:
  Owned<X509_STORE> authorities_;
  std::map<std::string, Owned<EVP_PKEY>, std::less<>> keys_;
};

}  // namespace seawall::lab::traffic::tls
