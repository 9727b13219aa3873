// Who is served during floods of real requests, honest surges and losses of capacity.
#include <set>

#include "tests/admission/market.hpp"

namespace seawall::admission {
namespace {

struct Setting {
  const char* name;
  Layout layout;
  double load;
};

const auto kSettings =
    std::to_array<Setting>({{"quiet", {.gateways = 2, .cap = 200}, 0.33},
                            {"peak", {.origins = 3, .gateways = 2, .cap = 240, .shards = 2}, 0.83}});

/// So many that each asks every 2 s in a flood of 2.5 times the caps.
size_t few_bots(const Market& market) {
  return static_cast<size_t>(5 * market.caps);
}

Call script(Market& market) {
  Call call{market.bot_address(few_bots(market)), Call::token, 2, 999'999};
  call.use_software(99);
  call.keeps_alive = true;
  call.rejected_share = 1;
  return call;
}

Call like_a_shopper(Market& market, size_t addresses) {
  Call call = market.shopping_at(market.some_merchant());
  call.address = market.bot_address(addresses);
  return call;
}

Call card_test(Market& market, size_t merchant, size_t addresses) {
  Call call{market.bot_address(addresses), Call::token, 5, 2 * merchant + 2};
  call.use_software(Market::kChrome);
  call.rejected_share = 0.9;
  return call;
}

Call made_up(Market& market) {
  Random& random = market.random;
  return {market.bot_address(100'000), random(), random.below(12), random(), random(), random(), random()};
}

struct Flood {
  const char* name;
  std::function<Call(Market&)> call;
  double load = 2.5;
  double least_for_shoppers = 0.9;
  /// What the bots do before the flood.
  std::function<void(Market&, const Market::Caller&)> prepare = [](Market&, const Market::Caller&) {};
};

void warm_up(Market& market, const Market::Caller& caller) {
  market.add(0.88 - (market.caps > 200 ? kSettings[1] : kSettings[0]).load, market.bots, caller, 2min);
  market.run_for(2min);
}

const auto kFloods = std::to_array<Flood>({
    {"one_script", script},
    {"just_over_the_caps", script, 0.75},
    {"all_made_up", made_up},
    {"ten_times_the_caps", [](Market& market) { return card_test(market, 3, 100'000); }, 10, 0.95},
    {"made_up_credentials",
     [](Market& market) {
       Call call = like_a_shopper(market, 100'000);
       call.credential = market.random();
       call.rejected_share = 1;
       return call;
     }},
    {"cards_at_the_largest_merchant", [](Market& market) { return card_test(market, 0, few_bots(market)); }},
    {"cards_at_every_merchant",
     [](Market& market) { return card_test(market, market.some_merchant(), few_bots(market)); }},
    {"stolen_secret",
     [](Market& market) {
       Call call = market.business_of(0);
       call.address = market.bot_address(few_bots(market));
       return call;
     }},
    {"one_network",
     [](Market& market) {
       Call call = like_a_shopper(market, 100'000);
       call.address &= 0xffc0ffff;
       return call;
     }},
    {"one_odd_trait_each",
     [](Market& market) {
       Call call = like_a_shopper(market, 100'000);
       const std::array traits{&call.route, &call.credential, &call.fingerprint, &call.header_order,
                               &call.agent};
       *traits[market.random.below(traits.size())] = market.random();
       return call;
     }},
    {"behind_a_decoy",
     [](Market& market) {
       return market.random.chance(0.8) ? made_up(market) : card_test(market, 3, 100'000);
     },
     5},
    {"shoppers_that_come_back", [](Market& market) { return like_a_shopper(market, few_bots(market)); }},
    {"warmed_up",
     [](Market& market) {
       Call call = script(market);
       call.rejected_share = 0;
       return call;
     },
     2.5, 0.9, warm_up},
    {"warmed_up_shoppers", [](Market& market) { return like_a_shopper(market, few_bots(market)); }, 2.5, 0.9,
     warm_up},
    {"after_pulses",
     [](Market& market) {
       Call call = card_test(market, 3, 100'000);
       call.rejected_share = 0;
       return call;
     },
     2.5, 0.9,
     [](Market& market, const Market::Caller& caller) {
       for (int pulse = 0; pulse < 8; ++pulse) {
         market.add(2.5, market.bots, caller, 2s);
         market.run_for(10s);
       }
     }},
    {"like_everybody_from_fresh_addresses",
     [](Market& market) {
       Call call = market.random.chance(0.03) ? market.shopping_at(market.some_merchant())
                                              : market.business_of(market.some_merchant());
       call.address = market.bot_address(4'000'000);
       return call;
     }},
    // Nothing tells these from new customers, who therefore share their fate.
    {"just_like_shoppers", [](Market& market) { return like_a_shopper(market, 4'000'000); }, 2.5, 0.05},
    {"just_like_everybody",
     [](Market& market) {
       Call call = market.random.chance(1.0 / 6) ? market.shopping_at(market.some_merchant())
                                                 : market.business_of(market.some_merchant());
       call.address = market.bot_address(few_bots(market));
       return call;
     },
     2.5, 0},
});

void print(const Market& market) {
  fmt::print("{:45} on time: large merchants {:.1f}%, others {:.1f}%, shoppers {:.1f}%, bots {:.1f}%\n",
             testing::UnitTest::GetInstance()->current_test_info()->name(),
             100 * market.large_merchants.share(), 100 * market.merchants.share(),
             100 * market.shoppers.share(), 100 * market.bots.share());
}

class Floods : public testing::TestWithParam<std::tuple<Setting, Flood>> {};

INSTANTIATE_TEST_SUITE_P(Kinds, Floods,
                         testing::Combine(testing::ValuesIn(kSettings), testing::ValuesIn(kFloods)),
                         [](const auto& each) {
                           return fmt::format("{}_{}", std::get<0>(each.param).name,
                                              std::get<1>(each.param).name);
                         });

TEST_P(Floods, LeaveCustomersTheirServiceAfterTenSeconds) {
  const auto& [setting, flood] = GetParam();
  Market market(setting.layout, setting.load);
  market.run_for(1min);
  const Market::Caller caller = [&] { return flood.call(market); };
  flood.prepare(market, caller);
  market.add(flood.load, market.bots, caller);
  market.run_for(10s);
  market.begin_scoring();
  market.run_for(30s);
  print(market);
  EXPECT_GE(market.large_merchants.share(), 0.99);
  EXPECT_GE(market.merchants.share(), 0.99);
  EXPECT_GE(market.shoppers.share(), flood.least_for_shoppers);
  EXPECT_LE(market.origins.peak_receipts(0), setting.layout.cap);
}

TEST(LongFlood, DoesNotBecomeTheBaseline) {
  Market market(kSettings[0].layout, kSettings[0].load);
  market.run_for(1min);
  market.add(1, market.bots, [&] {
    Call call = card_test(market, 3, few_bots(market));
    call.rejected_share = 0;
    return call;
  });
  market.run_for(20min);
  market.begin_scoring();
  market.run_for(30s);
  print(market);
  EXPECT_GE(market.merchants.share(), 0.99);
  EXPECT_GE(market.shoppers.share(), 0.95);
}

TEST(LongFlood, ThatFirstStaysWithinTheCapsEarnsLittle) {
  Market market(kSettings[0].layout, kSettings[0].load);
  market.run_for(1min);
  const auto caller = [&] {
    Call call = like_a_shopper(market, 4'000'000);
    call.agent = 99;
    return call;
  };
  market.add(0.55, market.bots, caller);
  market.run_for(10min);
  market.add(0.5, market.bots, caller);
  market.run_for(10s);
  market.begin_scoring();
  market.run_for(30s);
  print(market);
  EXPECT_GE(market.shoppers.share(), 0.95);
}

TEST(BorrowedCredential, LeavesItsOwnShoppersWithOtherBrowsersTheirService) {
  Market market(kSettings[0].layout, kSettings[0].load);
  Market::Score own_shoppers;
  market.add(0.02, own_shoppers, [&] {
    Call call = card_test(market, 3, 4'000'000);
    call.use_software(Market::kChrome + 1);
    call.rejected_share = 0;
    return call;
  });
  market.run_for(1min);
  market.add(2.5, market.bots, [&] { return card_test(market, 3, 4'000'000); });
  market.run_for(10s);
  own_shoppers = {};
  market.run_for(30s);
  fmt::print("on time: {:.1f}%\n", 100 * own_shoppers.share());
  EXPECT_GE(own_shoppers.share(), 0.9);
}

// In peace their first requests earn them a history, and in a flood they do not.
TEST(ShoppersOfSeveralSteps, FinishDuringAFlood) {
  for (const Flood& flood : kFloods) {
    if (!std::set<std::string>{"one_script", "all_made_up", "cards_at_every_merchant",
                               "shoppers_that_come_back"}
             .contains(flood.name))
      continue;
    Market market(kSettings[0].layout, kSettings[0].load);
    Market::Score score;
    std::array<Call, 40> shoppers;
    size_t count = 0;
    market.add(0.1, score, [&] {
      Call& call = shoppers[count % shoppers.size()];
      const size_t step = (count / shoppers.size() + count % shoppers.size()) % 6;
      if (step == 0 || call.address == 0) call = market.shopping_at(market.some_merchant());
      call.route = 100 + step;
      call.keeps_alive = true;
      ++count;
      return call;
    });
    market.run_for(90s);
    market.add(2.5, market.bots, [&] { return flood.call(market); });
    market.run_for(10s);
    score = {};
    market.run_for(30s);
    fmt::print("{}: on time: {:.1f}%\n", flood.name, 100 * score.share());
    EXPECT_GE(score.share(), 0.9) << flood.name;
  }
}

// With no merchants, nothing that these bots send is unlike the whole.
TEST(OnlyShoppers, AreToldFromExactCopiesInOtherNetworks) {
  Market market(kSettings[0].layout, 0.02);
  market.add(0.5, market.shoppers, [&] { return market.shopping_at(0); });
  market.run_for(1min);
  market.add(2.5, market.bots, [&] {
    Call call = market.shopping_at(0);
    call.address = 0x0a000000 + market.random.below(1U << 24);
    return call;
  });
  market.run_for(10s);
  market.begin_scoring();
  market.run_for(30s);
  print(market);
  EXPECT_GE(market.shoppers.share(), 0.9);
}

/// Ten addresses that reconnect for each request, at five times the caps.
Call reconnecting(Market& market) {
  Call call = script(market);
  call.address = 1 + market.random.below(10);
  call.keeps_alive = false;
  call.rejected_share = 0;
  return call;
}

TEST(SharedAddress, IsServedBesideItsBotAndIsNotLimitedAtTheSites) {
  Market market(kSettings[0].layout, kSettings[0].load);
  Market::Score neighbours;
  market.add(0.005, neighbours, [&] {
    Call call = market.shopping_at(market.some_merchant());
    call.address = 1;
    return call;
  });
  market.run_for(1min);
  market.add(5, market.bots, [&] { return reconnecting(market); });
  market.run_for(10s);
  neighbours = {};
  std::set<SourceId> expected;
  for (std::uint32_t address = 2; address <= 10; ++address)
    expected.insert(source_of(IpAddress::from_v4(address)));
  const auto limited = [&] { return std::set(market.origins.banned.begin(), market.origins.banned.end()); };
  EXPECT_EQ(limited(), expected);
  market.run_for(90s);
  EXPECT_EQ(limited(), expected);
  EXPECT_GE(neighbours.share(), 0.9);
}

TEST(RefusedMerchants, AreNotLimitedAtTheSitesWithAPoolOrWithAPast) {
  Market market(kSettings[0].layout, kSettings[0].load);
  market.run_for(1min);
  market.add(2, market.merchants, [&] { return market.business_of(5000); });
  market.add(0.2, market.merchants, [&] { return market.business_of(3); });
  market.run_for(1min);
  EXPECT_GT(market.merchants.failed, 10'000);
  EXPECT_TRUE(market.origins.banned.empty());
}

TEST(RejectedPool, IsLimitedAtTheSites) {
  Market market(kSettings[0].layout, kSettings[0].load);
  market.run_for(1min);
  market.add(5, market.bots, [&] {
    Call call = script(market);
    call.address = 1;
    return call;
  });
  market.run_for(10s);
  EXPECT_FALSE(market.origins.banned.empty());
}

TEST(BlankGateway, InheritsTheHistoriesInMidFlood) {
  Market market(kSettings[0].layout, kSettings[0].load);
  market.run_for(1min);
  market.add(2.5, market.bots, [&] { return script(market); });
  market.run_for(10s);
  market.origins.forget_histories(0);
  market.run_for(10s);
  market.begin_scoring();
  market.run_for(20s);
  print(market);
  EXPECT_GE(market.merchants.share(), 0.99);
  EXPECT_GE(market.shoppers.share(), 0.99);
}

TEST(Histories, OfASourceAreKnownAtGatewaysThatItHasNeverUsed) {
  constexpr SourceId kMerchant{7};
  Origins origins({.origins = 2});
  origins.offer(0, 50, 1min, {.source = kMerchant});
  origins.time.run_for(1min);
  const auto regulars = origins.gateways[1]->supervisor.sources().regulars(1, origins.time.now());
  ASSERT_EQ(regulars.size(), 1);
  EXPECT_NEAR(regulars[0].second, 50, 5);

  origins.offer(0, 50, 5s, {.source = kMerchant});
  origins.offer(1, 50, 5s, {.source = kMerchant});
  origins.time.run_for(5s);
  EXPECT_GE(origins.gateways[1]->supervisor.sources().judge(kMerchant, {}, origins.time.now()).weight, kHeavy)
      << "it cannot use that history twice";
}

TEST(HonestSurge, OfNewTraitsWithinNinetyPercentIsServedWhole) {
  Market market(kSettings[1].layout, 0.2);
  market.run_for(1min);
  market.begin_scoring();
  market.add(0.5, market.shoppers, [&] { return market.shopping_at(20); });
  market.add(0.18, market.merchants, [&] { return market.business_of(5000); });
  market.run_for(1min);
  print(market);
  EXPECT_EQ(market.large_merchants.failed + market.merchants.failed + market.shoppers.failed, 0);
}

class LostGateways : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(OneOrAnOrigin, LostGateways, testing::Values(1, 2));

TEST_P(LostGateways, CostLargeMerchantsNoMoreThanOthers) {
  Market market(kSettings[1].layout, 0.87);
  market.retries = 2;
  market.run_for(2min);
  for (size_t gateway = 0; gateway < GetParam(); ++gateway) market.kill(gateway);
  market.begin_scoring();
  market.run_for(45s);
  print(market);
  const double others =
      (market.merchants.failed + market.shoppers.failed) / (market.merchants.due + market.shoppers.due);
  EXPECT_LE(market.large_merchants.failed / market.large_merchants.due, others);
}

}  // namespace
}  // namespace seawall::admission
