// The CPU time that weighing adds to a request, in a shard and in its supervisor.
#include "admission/fairness/weigher.hpp"
#include "bench/figures.hpp"
#include "gateway/shard/request_traits.hpp"
#include "mesh/mesh.hpp"
#include "tests/admission/governor.hpp"

namespace seawall::bench {
namespace {

constexpr int kRequestsInATick = 1000;
constexpr int kTicks = 600;
constexpr double kMerchants = 100'000;

const proxy::Head kHead{
    .method = "POST",
    .target = "/v1/tokens",
    .fields = {{"Host", "pay.example"},
               {"Content-Length", "60"},
               {"Authorization", "Bearer"},
               {"User-Agent",
                "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) "
                "Chrome/141.0.0.0 Safari/537.36"},
               {"Content-Type", "application/json"},
               {"Idempotency-Key", "1"},
               {"Accept", "*/*"},
               {"Sec-Fetch-Site", "cross-site"},
               {"Accept-Encoding", "gzip"},
               {"Accept-Language", "en"}}};

void measure(Figures& figures, bool is_short) {
  config::MeshConfig config;
  config.origins.push_back({.cap_rps = 120'000});
  config.origins[0].gateways.emplace_back();
  Instant now{1h};
  admission::Governor governor({}, config, 1, now);
  admission::Weigher weigher(governor.memory.histories);
  const admission::Allowance allowance{.is_short = is_short};
  const gateway::TraitKey key;
  Random random(1);
  std::string credential(48, 'k');
  double in_shard = 0;
  double in_supervisor = 0;
  for (int tick = 0; tick < kTicks; ++tick, now += admission::kTickPeriod) {
    const double began = thread_cpu_seconds();
    for (int i = 0; i < kRequestsInATick; ++i) {
      // By Zipf's law. Every other request is from a new shopper's address.
      const auto merchant = static_cast<std::uint32_t>(std::pow(kMerchants, random.uniform()));
      std::memcpy(credential.data(), &merchant, sizeof merchant);
      const proxy::Query query{.service = "api",
                               .client = IpAddress::from_v4(i % 2 == 0 ? Random(merchant)() : random()),
                               .route = random.below(20),
                               .head = &kHead,
                               .credential = credential,
                               .fingerprint = "t13d1516h2_8daaf6152771_e5627efa2ab1"};
      admission::Request request{.source = admission::source_of(query.client),
                                 .traits = gateway::RequestTraits(key, query).digests()};
      weigher.count(request, weigher.weigh(request, allowance, random, now), {.served = 1});
    }
    admission::Summary summary;
    weigher.summarize(summary);
    const Bytes message = encode(summary);
    const double sent = thread_cpu_seconds();
    governor.supervisor.handle_summary(0, admission::decode_summary(message).value(), now);
    governor.supervisor.tick(now);
    in_shard += sent - began;
    in_supervisor += thread_cpu_seconds() - sent;
  }
  constexpr double kToMicroseconds = 1e6 / (kTicks * kRequestsInATick);
  const std::string when = is_short ? "short of room" : "with room";
  fmt::print(stderr, "in the supervisor: {:.2f} us\n", in_supervisor * kToMicroseconds);
  figures.at_most("weighing a request " + when + ", us", (in_shard + in_supervisor) * kToMicroseconds, 3);
}

/// A full-size gateway hears of 300,000 requests a second from 29 others.
void measure_news(Figures& figures) {
  constexpr int kGateways = 29;
  constexpr int kPeriods = 20;
  constexpr int kRequestsInNews = 4500;
  constexpr double kSources = 500'000;
  Bytes memory(admission::Histories::bytes_for(1U << 19));
  admission::Histories histories(memory);
  Random random(1);
  Instant now{1h};
  double spent = 0;
  for (int turn = 0; turn < kGateways * kPeriods; ++turn, now += 15ms) {
    admission::Gossip gossip;
    for (int i = 0; i < kRequestsInNews; ++i) {
      const auto merchant = static_cast<std::uint64_t>(std::pow(kMerchants, random.uniform()));
      const std::uint64_t source = i % 2 == 0 ? merchant : 1 + random.below(kSources);
      gossip.add(admission::SourceId{source}, {.asked = 1, .served = 1});
      gossip.add(admission::TraitValue{Random(merchant)()}, {.asked = 1, .served = 1});
    }
    const std::string message = gossip.take(histories.sources, 1, now).value().SerializeAsString();
    const double began = thread_cpu_seconds();
    learn(mesh::decode<admission::News>(as_bytes(message)).value(), histories, now);
    spent += thread_cpu_seconds() - began;
  }
  figures.at_most("learning of a request at another gateway, us",
                  spent * 1e6 / (kGateways * kPeriods * kRequestsInNews), 0.3);
}

}  // namespace
}  // namespace seawall::bench

int main() {
  seawall::bench::Figures figures;
  for (const bool is_short : {false, true}) seawall::bench::measure(figures, is_short);
  seawall::bench::measure_news(figures);
  figures.print();
}
