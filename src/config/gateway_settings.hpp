// The [gateway] table: how gateways treat clients and applications.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"

namespace seawall::config {

class TomlTable;
struct Service;

/// The answers by which an application says that it did not carry a request out.
struct DecliningStatuses {
  std::vector<int> always;
  std::vector<int> with_retry_after;
};

/// Of those that a request has, the first holds its key.
constexpr std::array<std::string_view, 3> kUsualKeyFields{"Idempotency-Key", "X-Idempotency-Key",
                                                          "PayPal-Request-Id"};

/// How a service's requests use the retry ledger. proxy/keys/policy.cpp has the defaults.
struct KeySettings {
  bool ledger = true;
  std::vector<std::string> key_fields;                     ///< If any, they replace the usual ones.
  std::optional<std::vector<std::string>> account_fields;  ///< They replace GatewaySettings::account_header.
  std::vector<std::string> varying_fields;                 ///< Besides the usual ones.
  std::vector<std::string> credential_fields;              ///< Likewise.
  std::optional<DecliningStatuses> declining;
  /// What earlier keys were stored under. While any is set, each key is claimed there as well.
  std::optional<std::vector<std::string>> former_account_fields;
  std::string former_name;
  std::optional<Path> former_client_ca;  ///< Empty if there was none. Relative to the profile.
  bool repeat_lost = false;  ///< An origin's application knows the keys that it has had, and runs none twice.
  /// Lets two certificates send equal requests under one key. It is off because a retry under a renamed
  /// certificate then runs again. Turn it on if every renewal keeps a name, and clients number their keys.
  /// See journal/decisions/ledger/renamed-certificates.md.
  bool stable_certificate_names = false;
};

/// How to treat one service's applications: [gateway.service.NAME].
struct ApplicationSettings {
  std::string health_path;  ///< Without it, a check only connects.
  std::string health_host;  ///< The Host of that check, if the usual one will not do.
  std::string tls_name;     ///< The name on their certificates. Plain HTTP without it.
  std::optional<Path> tls_ca;
  KeySettings keys;
  /// At each origin, like the next. 0 is no limit of its own. For passthrough, both count connections.
  std::uint32_t max_in_flight = 0;
  std::uint32_t max_rps = 0;
  /// Confirms each request early, so that a slow server can use its cap. It is off because many servers
  /// mishandle `Expect`. Turn it on for one that answers it at once. See
  /// journal/decisions/admission/proof-that-a-request-was-read.md.
  bool expect_continue = false;
  /// Lets any slow server use about 97% of the cap. It is off because a server that was frozen then wakes to
  /// more than the cap. Turn it on for one that bears that, and not `expect_continue`.
  /// See journal/decisions/admission/counting-on-acknowledgements.md.
  bool count_on_ack = false;
  /// Offers clients HTTP/2. It is off because keeping a connection's streams in order needs an early
  /// confirmation, and no kind suits every server. Turn it on once one is set. See
  /// journal/decisions/proxy/http2-from-clients.md.
  bool http2 = false;
  /// Speaks HTTP/2 to the applications, which gRPC needs, and which confirms each request early. It is off
  /// because no trial tells whether a server bears it. See journal/decisions/proxy/http2-to-applications.md.
  bool application_http2 = false;
  bool hiding = true;
  std::vector<IpAddress> hidden_addresses;  ///< Besides the gateway's, like the next.
  std::vector<Prefix> shown_addresses;
  bool proxy_protocol = false;  ///< For passthrough, like the next.
  std::optional<double> idle_timeout_s;
};

struct GatewaySettings {
  std::uint32_t workers = 2;  ///< At least; more start as connections grow.
  std::uint32_t max_connections = 1'000'000;
  double idle_timeout_s = 3600;
  double application_timeout_s = 75;
  double drain_s = 30;
  std::string account_header;
  /// Lets `seawall trace` tell a request's whole story. It is off because it writes 400 bytes a request. Turn
  /// it on where a disk can spare that. A relative path is below the state directory. See
  /// journal/decisions/operation/request-ids.md.
  std::optional<Path> access_log;
  std::vector<Prefix> partners;  ///< Never slowed down or banned.
  std::vector<Prefix> shown_addresses;
  std::vector<IpAddress> hidden_addresses;  ///< Besides those that the mesh's description names.
  std::map<std::string, ApplicationSettings> services;
};

GatewaySettings read_gateway_settings(TomlTable table, const std::vector<Service>& declared,
                                      size_t most_gateways);

}  // namespace seawall::config
