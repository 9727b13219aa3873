// What shards need to know, taken from the mesh's description and the files that it names.
#pragma once

#include "gateway/supervisor/resolver.hpp"
#include "node/node.hpp"
#include "proxy/tls/context.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

/// While these live, contexts that trust the same authorities are quick to make.
struct TlsContexts {
  std::vector<std::optional<proxy::TlsContext>> for_clients;
  std::vector<std::optional<proxy::TlsContext>> for_applications;
};

struct LoadedSetup {
  proxy::wire::Setup setup;
  TlsContexts contexts;   ///< Those for applications, which the health checks need again.
  std::string log_error;  ///< Why the access log cannot be opened.
  std::map<std::string, std::string> revocation_lists;  ///< In PEM, for each service whose client_ca has any.
};

/// Reads certificates afresh and makes a new session-ticket key. Throws InputError, naming the service, if a
/// file is unusable, so that a bad one never reaches a shard.
proxy::wire::Service load_service(const config::MeshConfig& mesh, const config::Service& service,
                                  const Path& profile, TlsContexts& kept);

/// Loads every service, and throws as that does. Applications that have a host name are left out.
/// It may take seconds, and any thread may call it.
LoadedSetup load_setup(const identity::Profile& profile, const Path& state);

/// Replaces the key of each service that has TLS.
void renew_ticket_keys(proxy::wire::Setup& setup);

/// Hands on the applications of each service that is still the same one, and reaches them in the same way.
void keep_applications(const proxy::wire::Setup& present, proxy::wire::Setup& next);

/// Gives each service its applications at that gateway's origin, and hides those of all origins. One
/// with a name that has yet to be looked up also keeps those that it has.
void set_applications(proxy::wire::Setup& setup, const config::MeshConfig& mesh, config::NodeId gateway,
                      const Resolver& resolver, const std::vector<IpAddress>& remembered = {});

}  // namespace seawall::gateway
