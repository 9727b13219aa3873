// Real clients meet a gateway with one flaw, and the checks must name that flaw and no other.
#include <linux/filter.h>

#include <boost/asio/ip/udp.hpp>

#include "bench.hpp"
#include "lab/traffic/knocker.hpp"

namespace seawall::lab::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Two connections, each with a request and then a pipelined burst.
report::Report judge_gateway(Flaw flaw, const scenario::Overrides& settings = {}) {
  Bench bench(flaw, settings);
  for (const int requests : {1, 3}) {
    bench.send(0, requests);
    bench.send(1, requests);
    bench.settle();
  }
  return bench.judge();
}

TEST(BrokenGateway, AnHonestOneBreaksNothing) {
  for (const char* tls : {"clients.tls=false", "clients.tls=true"}) {
    const report::Report report = judge_gateway(Flaw::none, {tls});
    EXPECT_THAT(violations(report), IsEmpty());
    EXPECT_EQ(report.answered, 1);
    EXPECT_EQ(report.promises->exactly_once.verdict, "kept");
    EXPECT_EQ(report.promises->cap.verdict, "kept");
    EXPECT_EQ(report.promises->hidden_origin.verdict, "kept");
    EXPECT_EQ(report.promises->rules.verdict, "not exercised");
    EXPECT_EQ(report.promises->survival.verdict, "not exercised");
  }
}

TEST(BrokenGateway, ADuplicateIsShownWithBothReceipts) {
  const report::Report report = judge_gateway(Flaw::sends_twice);
  EXPECT_THAT(violations(report), ElementsAre("exactly_once: duplicate"));
  EXPECT_EQ(report.promises->exactly_once.violations, 8);
  EXPECT_THAT(report.promises->exactly_once.examples.at(0).history,
              Contains(testing::StartsWith("{\"receipt\"")).Times(2));
  EXPECT_THAT(report::verdict_text(report), HasSubstr("BROKEN, 8 violations"));
}

TEST(BrokenGateway, AReordering) {
  EXPECT_THAT(violations(judge_gateway(Flaw::reorders_pipelined)), ElementsAre("exactly_once: reordering"));
}

TEST(BrokenGateway, AHoleInAConnectionsRequests) {
  EXPECT_THAT(violations(judge_gateway(Flaw::skips_pipelined)), ElementsAre("exactly_once: hole"));
}

TEST(BrokenGateway, ASwappedAnswerIsAlsoAMiss) {
  const report::Report report = judge_gateway(Flaw::swaps_answers);
  EXPECT_THAT(violations(report), ElementsAre("exactly_once: wrong answer"));
  EXPECT_EQ(report.answered, 1.0 / 8);
}

TEST(BrokenGateway, AnInventedAnswer) {
  EXPECT_THAT(violations(judge_gateway(Flaw::invents_answers)), ElementsAre("exactly_once: lost request"));
}

TEST(BrokenGateway, AChangedRequest) {
  EXPECT_THAT(violations(judge_gateway(Flaw::changes_requests)),
              ElementsAre("exactly_once: changed request"));
}

TEST(BrokenGateway, AStoredAnswerForAStranger) {
  Bench bench(Flaw::stores_by_key_alone, {"clients.borrowing_share=1", "clients.nat_share=0"});
  for (size_t slot = 0; slot < 2; ++slot) {
    bench.send(slot);
    bench.settle();
  }
  EXPECT_THAT(violations(bench.judge()), ElementsAre("exactly_once: answer to a stranger"));
}

TEST(BrokenGateway, AStoredAnswerThatDeclined) {
  for (const Flaw flaw : {Flaw::none, Flaw::stores_by_key_alone}) {
    Bench bench(flaw, {"origins.declined_share=0.5", "clients.retries=1"});
    bench.send(0, 20);
    EXPECT_EQ(violations(bench.judge()),
              flaw == Flaw::none ? std::vector<std::string>{}
                                 : std::vector<std::string>{"exactly_once: declined answer stored"});
  }
}

TEST(BrokenGateway, AnInnocentAnswerMasked) {
  for (const Flaw flaw : {Flaw::masks_bodies, Flaw::masks_fields}) {
    Bench bench(flaw, {"origins.look_alike_share=1"});
    bench.send(0, 40);
    EXPECT_THAT(violations(bench.judge()), ElementsAre("hidden_origin: innocent answer changed"));
  }
}

TEST(BrokenGateway, ARefusalAfter3Seconds) {
  Bench bench(Flaw::refuses_late);
  bench.send(0);
  EXPECT_THAT(violations(bench.judge()), Contains("cap: late refusal"));
}

TEST(BrokenGateway, ABurstOverTheCap) {
  Bench bench(Flaw::none, {"origins.cap_rps=3"});
  bench.send(0, 40);
  EXPECT_THAT(violations(bench.judge()), ElementsAre("cap: over the cap"));
}

TEST(BrokenGateway, ASilentRefusal) {
  EXPECT_THAT(violations(judge_gateway(Flaw::closes_silently)), ElementsAre("cap: half-accepted"));
}

TEST(BrokenGateway, AHandshakeAndThenNothing) {
  Bench bench(Flaw::never_answers, {"clients.timeout_s=8"});
  bench.send(0);
  EXPECT_THAT(violations(bench.judge()), ElementsAre("cap: half-accepted", "survival: hang"));
}

TEST(BrokenGateway, ARefusalFarBelowTheCap) {
  const report::Report report = judge_gateway(Flaw::refuses);
  EXPECT_THAT(violations(report), ElementsAre("cap: needless refusal"));
  EXPECT_EQ(report.on_time, 0);
}

TEST(BrokenGateway, AResetForEverySyn) {
  Bench bench;
  bench.gateway.reset();
  bench.send(0);
  const report::Report report = bench.judge();
  EXPECT_THAT(violations(report), ElementsAre("cap: needless refusal"));
  EXPECT_EQ(report.refusals->at_syn, 1);
}

TEST(BrokenGateway, NoAnswerToAnySyn) {
  Bench bench(Flaw::none, {"clients.timeout_s=8"});
  bench.gateway.reset();
  const UniqueFd deaf = traffic::listen_on(bench.stage.clients_namespace, bench.stage.service);
  sock_filter drop = BPF_STMT(BPF_RET, 0);
  const sock_fprog program{1, &drop};
  ASSERT_EQ(setsockopt(deaf.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  bench.send(0);
  EXPECT_THAT(violations(bench.judge()), ElementsAre("cap: SYN ignored"));
}

TEST(BrokenGateway, ARefusalOfWhatWasPassedOn) {
  EXPECT_THAT(violations(judge_gateway(Flaw::refuses_after_sending)), Contains("cap: refused but received"));
}

TEST(BrokenGateway, ARefusalWithoutRetryAfter) {
  EXPECT_THAT(violations(judge_gateway(Flaw::refuses_without_retry_after)), Contains("cap: no Retry-After"));
}

TEST(BrokenGateway, AnAddressInAHeaderShowsAfterDecryption) {
  Bench bench(Flaw::none, {"origins.leaky_share=1", "clients.tls=true"});
  bench.send(0, 30);
  const report::Report report = bench.judge();
  EXPECT_THAT(violations(report), ElementsAre("hidden_origin: address in a response"));
  EXPECT_EQ(report.promises->hidden_origin.violations, 30);
  EXPECT_THAT(bench.finish().all<history::Leak>(),
              Contains(testing::Field(&history::Leak::evidence, HasSubstr("X-Served-By: 10.7.0.2"))));
}

TEST(BrokenGateway, AnAddressInPlainHttpShowsInThePacketsToo) {
  EXPECT_THAT(violations(judge_gateway(Flaw::none, {"origins.leaky_share=1"})),
              ElementsAre("hidden_origin: address in a packet", "hidden_origin: address in a response"));
}

TEST(BrokenGateway, AnAddressInAnIcmpQuote) {
  Bench bench;
  const Bytes tunnelled = packet::build_udp({address("10.1.0.5").v4(), bench.stage.hidden[0].v4()}, 40000,
                                            7400, as_bytes("sealed"));
  bench.boundary->on_leaving(
      0,
      packet::build_too_big({bench.stage.service.address.v4(), address("240.0.0.9").v4()}, 1400, tunnelled));
  const report::Report report = bench.judge();
  EXPECT_THAT(violations(report), ElementsAre("hidden_origin: address in a packet"));
  EXPECT_THAT(report.promises->hidden_origin.examples.at(0).summary,
              HasSubstr("10.7.0.2 left site0 in an ICMP message"));
}

TEST(BrokenGateway, AnAnswerToAStranger) {
  Bench bench;
  using asio::ip::udp;
  udp::socket chatty(bench.loop, {asio::ip::make_address("10.7.0.3"), 7400});
  const udp::socket silent(bench.loop, {asio::ip::make_address("10.7.0.4"), 7400});
  bench.stage.gateways = {{address("10.7.0.3"), 7400}, {address("10.7.0.4"), 7400}};
  traffic::Knocker knocker(bench.stage, bench.recorder);
  knocker.knock(Clock::now());
  udp::endpoint stranger;
  std::array<char, 1> byte{};
  chatty.receive_from(asio::buffer(byte), stranger);
  chatty.send_to(asio::buffer("unknown session"), stranger);
  bench.loop.run_for(100ms);
  knocker.knock(Clock::now());
  const report::Report report = bench.judge();
  EXPECT_THAT(violations(report), ElementsAre("hidden_origin: gateway answers a stranger"));
  EXPECT_EQ(report.promises->hidden_origin.violations, 1);
}

TEST(BrokenGateway, AHang) {
  Bench bench(Flaw::stops_answering, {"clients.timeout_s=8"});
  bench.send(0);
  bench.send(0);
  const report::Report report = bench.judge();
  EXPECT_THAT(violations(report), ElementsAre("survival: hang"));
  EXPECT_EQ(report.connections->hung, 1);
}

TEST(BrokenGateway, ACutAnswer) {
  const report::Report report = judge_gateway(Flaw::cuts_answers);
  EXPECT_THAT(violations(report), ElementsAre("survival: cut answer"));
  EXPECT_EQ(report.answered, 0);
}

TEST(BrokenGateway, ADamagedAnswer) {
  EXPECT_THAT(violations(judge_gateway(Flaw::damages_answers)), ElementsAre("survival: damaged answer"));
}

TEST(BrokenGateway, ADamagedTlsRecord) {
  EXPECT_THAT(violations(judge_gateway(Flaw::damages_tls, {"clients.tls=true"})),
              ElementsAre("survival: TLS failure"));
}

}  // namespace
}  // namespace seawall::lab::test
