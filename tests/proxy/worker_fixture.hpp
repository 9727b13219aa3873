// One proxy in front of one application, for tests that run without TLS and with it.
#pragma once

#include <gtest/gtest.h>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {

class WorkerFixture : public testing::TestWithParam<bool> {
 protected:
  proxy::wire::Setup setup() const {
    static const Identity identity("pay.example");
    proxy::wire::Setup made = plain_setup({application.endpoint()});
    if (GetParam()) use_tls(made, identity);
    return made;
  }

  Peer connect() {
    Peer client = rig.connect();
    if (GetParam()) EXPECT_TRUE(client.connect_tls());
    return client;
  }

  Application application;
  Rig rig{setup()};
};

}  // namespace seawall::test
