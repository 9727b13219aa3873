// A real proxy, on a thread of its own, between a test's clients and its application. The test plays the cap
// and the ledger.
//
//   Peer ──loopback──▶ Server ──loopback──▶ Application
//                        │ tickets
//                       Rig
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "proxy/worker/server.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::test {

/// A service "pay" at 192.0.2.1:443 without TLS, whose origin is 10.20.1.23.
proxy::wire::Setup plain_setup(const std::vector<Endpoint>& applications);
void use_tls(proxy::wire::Setup& setup, const Identity& identity);

/// What became of a request that was let through. Another report follows `continued` and `watched`.
struct Report {
  enum class Outcome : std::uint8_t { unsent, lost, answered, received, continued, watched };

  Outcome outcome = Outcome::unsent;
  std::optional<std::string> answer;
};

inline proxy::Verdict refusal(proxy::Refusal refusal, bool move_on = false) {
  return {.kind = proxy::Verdict::Kind::refuse, .refusal = refusal, .move_on = move_on};
}

class Rig final : proxy::Admitter {
 public:
  static constexpr std::string_view kClientAddress = "198.51.100.7";
  static constexpr std::uint16_t kClientPort = 50'000;

  using Judge = std::function<proxy::Verdict(const proxy::Query&)>;

  explicit Rig(const proxy::wire::Setup& setup);
  ~Rig();

  /// A new client, before any TLS. Connections are numbered from 1.
  Peer connect();
  /// For a client that has connected by itself.
  void adopt(UniqueFd socket);
  /// By default every request may proceed.
  void judge_with(Judge judge);
  void set_up(const proxy::wire::Setup& setup);

  /// Runs on the server's loop, and waits.
  template <class Work>
  auto with_server(Work work) {
    return asio::post(loop_, asio::use_future([&] { return work(*server_); })).get();
  }
  /// All that it has been asked so far.
  std::vector<proxy::Query> queries();
  size_t sweeps();
  std::vector<Report> all_reports();
  /// The first reports, once there are that many, without those that only say that a request was read.
  std::vector<Report> await_reports(size_t count);

  IpAddress client_address = *IpAddress::parse(kClientAddress);  ///< Of the next connections.

 private:
  class JudgedTicket;

  std::unique_ptr<proxy::Ticket> new_ticket() override;
  std::unique_ptr<proxy::Ticket> claim_early(std::string_view, proxy::Keyed) override { return nullptr; }

  Loop loop_;
  Judge judge_ = [](const proxy::Query&) { return proxy::Verdict(); };
  std::vector<proxy::Query> queries_;
  std::vector<Report> reports_;
  size_t sweeps_ = 0;
  std::uint64_t next_connection_ = 1;
  std::optional<proxy::Server> server_;
  std::jthread thread_;
};

}  // namespace seawall::test
