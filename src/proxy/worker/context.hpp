// What the connections of one shard share.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/random.hpp"
#include "detour/pipes.hpp"
#include "proxy/h2/budget.hpp"
#include "proxy/hiding/far_ranges.hpp"
#include "proxy/hiding/hider.hpp"
#include "proxy/io/alarm.hpp"
#include "proxy/io/wakeups.hpp"
#include "proxy/keys/policy.hpp"
#include "proxy/outcomes.hpp"
#include "proxy/request/access_log.hpp"
#include "proxy/upstream/pool.hpp"
#include "proxy/worker/abandoned.hpp"
#include "proxy/worker/held_bytes.hpp"
#include "proxy/worker/pace.hpp"
#include "proxy/worker/socket_memory.hpp"
#include "proxy/worker/spent_ports.hpp"
#include "proxy/worker/ticket.hpp"
#include "proxy/worker/virtual_hosts.hpp"

namespace seawall::proxy {

/// A reload makes a new one. Requests in flight keep the one under which they were ruled on.
struct Service {
  std::string name;
  std::vector<Endpoint> endpoints;  ///< One for each family.
  std::optional<TlsContext> tls;
  Hider& hider;  ///< The same for every version.
  Pool pool;
  KeyPolicy keys;
  const VirtualHosts* virtual_hosts = nullptr;  ///< Null if every name at its endpoint is its own.
  std::optional<wire::Passthrough> passthrough;
  bool counts_on_ack = false;
  bool offers_http2 = false;       ///< To clients.
  bool application_http2 = false;  ///< So a gRPC call can stream both ways.
  std::vector<std::string> former_names;

  [[nodiscard]] bool is_at(const Endpoint& one) const { return std::ranges::count(endpoints, one) > 0; }
  /// Where that client has reached it.
  [[nodiscard]] const Endpoint& endpoint_for(const IpAddress& client) const {
    return client.is_v4() ? endpoints.front() : endpoints.back();
  }
  /// Whether a request that has been prepared for an application is for this service.
  [[nodiscard]] bool is_named_by(const Head& request) const {
    return virtual_hosts == nullptr || virtual_hosts->leads_to(authority_of(request), *this);
  }
};

std::vector<Endpoint> endpoints_of(const wire::Service& service);

/// Both throw InputError for unusable keys or certificates, and return nothing for plain HTTP.
std::optional<TlsContext> client_tls(const wire::Service& service);
std::optional<TlsContext> application_tls(const wire::Service& service);

/// What memory is shared out by: an IPv4 address, or an IPv6 /48, which anyone can have.
IpAddress source_of(const IpAddress& client);

struct Context {
  Admitter& admitter;
  Poller poller{};
  Alarms alarms;
  Wakeups wakeups;
  Lingering lingering;
  Abandoned abandoned;
  SpentPorts spent_ports;
  detour::Pipes pipes{secret_number()};
  AccessLog access_log;
  Counters counters;
  wire::Conditions conditions;
  std::map<std::string, std::set<Endpoint>> servers_in_use;  ///< Pool::in_use(), by each name of a service.

  bool is_refusing = false;  ///< The process is about to end, so no request may begin to run.
  Duration idle_timeout{};
  Duration application_timeout{};
  Usage usage;
  BodyMemory bodies;
  SocketMemory sockets{usage};
  absl::flat_hash_map<IpAddress, size_t> websockets;  ///< By source, with gRPC's streams.
  FarRanges far_ranges{usage};
  SourceBudgets frame_budgets;
  Pacer pacer{};
};

}  // namespace seawall::proxy
