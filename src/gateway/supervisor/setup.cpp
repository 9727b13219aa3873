#include "gateway/supervisor/setup.hpp"

#include "base/error.hpp"
#include "config/key_scope.hpp"
#include "gateway/supervisor/key_headers.hpp"
#include "identity/former_names.hpp"
#include "identity/profile.hpp"
#include "proxy/tls/certificates.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::gateway {
namespace {

namespace wire = proxy::wire;

void make_ticket_key(wire::Service& out) {
  std::array<std::uint8_t, proxy::kTicketKeyBytes> ticket_key{};
  fill_secret(ticket_key);
  out.set_ticket_key(ticket_key.data(), ticket_key.size());
}

void add_client_tls(wire::Service& out, const config::ServiceTls& tls) {
  out.set_certificate(read_file(tls.certificate));
  out.set_key(read_file(tls.key));
  if (tls.client_ca) out.set_client_ca(read_file(*tls.client_ca));
  if (tls.client_ca && out.client_ca().empty()) throw InputError("{} is empty", tls.client_ca->string());
  make_ticket_key(out);
}

void add_key_settings(wire::KeySettings& out, const config::KeySettings& keys,
                      const std::vector<config::KeyScope>& scopes) {
  out.set_ledger_off(!keys.ledger);
  out.mutable_key_fields()->Assign(keys.key_fields.begin(), keys.key_fields.end());
  out.mutable_varying_fields()->Assign(keys.varying_fields.begin(), keys.varying_fields.end());
  out.mutable_credential_fields()->Assign(keys.credential_fields.begin(), keys.credential_fields.end());
  for (const std::string& name : scopes.front().account_fields) out.add_account_fields(name);
  out.set_ignores_subject(!scopes.front().has_subject);
  if (scopes.size() > 1) {
    out.mutable_former()->set_ignores_subject(!scopes.back().has_subject);
    out.mutable_former()->set_service(scopes.back().service);
    for (const std::string& name : scopes.back().account_fields)
      out.mutable_former()->add_account_fields(name);
  }
  if (keys.declining) {
    const auto& [always, with_retry_after] = *keys.declining;
    out.mutable_declining()->mutable_always()->Assign(always.begin(), always.end());
    out.mutable_declining()->mutable_with_retry_after()->Assign(with_retry_after.begin(),
                                                                with_retry_after.end());
  }
}

void add_application_settings(wire::Service& out, const config::ApplicationSettings& settings,
                              const Path& folder) {
  out.set_health_path(settings.health_path);
  out.set_health_host(settings.health_host);
  out.set_expect_continue(settings.expect_continue);
  out.set_count_on_ack(settings.count_on_ack);
  out.set_http2(settings.http2);
  out.set_application_http2(settings.application_http2);
  out.set_hiding_off(!settings.hiding);
  for (const IpAddress& address : settings.hidden_addresses) out.add_hidden_addresses(address.to_string());
  for (const Prefix& prefix : settings.shown_addresses) out.add_shown_prefixes(prefix.to_string());
  out.set_application_name(settings.tls_name);
  if (settings.tls_ca) out.set_application_ca(read_file(folder / *settings.tls_ca));
  if (settings.tls_ca && out.application_ca().empty())
    throw InputError("{} is empty", settings.tls_ca->string());
}

}  // namespace

wire::Service load_service(const config::MeshConfig& mesh, const config::Service& service,
                           const Path& profile, TlsContexts& kept) {
  check_key_headers(mesh, service);
  wire::Service out;
  out.set_name(service.name);
  for (const Endpoint& endpoint : service.endpoints()) out.add_endpoints(endpoint.to_string());
  out.mutable_hosts()->Assign(service.hosts.begin(), service.hosts.end());
  const std::vector<std::string> former = identity::read_former_names(profile, mesh)[service.name];
  out.mutable_former_names()->Assign(former.begin(), former.end());
  try {
    const auto found = mesh.gateway.services.find(service.name);
    const auto settings =
        found != mesh.gateway.services.end() ? found->second : config::ApplicationSettings();
    if (std::optional<config::ServiceTls> tls = service.tls) {
      // Without its certificate, a retry could not be looked up in the former scope.
      const Path former_ca = settings.keys.former_client_ca.value_or("");
      if (!tls->client_ca && !former_ca.empty()) tls->client_ca = profile / former_ca;
      add_client_tls(out, *tls);
    }
    if (service.protocol == config::Protocol::tcp) {
      out.mutable_passthrough()->set_proxy_protocol(settings.proxy_protocol);
      out.mutable_passthrough()->set_idle_timeout_s(
          settings.idle_timeout_s.value_or(mesh.gateway.idle_timeout_s));
    }
    add_application_settings(out, settings, profile);
    kept.for_clients.push_back(proxy::client_tls(out));
    kept.for_applications.push_back(proxy::application_tls(out));
    add_key_settings(*out.mutable_keys(), settings.keys, config::key_scopes(mesh, service));
  } catch (const InputError& error) {
    throw InputError("service {}: {}", service.name, error.what());
  }
  return out;
}

LoadedSetup load_setup(const identity::Profile& profile, const Path& state) {
  const config::MeshConfig& mesh = profile.mesh;
  const config::NodeId self = config::node_id(profile.self.name);
  const config::GatewaySettings& settings = mesh.gateway;
  LoadedSetup loaded;
  wire::Setup& setup = loaded.setup;
  setup.set_idle_timeout_s(settings.idle_timeout_s);
  setup.set_application_timeout_s(settings.application_timeout_s);
  if (settings.access_log) {
    setup.set_access_log(state / *settings.access_log);
    try {
      proxy::AccessLog::check(setup.access_log());
    } catch (const Error& error) {
      loaded.log_error = error.what();
    }
  }
  for (const config::Gateway* gateway : mesh.gateways())
    setup.add_outside_addresses(gateway->address.to_string());
  const std::string& origin = mesh.find_gateway(self)->origin;
  for (const config::Service& service : mesh.services) {
    wire::Service& out = *setup.add_services() = load_service(mesh, service, profile.folder, loaded.contexts);
    out.mutable_keys()->set_edition(config::key_edition(mesh, service, origin));
    if (std::string lists = proxy::revocation_lists_in(out.client_ca(), "the CA file"); !lists.empty())
      loaded.revocation_lists[service.name] = std::move(lists);
  }
  set_applications(setup, mesh, self, Resolver());
  loaded.contexts.for_clients.clear();
  return loaded;
}

void renew_ticket_keys(wire::Setup& setup) {
  for (wire::Service& service : *setup.mutable_services()) {
    if (!service.ticket_key().empty()) make_ticket_key(service);
  }
}

void keep_applications(const wire::Setup& present, wire::Setup& next) {
  const auto identity = [](const wire::Service& service) {
    return std::tuple(service.name(), service.keys().edition(), service.application_name(),
                      service.has_passthrough(), service.passthrough().proxy_protocol());
  };
  for (wire::Service& service : *next.mutable_services()) {
    const auto same = std::ranges::find(present.services(), identity(service), identity);
    if (same != present.services().end()) *service.mutable_applications() = same->applications();
  }
}

void set_applications(wire::Setup& setup, const config::MeshConfig& mesh, config::NodeId gateway,
                      const Resolver& resolver, const std::vector<IpAddress>& remembered) {
  std::set<IpAddress> hidden(mesh.gateway.hidden_addresses.begin(), mesh.gateway.hidden_addresses.end());
  hidden.insert(remembered.begin(), remembered.end());
  for (const config::Origin& origin : mesh.origins) {
    for (const auto& [service, applications] : origin.applications) {
      for (const config::Application& application : applications)
        hidden.merge(resolver.addresses(application));
    }
  }
  setup.clear_hidden_addresses();
  for (const IpAddress& address : hidden) setup.add_hidden_addresses(address.to_string());

  const config::Origin& origin = *mesh.find_origin(mesh.find_gateway(gateway)->origin);
  for (wire::Service& service : *setup.mutable_services()) {
    const auto found = origin.applications.find(service.name());
    const auto own = found != origin.applications.end() ? found->second : std::vector<config::Application>();
    if (std::ranges::none_of(own, std::bind_front(&Resolver::is_starting, &resolver)))
      service.clear_applications();
    for (const config::Application& application : own) {
      for (const IpAddress& address : resolver.addresses(application)) {
        const std::string text = Endpoint{address, application.port}.to_string();
        if (std::ranges::count(service.applications(), text) == 0) service.add_applications(text);
      }
    }
  }
}

}  // namespace seawall::gateway
