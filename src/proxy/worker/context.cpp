#include "proxy/worker/context.hpp"

namespace seawall::proxy {

std::optional<TlsContext> client_tls(const wire::Service& service) {
  if (service.ticket_key().empty()) return std::nullopt;
  return TlsContext::for_clients(service.certificate(), service.key(), service.client_ca(),
                                 service.ticket_key());
}

std::optional<TlsContext> application_tls(const wire::Service& service) {
  if (service.application_name().empty()) return std::nullopt;
  return TlsContext::for_application(service.application_name(), service.application_ca());
}

}  // namespace seawall::proxy
