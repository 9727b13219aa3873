#include "bench.hpp"

#include <linux/if_ether.h>
#include <sched.h>

#include "base/process.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::test {
namespace {

scenario::Scenario plain_scenario(const scenario::Overrides& settings) {
  scenario::Overrides all{"clients.tls=false", "clients.retries=0", "origins.leaky_share=0",
                          "origins.look_alike_share=0", "clients.borrowing_share=0"};
  all.insert(all.end(), settings.begin(), settings.end());
  return scenario::parse_scenario("[[attack]]", "the bench", all);
}

Path make_certificate(const Path& directory) {
  const Path file = directory / "service.pem";
  run_checked({{"openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=pay.test", "-keyout",
                file, "-out", file}});
  return file;
}

}  // namespace

history::Setup small_setup(double cap_rps) {
  return {.scenario = "test",
          .policy = "planner",
          .duration_s = 600,
          .sites = {{"site0", 1e9, 1e6}},
          .origins = {{"origin0", cap_rps, 1}},
          .controllers = 3};
}

std::vector<traffic::SourceNetwork> source_networks() {
  std::vector<traffic::SourceNetwork> networks;
  networks.reserve(256);
  for (std::uint32_t index = 0; index < 256; ++index) {
    networks.push_back(
        {Prefix(IpAddress::from_v4(0xf0000000 + (index << 16)), 16), 1, {index < 10 ? 1.0 : 0.0}});
  }
  return networks;
}

std::vector<std::string> violations(const report::Report& report) {
  std::vector<std::string> kinds;
  history::for_each_field(*report.promises, [&](const char* name, const report::Promise& promise) {
    for (const report::Tally& kind : promise.violations_by_kind)
      kinds.push_back(fmt::format("{}: {}", name, kind.name));
  });
  return kinds;
}

Bench::Bench(Flaw flaw, const scenario::Overrides& settings, bool speaks_http2)
    : scenario(plain_scenario(settings)), population(scenario, 10'000, source_networks()) {
  scenario.clients.http2_share = speaks_http2 ? 1 : 0;
  const Path place = fmt::format("/proc/self/fd/{}", namespace_.fd());
  namespace_.configure({"route add local default dev lo"});
  check_errno(setns(namespace_.fd(), CLONE_NEWNET), "enter the bench's namespace");
  stage = {.service = {address("203.0.113.10"), 443},
           .server_name = "pay.test",
           .service_ca = scenario.clients.tls ? make_certificate(directory.path()) : Path(),
           .clients_namespace = place,
           .clients_without_timestamps_namespace = place,
           .origins = {{place, {address("10.7.0.2"), 8080}}},
           .hidden = {address("10.7.0.2")},
           .operator_namespace = place,
           .markers = *Prefix::parse("198.18.0.0/16"),
           .local_sites = {0}};
  recorder.add(small_setup(scenario.origins.cap_rps));
  recorder.add(history::Announcement{.at = Clock::now(), .announced = true});
  recorder.add(history::Milestone{Clock::now(), history::Phase::zero});

  capture_.reset(
      check_errno(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, htons(ETH_P_IP)), "capture packets"));
  capture_watch_.emplace(loop, capture_.get(), [this] { read_packets(); });
  boundary.emplace(stage, scenario.clients.tls, 1, population, recorder);
  application.emplace(poller, scenario, 0, stage.origins[0], Random(scenario.seed), recorder);
  gateway.emplace(stage.service, stage.origins[0].application, flaw, stage.service_ca, speaks_http2);
  dialer.emplace(poller, traffic::destination_of(stage, scenario.clients.tls));
  scanner_.emplace(stage.hidden, stage.service, scenario.clients.tls);
  clients_.emplace(scenario, *dialer, *scanner_, recorder, board_, 1);
}

Bench::~Bench() {
  capture_watch_.reset();
  clients_.reset();
  application.reset();
  setns(home_.fd(), CLONE_NEWNET);
}

void Bench::read_packets() {
  Bytes buffer(1 << 16);
  for (ssize_t size = 0; (size = recv(capture_.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    const ByteView packet(buffer.data(), size);
    const std::optional<packet::TcpPacket> tcp = packet::parse_tcp(packet);
    if (!tcp || (tcp->source_port != stage.service.port && tcp->destination_port != stage.service.port))
      continue;
    tcp->source_port == stage.service.port ? boundary->on_leaving(0, packet)
                                           : boundary->on_client(0, history::Fate::delivered, packet);
    on_packet(packet, *tcp);
  }
}

void Bench::send(size_t slot, int requests) {
  clients_->send({Clock::now(), slot, population.clients().at(slot),
                  std::exchange(next_request_, next_request_ + requests), requests});
}

void Bench::settle() {
  run_until([this] { return clients_->unfinished() == 0; });
}

void Bench::run_until(const std::function<bool()>& done) {
  for (const Instant deadline = Clock::now() + 120s; !done(); clients_->tick(Clock::now())) {
    if (Clock::now() > deadline) throw Error("the bench waited in vain");
    loop.run_for(2ms);
  }
}

const history::History& Bench::finish() {
  if (!clients_) return history_;
  settle();
  read_packets();
  clients_.reset();
  if (application) application->tick(Clock::now());
  boundary->record_count(Clock::now());
  recorder.add(history::Milestone{Clock::now(), history::Phase::end});
  recorder.seal();
  return history_ = history::History::load({&directory.path(), 1});
}

}  // namespace seawall::lab::test
