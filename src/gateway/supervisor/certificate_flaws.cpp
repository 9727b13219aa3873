#include "gateway/supervisor/certificate_flaws.hpp"

#include <openssl/x509.h>

#include "base/error.hpp"
#include "proxy/tls/certificates.hpp"

namespace seawall::gateway {
namespace {

using proxy::wire::Service;

/// An authority's clock may be so many seconds ahead.
constexpr std::time_t kClockSkew = 60;

/// Of the certificate of `holder`, to the clients of `service`.
std::vector<std::string> flaws_of(const Service& holder, const Service& service) {
  if (holder.certificate().empty()) return {};
  return CertificateFlaws(proxy::read_certified_keys(holder.certificate(), holder.key()), service).all();
}

}  // namespace

CertificateFlaws::CertificateFlaws(const std::vector<proxy::CertifiedKey>& keys, const Service& service)
    : expiry_(proxy::validity_of(keys).expiry) {
  for (const proxy::CertifiedKey& pair : keys) {
    std::tm start{};
    ASN1_TIME_to_tm(X509_get0_notBefore(pair.certificate.get()), &start);
    start_ = std::max(start_, ::timegm(&start));
  }
  fits_no_host_ = !service.hosts().empty();
  for (const std::string& host : service.hosts()) {
    if (!proxy::cover(keys, host)) missing_hosts_.push_back(host);
    // A certificate may serve only some of a wildcard's names.
    const bool is_wildcard = host.starts_with('*');
    if (proxy::cover(keys, host.substr(is_wildcard ? 1 : 0))) {
      fits_no_host_ = false;
    } else if (is_wildcard) {
      missing_hosts_.push_back("any name under " + host);
    }
  }
}

std::vector<std::string> CertificateFlaws::all() const {
  std::vector<std::string> flaws;
  if (expiry_ < std::time(nullptr)) flaws.emplace_back("has expired, or an issuer's");
  if (start_ > std::time(nullptr) + kClockSkew) flaws.emplace_back("is not valid yet");
  for (const std::string& host : missing_hosts_) flaws.push_back("is not for " + host);
  return flaws;
}

std::string CertificateFlaws::first() const {
  const std::vector<std::string> flaws = all();
  return flaws.empty() ? "" : flaws.front();
}

void check_replacements(const proxy::wire::Setup& present, const proxy::wire::Setup& next) {
  for (const Service& service : next.services()) {
    const auto in_use = std::ranges::find(present.services(), service.name(), &Service::name);
    if (in_use == present.services().end() || in_use->certificate() == service.certificate()) continue;
    for (const std::string& flaw : flaws_of(service, service)) {
      if (std::ranges::count(flaws_of(*in_use, service), flaw) == 0)
        throw InputError("the new certificate of {} {}", service.name(), flaw);
    }
  }
}

}  // namespace seawall::gateway
