// What shards need to know, taken from the mesh's description and the files that it names.
#pragma once

#include "gateway/supervisor/resolver.hpp"
#include "node/node.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

/// Reads certificates afresh and makes a new session-ticket key. Throws InputError, naming the service, if a
/// file is unusable, so that a bad one never reaches a shard.
proxy::wire::Service load_service(const config::MeshConfig& mesh, const config::Service& service,
                                  const Path& profile);

/// Throws InputError if `next` would replace a certificate that is still good with one that has expired.
void check_replacements(const proxy::wire::Setup& present, const proxy::wire::Setup& next);

/// Loads every service, and throws as that does. Applications that have a host name are left out.
proxy::wire::Setup make_setup(const node::Node& node);

/// Hands on the applications of each service that is still the same one, and reaches them in the same way.
void keep_applications(const proxy::wire::Setup& present, proxy::wire::Setup& next);

/// Gives each service its applications at that gateway's origin, and hides those of all origins. One
/// with a name that has yet to be looked up also keeps those that it has.
void set_applications(proxy::wire::Setup& setup, const config::MeshConfig& mesh, config::NodeId gateway,
                      const Resolver& resolver);

}  // namespace seawall::gateway
