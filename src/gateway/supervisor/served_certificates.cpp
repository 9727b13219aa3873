#include "gateway/supervisor/served_certificates.hpp"

namespace seawall::gateway {

ServedCertificates::ServedCertificates(node::Node& node, const proxy::wire::Setup& setup) {
  update(setup);
  node.add_status("certificates", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

void ServedCertificates::update(const proxy::wire::Setup& setup) {
  by_service_.clear();
  for (const proxy::wire::Service& service : setup.services()) {
    if (service.certificate().empty()) continue;
    const auto keys = proxy::read_certified_keys(service.certificate(), service.key());
    by_service_[service.name()] = {proxy::serials_of(keys), proxy::validity_of(keys),
                                   CertificateFlaws(keys, service), proxy::last_expiry(service.client_ca())};
  }
}

http::Json ServedCertificates::status() const {
  http::Json services = http::Json::object();
  for (const auto& [name, served] : by_service_) {
    services[name] = {{"serial", served.serials},
                      {"expires_unix_s", served.validity.expiry},
                      {"flaw", served.flaws.first()},
                      {"fits_no_host", served.flaws.fits_no_host()},
                      {"client_ca_expired", served.client_ca_expiry < std::time(nullptr)},
                      {"overdue", std::time(nullptr) >= served.validity.overdue}};
  }
  return services;
}

void ServedCertificates::collect(node::Metrics& metrics) const {
  for (const auto& [name, served] : by_service_) {
    metrics.gauge("proxy_certificate_expiry_timestamp_seconds", "When the certificate in use expires.",
                  static_cast<double>(served.validity.expiry), {{"service", name}});
    metrics.gauge("proxy_certificate_overdue_timestamp_seconds", "When it should have been renewed.",
                  static_cast<double>(served.validity.overdue), {{"service", name}});
  }
}

}  // namespace seawall::gateway
