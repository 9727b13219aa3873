// Every key of a scenario file, with its limits, listed once. The reader and the writer both walk these
// lists, calling `key(name, field)` or `key(name, field, limits)`.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace seawall::scenario {

constexpr Range kShare{0, 1};
constexpr Range kTime{0, 86'400};
constexpr Range kSpan{0.001, 86'400};
constexpr Range kSkew{0, 5};
constexpr Range kRate{0, 1e8};
constexpr Range kConnections{0, 1e9};
constexpr Range kServiceMs{0, 600'000};
constexpr Range kBodyBytes{1, 64 << 20};

void visit_keys(Scenario& scenario, auto& key) {
  key("name", scenario.name);
  key("seed", scenario.seed, {0, 0x1p63});
  key("duration_s", scenario.duration_s, {1, kTime.max});
  key("peacetime_s", scenario.peacetime_s, kTime);
}

void visit_keys(Internet& internet, auto& key) {
  key("networks", internet.networks, {10, 100'000});
  key("settle_s", internet.settle_s, {0, 3600});
  key("damping_share", internet.damping_share, kShare);
  key("ignore_prepend_share", internet.ignore_prepend_share, kShare);
  key("map_error", internet.map_error, kShare);
  key("distant_damping_share", internet.distant_damping_share, kShare);
  key("exits_per_region", internet.exits_per_region, {1, 16});
  key("main_provider_share", internet.main_provider_share, kShare);
  key("strip_prepend_share", internet.strip_prepend_share, kShare);
  key("hidden_metric_km", internet.hidden_metric_km, {0, 40'000});
  key("path_hunting_share", internet.path_hunting_share, kShare);
  key("flowspec_share", internet.flowspec_share, kShare);
  key("flowspec_rules", internet.flowspec_rules, {0, 1000});
  key("flip_share", internet.flip_share, kShare);
}

void visit_keys(Sites& sites, auto& key) {
  key("count", sites.count, {1, 1000});
  key("capacity_gbps", sites.capacity_gbps, {0.001, 1e6});
  key("capacity_mpps", sites.capacity_mpps, {0.001, 1e6});
  key("machines", sites.machines, {1, 16});
  key("link_share", sites.link_share, {0.01, 1});
  key("backhaul_loss", sites.backhaul_loss, kShare);
  key("backhaul_shared", sites.backhaul_shared);
}

void visit_keys(Origins& origins, auto& key) {
  key("count", origins.count, {1, 16});
  key("regions", origins.regions);
  key("gateways", origins.gateways, {1, 16});
  key("cap_rps", origins.cap_rps, {1, kRate.max});
  key("service_ms", origins.service_ms, kServiceMs);
  key("says_continue", origins.says_continue);
  key("http2", origins.http2);
  key("leaky_share", origins.leaky_share, kShare);
  key("look_alike_share", origins.look_alike_share, kShare);
  key("declined_share", origins.declined_share, kShare);
}

void visit_keys(Clients& clients, auto& key) {
  key("connections", clients.connections, kConnections);
  key("rps", clients.rps, kRate);
  key("network_skew", clients.network_skew, kSkew);
  key("connection_skew", clients.connection_skew, kSkew);
  key("lifetime_s", clients.lifetime_s, {kSpan.min, 1e9});
  key("request_bytes", clients.request_bytes, kBodyBytes);
  key("response_bytes", clients.response_bytes, kBodyBytes);
  key("pipelining_share", clients.pipelining_share, kShare);
  key("http2_share", clients.http2_share, kShare);
  key("no_timestamps_share", clients.no_timestamps_share, kShare);
  key("small_mtu_share", clients.small_mtu_share, kShare);
  key("nat_share", clients.nat_share, kShare);
  key("ipv6_share", clients.ipv6_share, kShare);
  key("timeout_s", clients.timeout_s, kSpan);
  key("keyed_share", clients.keyed_share, kShare);
  key("borrowing_share", clients.borrowing_share, kShare);
  key("accounts", clients.accounts, {0, 1e7});
  key("retries", clients.retries, {0, 100});
  key("tls", clients.tls);
}

void visit_keys(Merchants& merchants, auto& key) {
  key("start_s", merchants.start_s, kTime);
  key("count", merchants.count, {1, 1000});
  key("rps", merchants.rps, kRate);
  key("rps_per_connection", merchants.rps_per_connection, {0.001, 1e6});
  key("steady", merchants.steady);
}

void visit_keys(Rules& rules, auto& key) {
  key("initial", rules.initial, {0, 1e7});
  key("changes_per_s", rules.changes_per_s, {0, 1e7});
}

void visit_keys(Attack& attack, auto& key) {
  key("start_s", attack.start_s, kTime);
  key("end_s", attack.end_s, kTime);
  key("gbps", attack.gbps, {0, 1e6});
  key("mpps", attack.mpps, {0, 1e6});
  key("ramp_s", attack.ramp_s, kTime);
  key("networks", attack.networks, {1, 100'000});
  key("skew", attack.skew, kSkew);
  key("max_network_share", attack.max_network_share, {1e-5, 1});
  key("regions", attack.regions);
  key("spoofed_share", attack.spoofed_share, kShare);
  key("spoof_clean_share", attack.spoof_clean_share, kShare);
  key("ipv6_share", attack.ipv6_share, kShare);
  key("vectors", attack.vectors);
  key("pulse_s", attack.pulse, kSpan);
  key("move_every_s", attack.move_every_s, kTime);
  key("aim_every_s", attack.aim_every_s, kTime);
  key("reserve", attack.reserve, {1, 1000});
  key("connections_per_s", attack.connections_per_s, kRate);
  key("bot_addresses", attack.bot_addresses, {1, kConnections.max});
  key("bot_behaviour", attack.bot_behaviour);
  key("bot_disguise", attack.bot_disguise);
}

void visit_keys(Event& event, auto& key) {
  key("at_s", event.at_s, kTime);
  key("do", event.action);
  if (event.action != Action::shift && event.action != Action::demand) key("target", event.targets);
  key("for_s", event.for_s, kTime);
  switch (event.action) {
    case Action::kill:
    case Action::power_off:
      return key("disk", event.disk);
    case Action::partition:
      key("from", event.from);
      return key("one_way", event.one_way);
    case Action::degrade:
      key("loss", event.loss, kShare);
      return key("delay_ms", event.delay_ms, {0, 60'000});
    case Action::shift:
      return key("share", event.share, kShare);
    case Action::demand:
      key("rps", event.rps, kRate);
      key("connections", event.connections, kConnections);
      return key("ramp_s", event.ramp_s, kTime);
    case Action::slow:
      return key("service_ms", event.service_ms, kServiceMs);
    case Action::clock:
      return key("offset_s", event.offset_s, {-1e10, 1e10});
    case Action::slow_disk:
      return key("delay_ms", event.delay_ms, {0, 60'000});
    case Action::pause:
    case Action::drain:
    case Action::remove:
    case Action::restart:
      return;
  }
}

void visit_sections(Scenario& scenario, auto section) {
  section("internet", scenario.internet);
  section("sites", scenario.sites);
  section("origins", scenario.origins);
  section("clients", scenario.clients);
  section("rules", scenario.rules);
}

}  // namespace seawall::scenario
