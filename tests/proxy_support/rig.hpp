// Real worker processes between a test's clients and its application. The test plays the cap and the ledger.
//
//   Peer ──loopback──▶ worker ──loopback──▶ Application
//                        │ questions, rulings, reports
//                       Rig
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "proxy/crew.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::test {

/// A service "pay" at 192.0.2.1:443 without TLS, whose origin is 10.20.1.23.
proxy::wire::Setup plain_setup(const std::vector<Endpoint>& applications);
void use_tls(proxy::wire::Setup& setup, const Identity& identity);

class Rig {
 public:
  static constexpr std::string_view kClientAddress = "198.51.100.7";

  using Judge = std::function<void(const proxy::wire::Question&, proxy::wire::Ruling&)>;

  explicit Rig(const proxy::wire::Setup& setup, proxy::Crew::Size size = {1, 1000});
  ~Rig();

  /// A new client, before any TLS.
  Peer connect();
  /// For a client that has connected by itself.
  void adopt(UniqueFd socket);
  /// By default every request may proceed.
  void judge_with(Judge judge);

  /// Runs on the main process's loop, and waits.
  template <class Work>
  auto with_crew(Work work) {
    return asio::post(loop_, asio::use_future([&] { return work(*crew_); })).get();
  }
  /// All that the workers have said so far, merged.
  proxy::wire::FromWorker heard();
  /// The final reports, once there are that many.
  std::vector<proxy::wire::Report> await_reports(size_t count);

  std::uint64_t expected_deaths = 0;

 private:
  void on_message(proxy::WorkerId worker, const proxy::wire::FromWorker& message);

  Loop loop_;
  Judge judge_;
  proxy::wire::FromWorker heard_;
  std::uint64_t next_connection_ = 1;
  std::optional<proxy::Crew> crew_;
  std::jthread thread_;
};

}  // namespace seawall::test
