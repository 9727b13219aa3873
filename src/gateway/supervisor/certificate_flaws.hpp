// Whether clients would accept a service's certificate. Reloads, restarts, status and `seawall check` all
// ask.
#pragma once

#include "proxy/tls/certificates.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

class CertificateFlaws {
 public:
  CertificateFlaws() = default;
  /// As the clients of `service` would find them.
  CertificateFlaws(const std::vector<proxy::CertifiedKey>& keys, const proxy::wire::Service& service);

  /// At present. Each completes "its certificate ...".
  [[nodiscard]] std::vector<std::string> all() const;
  /// Empty if nothing is wrong.
  [[nodiscard]] std::string first() const;
  /// Whether the service lists host names, and the certificates are for none of them.
  [[nodiscard]] bool fits_no_host() const { return fits_no_host_; }

 private:
  std::time_t start_ = 0;
  std::time_t expiry_ = std::numeric_limits<std::time_t>::max();
  std::vector<std::string> missing_hosts_;
  bool fits_no_host_ = false;
};

/// Throws InputError if a certificate in `next` has a flaw from which the one that it replaces is free.
void check_replacements(const proxy::wire::Setup& present, const proxy::wire::Setup& next);

}  // namespace seawall::gateway
