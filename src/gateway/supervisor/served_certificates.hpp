// Which certificate each service shows, and when it must be replaced, for status and metrics.
#pragma once

#include <map>

#include "gateway/supervisor/certificate_flaws.hpp"
#include "node/node.hpp"
#include "proxy/tls/certificates.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

class ServedCertificates {
 public:
  ServedCertificates(node::Node& node, const proxy::wire::Setup& setup);
  void update(const proxy::wire::Setup& setup);

 private:
  struct Served {
    std::string serials;
    proxy::Validity validity;
    CertificateFlaws flaws;
    std::time_t client_ca_expiry;  ///< No client is trusted after it.
  };

  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  std::map<std::string, Served> by_service_;
};

}  // namespace seawall::gateway
