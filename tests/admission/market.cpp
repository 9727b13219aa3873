#include "tests/admission/market.hpp"

#include "flows/site/doors.hpp"

namespace seawall::admission {
namespace {

constexpr size_t kTicksToReachSites = 3;
constexpr Duration kHandshake = 100ms;
constexpr double kDeclined = 0.08;

/// In one of 64 networks.
std::uint32_t address_from(std::uint64_t number) {
  return 0x64400000 + Random(number).below(1U << 22);
}

Traits traits_of(const Call& call) {
  Traits traits;
  traits.set(Trait::route, call.route);
  traits.set(Trait::shape, call.shape);
  traits.set(Trait::credential, call.credential);
  traits.set(Trait::fingerprint, call.fingerprint);
  traits.set(Trait::header_order, call.header_order);
  traits.set(Trait::agent, call.agent);
  traits.set(Trait::software,
             call.fingerprint ^ std::rotl(call.header_order, 21) ^ std::rotl(call.agent, 42));
  traits.set(Trait::network, call.ipv6 ? source_of(*call.ipv6, 32).value : call.address >> 16);
  return traits;
}

}  // namespace

Market::Market(const Layout& layout, double load) : origins(layout), caps(layout.origins * layout.cap) {
  origins.claim_time = 20ms;
  const auto count = static_cast<size_t>(load * caps * 0.45);
  for (double sum = 0; business_up_to_.size() < count;)
    business_up_to_.push_back(sum += 1.0 / (business_up_to_.size() + 1));
  run_for(kTickPeriod);
  arrive(load * caps * 5 / 6, Instant::max(), std::make_shared<std::function<void()>>([this] {
           const size_t merchant = some_merchant();
           send(business_of(merchant), merchant < 5 ? large_merchants : merchants, origins.time.now(),
                retries);
         }));
  add(load / 6, shoppers, [this] { return shopping_at(some_merchant()); });
}

size_t Market::some_merchant() {
  return std::ranges::lower_bound(business_up_to_, random.uniform(0, business_up_to_.back())) -
         business_up_to_.begin();
}

Call Market::business_of(size_t merchant) {
  const bool charges = random.chance(0.8);
  Call call{.address = address_from(merchant),
            .route = charges ? Call::charge : Call::look_up,
            .shape = charges ? 6U : 0U,
            .credential = 2 * merchant + 1,
            .keeps_alive = merchant % 4 != 3,
            .rejected_share = charges ? kDeclined : 0};
  call.use_software(1 + merchant % 4);
  return call;
}

Call Market::shopping_at(size_t merchant) {
  const bool pays = random.chance(0.5);
  Call call{.address = address_from(random()),
            .route = pays ? Call::token : Call::page,
            .shape = pays ? 5U : 0U,
            .credential = pays ? 2 * merchant + 2 : 0,
            .rejected_share = pays ? kDeclined : 0};
  call.use_software(kChrome + (random.chance(0.6) ? 0 : random.chance(0.75) ? 1 : 2));
  if (ipv6_share > 0 && random.chance(ipv6_share)) call.ipv6 = ipv6_within("3fff::/29");
  return call;
}

IpAddress Market::ipv6_within(std::string_view prefix) {
  const Prefix network = Prefix::parse(prefix).value();
  return address_of({source_of(network.address()).value | random() >> network.length()});
}

std::uint32_t Market::bot_address(size_t count) {
  return address_from((1U << 30) + random.below(count));
}

void Market::add(double load, Score& score, Caller caller, Duration span) {
  arrive(load * caps, origins.time.now() + span,
         std::make_shared<std::function<void()>>([this, &score, caller = std::move(caller)] {
           send(caller(), score, origins.time.now(), &score == &bots ? 0 : retries);
         }));
}

void Market::arrive(double rps, Instant end, const std::shared_ptr<std::function<void()>>& action) {
  origins.time.after(from_seconds(random.exponential(1 / rps)), [=, this] {
    if (origins.time.now() > end) return;
    (*action)();
    arrive(rps, end, action);
  });
}

void Market::run_for(Duration span) {
  for (const Instant end = origins.time.now() + span; origins.time.now() < end;) {
    rooms_.emplace_back();
    for (const auto& gateway : origins.gateways)
      rooms_.back().push_back(gateway->dead ? flows::Room() : gateway->supervisor.room());
    if (rooms_.size() > kTicksToReachSites) rooms_.pop_front();
    origins.time.run_for(kTickPeriod);
  }
}

void Market::begin_scoring() {
  scored_from_ = origins.time.now();
  large_merchants = merchants = shoppers = bots = {};
}

void Market::kill(size_t gateway) {
  origins.gateways[gateway]->dead = true;
  for (auto& [address, connections] : idle_) std::erase(connections, gateway);
}

// Each address has its own nearest origin.
std::optional<size_t> Market::dial(const IpAddress& client) {
  const SourceId source = source_of(client);
  std::vector<std::vector<flows::OpenGateway>> by_distance(origins.applications.size());
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway) {
    const auto rank = static_cast<int>((origins.origin_of(gateway) + source.value) % by_distance.size());
    by_distance[rank].push_back(
        {static_cast<filter::GatewaySlot>(gateway), rooms_.front()[gateway], 20ms + rank * 60ms});
  }
  const auto gateway = origins.pass(flows::share_out(by_distance), source);
  if (!gateway) return std::nullopt;
  Shard& shard = origins.gateways[*gateway]->shards[0].shard;
  const Instant now = origins.time.now();
  if (!shard.admit_connection(shard.source_for(client, now), false, now)) return std::nullopt;
  if (!client.is_v4()) {
    shard.open(++last_connection_, client, now);
    origins.time.after(2 * kHandshake, [&shard, connection = last_connection_] { shard.close(connection); });
  }
  return gateway;
}

void Market::send(const Call& call, Score& score, Instant due, int retries_left) {
  const auto conclude = [=, this, &score](bool is_answered) {
    if (!is_answered && retries_left > 0) {
      return origins.time.after(from_seconds(random.uniform(1, 2)),
                                [=, this, &score, retry = call]() mutable {
                                  retry.keeps_alive = false;
                                  send(retry, score, due, retries_left - 1);
                                });
    }
    if (due < scored_from_) return;
    ++score.due;
    score.on_time += is_answered && origins.time.now() - due <= 1s ? 1 : 0;
    score.failed += is_answered ? 0 : 1;
  };
  const IpAddress client = call.ipv6.value_or(IpAddress::from_v4(call.address));
  const bool is_first = !call.keeps_alive || idle_[call.address].empty();
  const std::optional<size_t> gateway = is_first ? dial(client) : idle_[call.address].back();
  if (!gateway) return conclude(false);
  if (!is_first) idle_[call.address].pop_back();
  origins.time.after(is_first ? kHandshake : 0s, [=, this] {
    const SourceId source =
        origins.gateways[*gateway]->shards[0].shard.source_for(client, origins.time.now());
    const Request request{.source = source,
                          .route = call.route,
                          .first = is_first,
                          .may_detour = true,
                          .traits = traits_of(call)};
    auto& shards = origins.gateways[*gateway]->shards;
    const size_t shard = random.below(shards.size());
    const Standing standing =
        origins.gateways[*gateway]->supervisor.sources().judge(source, {}, origins.time.now()).standing;
    origins.request(*gateway, shard, request, std::make_shared<Tally>(),
                    [=, this, &shards](Decision decision) {
                      if (!decision.is_refusal() && random.chance(call.rejected_share))
                        shards[shard].shard.count_rejected(request, {.standing = standing});
                      if (call.keeps_alive && !decision.move_client && !origins.gateways[*gateway]->dead)
                        idle_[call.address].push_back(*gateway);
                      conclude(!decision.is_refusal());
                    });
  });
}

}  // namespace seawall::admission
