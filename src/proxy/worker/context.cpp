#include "proxy/worker/context.hpp"

namespace seawall::proxy {

IpAddress source_of(const IpAddress& client) {
  return client.is_v4() ? client : Prefix(client, 48).address();
}

std::vector<Endpoint> endpoints_of(const wire::Service& service) {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : service.endpoints()) endpoints.push_back(Endpoint::parse(text).value());
  return endpoints;
}

std::optional<TlsContext> client_tls(const wire::Service& service) {
  if (service.ticket_key().empty()) return std::nullopt;
  TlsContext tls = TlsContext::for_clients(service.certificate(), service.key(), service.client_ca(),
                                           service.ticket_key());
  if (service.http2()) tls.offer_http2();
  return tls;
}

std::optional<TlsContext> application_tls(const wire::Service& service) {
  if (service.application_name().empty()) return std::nullopt;
  return TlsContext::for_application(service.application_name(), service.application_ca());
}

}  // namespace seawall::proxy
