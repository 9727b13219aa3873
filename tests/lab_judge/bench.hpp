// The lab's real clients, bots and application round a crooked gateway, on the loopback of a fresh namespace.
//
//   clients, bots ──▶ CrookedGateway ──▶ Application
//                 ▲
//                 └── every packet goes to the Boundary, as if one site carried it
#pragma once

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/loop.hpp"
#include "crooked_gateway.hpp"
#include "lab/checks/judge.hpp"
#include "lab/traffic/application.hpp"
#include "lab/traffic/boundary.hpp"
#include "lab/traffic/clients.hpp"
#include "lab/traffic/sockets.hpp"
#include "packet/packet.hpp"

namespace seawall::lab::test {

inline IpAddress address(std::string_view text) {
  return *IpAddress::parse(text);
}

/// One site and one origin.
history::Setup small_setup(double cap_rps);
/// 256 networks of equal weight.
std::vector<traffic::SourceNetwork> source_networks();
/// The kinds of violation, over all promises, as "PROMISE: KIND".
std::vector<std::string> violations(const report::Report& report);

class Bench {
 public:
  /// `settings` are overrides of a scenario without TLS, retries, borrowers or unusual answers. With
  /// `speaks_http2` all clients do, by prior knowledge.
  explicit Bench(Flaw flaw = Flaw::none, const scenario::Overrides& settings = {}, bool speaks_http2 = false);
  ~Bench();

  /// Sends requests on a slot's connection, pipelined if there are several.
  void send(size_t slot, int requests = 1);
  traffic::Clients& clients() { return *clients_; }
  /// Runs until every request has its outcome.
  void settle();
  void run_until(const std::function<bool()>& done);
  /// Closes the connections, and reads back what was recorded.
  const history::History& finish();
  report::Report judge() { return checks::judge(finish()); }

  scenario::Scenario scenario;
  TempDirectory directory;
  history::Recorder recorder{directory.path(), "bench"};
  Loop loop;
  traffic::Poller poller;
  traffic::Stage stage;
  traffic::Population population;
  std::optional<CrookedGateway> gateway;
  std::optional<traffic::Dialer> dialer;
  std::optional<traffic::Application> application;
  std::optional<traffic::Boundary> boundary;
  /// Sees each TCP packet to or from the service.
  std::function<void(ByteView, const packet::TcpPacket&)> on_packet = [](ByteView, const packet::TcpPacket&) {
  };

 private:
  void read_packets();

  NetworkNamespace home_ = NetworkNamespace::current();
  NetworkNamespace namespace_ = NetworkNamespace::create();
  ReadWatch polling_{loop, poller.fd(), [this] { poller.poll(); }};
  Ticker answering_{loop, 1ms, [this](Instant now) {
                      if (application) application->tick(now);
                    }};
  UniqueFd capture_;
  std::optional<ReadWatch> capture_watch_;
  std::optional<traffic::LeakScanner> scanner_;
  traffic::Board board_;
  std::optional<traffic::Clients> clients_;
  std::uint64_t next_request_ = 1;
  history::History history_;
};

}  // namespace seawall::lab::test
