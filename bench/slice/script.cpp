#include "bench/slice/script.hpp"

#include "admission/fairness/gossip.hpp"
#include "base/bytes.hpp"
#include "flows/flows.pb.h"

namespace seawall::bench {
namespace {

using namespace admission;

constexpr Duration kNewsPeriod = 500ms;
constexpr size_t kNetworks = 2000;

/// Clients' rates follow Zipf's law with an exponent of 0.8, as the lab's do.
std::vector<News> make_news(const Size& size) {
  Random random(1);
  Bytes memory(Sources::bytes_for(1U << 19));
  Sources sources(memory);
  Gossip gossip;
  std::vector<News> all;
  for (Instant now{1h}; all.size() < 360; now += kNewsPeriod) {
    sources.count_time(kNewsPeriod, true);
    for (int request = 0; request < size.rps / size.gateways * to_seconds(kNewsPeriod); ++request) {
      const double rank = std::pow(random.uniform(0.3, 1), 5) * size.connections / size.gateways;
      const std::uint64_t client = Random(static_cast<std::uint64_t>(rank))();
      const SourceId source = source_of(IpAddress::from_v4(client));
      const Activity served{.asked = 1, .served = 1};
      gossip.add(source, served);
      sources.record(source, {served}, 1, now);
      gossip.add(value_of(Trait::network, client % kNetworks), served);
      gossip.add(value_of(Trait::software, random.below(200)), served);
    }
    all.push_back(gossip.take(sources, size.gateways - 1, now).value());
  }
  all.erase(all.begin(), all.begin() + all.size() * 2 / 3);  // while histories were young
  return all;
}

}  // namespace

Script::Script(const Size& whole, const config::MeshConfig& config) : size(whole), news(make_news(whole)) {
  Hearsay heard;
  for (const config::Gateway* gateway : config.gateways()) {
    Reservation& one = (*heard.mutable_reservations())[gateway->id.value];
    one.set_origin(gateway->origin);
    one.set_part(3.0 / size.gateways);
  }
  hearsay = heard.SerializeAsString();
  Random random(1);
  flows::v1::GatewayMessage listed;
  for (int count = 0; count < size.regulars; ++count) {
    listed.mutable_regulars()->add_addresses(std::string(as_text(IpAddress::from_v4(random()).bytes())));
    listed.mutable_regulars()->mutable_lengths()->push_back(32);
  }
  regulars = listed.SerializeAsString();
}

}  // namespace seawall::bench
