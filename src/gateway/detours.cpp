#include "gateway/detours.hpp"

namespace seawall::gateway {
namespace {

/// One for room, and one more to the origin that must repeat a lost request.
constexpr std::uint32_t kMostHops = 2;

detour::Router::Handlers handlers_for(proxy::Crew& crew) {
  return {.deliver =
              [&crew](std::uint32_t worker, detour::wire::Parcel parcel) {
                if (auto* outbox = crew.outbox({worker})) *outbox->add_parcels() = std::move(parcel);
              },
          .choose_host =
              [&crew] {
                const auto worker = crew.next_worker();
                return worker ? std::optional(worker->value) : std::nullopt;
              }};
}

}  // namespace

Detours::Detours(node::Node& node, proxy::Crew& crew)
    : node_(node), crew_(crew), router_(node.mesh(), handlers_for(crew)) {
  node.add_status("detours", [this] {
    proxy::Counters counters = crew_.counters();
    return http::Json{{"sent", sent_}, {"guests", counters.guests()}, {"lost", counters.lost_detours()}};
  });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

std::optional<proxy::wire::Ruling::Detour> Detours::begin(config::NodeId gateway, std::uint32_t hops,
                                                          admission::Weight weight, Duration spent) {
  const auto round_trip = router_.reach(gateway);
  if (!round_trip || hops >= kMostHops) return std::nullopt;
  ++sent_;
  proxy::wire::Ruling::Detour ruling;
  ruling.set_gateway(gateway.value);
  detour::wire::Passage& passage = *ruling.mutable_passage();
  passage.set_hops(hops + 1);
  passage.set_weight(weight);
  passage.set_spent_ms((spent + *round_trip) / 1ms);
  return ruling;
}

std::optional<config::NodeId> Detours::gateway_at(std::string_view origin) {
  const auto& origins = node_.config().origins;
  const auto found = std::ranges::find(origins, origin, &config::Origin::name);
  if (found == origins.end()) return std::nullopt;
  for (size_t i = 0; i < found->gateways.size(); ++i) {
    const config::NodeId id = found->gateways[(sent_ + i) % found->gateways.size()].id;
    if (router_.reach(id)) return id;
  }
  return std::nullopt;
}

void Detours::collect(node::Metrics& metrics) const {
  proxy::Counters counters = crew_.counters();
  metrics.counter("detour_sent_total", "Requests sent to another origin.", sent_);
  metrics.counter("detour_guests_total", "Requests that came from another origin.", counters.guests());
  metrics.counter("detour_lost_total", "Requests sent to another origin from which nothing came back.",
                  counters.lost_detours());
  const std::string help = "Bytes of detours between this gateway and others.";
  metrics.counter("detour_bytes_total", help, router_.counters().sent_bytes, {{"direction", "out"}});
  metrics.counter("detour_bytes_total", help, router_.counters().received_bytes, {{"direction", "in"}});
}

}  // namespace seawall::gateway
