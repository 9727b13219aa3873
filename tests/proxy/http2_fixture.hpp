// A proxy that offers HTTP/2, in front of an application that confirms each request with 100 Continue.
#pragma once

#include <gmock/gmock.h>

#include "tests/proxy_support/h2_peer.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {

class Http2Fixture : public testing::Test {
 protected:
  Http2Fixture() { application.say_continue(); }

  proxy::wire::Setup setup() const {
    static const Identity identity("pay.example");
    proxy::wire::Setup made = plain_setup({application.endpoint()});
    use_tls(made, identity);
    made.mutable_services(0)->set_http2(true);
    made.mutable_services(0)->set_expect_continue(true);
    return made;
  }

  void answer_with(const std::string& text) {
    application.handle([text](Peer& peer, const proxy::Answer&) { return peer.send(text); });
  }

  /// Requests for /slow get their answers after release().
  void hold_slow_answers() {
    application.handle([released = released_](Peer& peer, const proxy::Answer& request) {
      if (request.head.target == "/slow") eventually([&] { return released->load(); });
      return peer.send(answer_text(200, request.head.target));
    });
  }
  void release() { *released_ = true; }
  void TearDown() override { release(); }

  std::vector<std::string> targets() const {
    std::vector<std::string> all;
    for (const proxy::Answer& receipt : application.receipts()) all.push_back(receipt.head.target);
    return all;
  }

  bool await_sweeps(size_t count) {
    return eventually([this, wanted = rig.sweeps() + count] { return rig.sweeps() >= wanted; });
  }

  static std::string get(std::int32_t stream, std::string target = "/") {
    return h2_head(stream, "GET", std::move(target), true);
  }

  Application application;
  Rig rig{setup()};

 private:
  std::shared_ptr<std::atomic<bool>> released_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace seawall::test
