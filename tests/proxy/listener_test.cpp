// The tests' own listener, on which the tests of dead applications rest.
#include <gtest/gtest.h>
#include <netinet/in.h>

#include "tests/proxy_support/peers.hpp"

namespace seawall::test {
namespace {

TEST(Listener, KeepsItsPortFromOtherTestsAfterItStops) {
  Listener listener;
  listener.stop();
  const UniqueFd other(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(listener.endpoint().port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(bind(other.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), -1);
  EXPECT_EQ(errno, EADDRINUSE);
}

}  // namespace
}  // namespace seawall::test
