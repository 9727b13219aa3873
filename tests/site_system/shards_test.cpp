// A gateway with the default number of shards, behind a real site.
#include <sys/socket.h>

#include <fstream>

#include "tests/site_system/running_site.hpp"

namespace seawall::site {
namespace {

class Shards : public RunningSite, public testing::WithParamInterface<int> {
 protected:
  std::vector<pid_t> shards() {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", gateway->pid()));
    return {std::istream_iterator<pid_t>(children), std::istream_iterator<pid_t>()};
  }
};

bool was_reset(const test::Peer& client) {
  char byte = 0;
  return ::recv(client.fd(), &byte, 1, MSG_DONTWAIT) < 0 && errno == ECONNRESET;
}

TEST_P(Shards, OneThatIsLostHasItsOwnClientsResetAndIsReplaced) {
  const std::vector<pid_t> before = shards();
  for (const pid_t shard : before) {
    for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", shard)))
      ASSERT_NE(read_file(thread.path() / "status").find("CapPrm:\t0000000000000000"), std::string::npos);
  }
  std::vector<test::Peer> clients;
  while (clients.size() < 60) {
    ASSERT_TRUE(connect() && is_answered());
    clients.push_back(std::move(*client));
  }

  // The clients stay silent, so nothing but the gateway's own word can reset them.
  const size_t lost = before.size() / 2;
  for (size_t index = 0; index < lost; ++index) ::kill(before[index], GetParam());
  std::vector<bool> is_reset(clients.size());
  ASSERT_TRUE(eventually([&] {
    for (size_t i = 0; i < clients.size(); ++i) is_reset[i] = is_reset[i] || was_reset(clients[i]);
    const std::vector<pid_t> now = shards();
    return now.size() == before.size() && std::ranges::count(is_reset, true) > 0 &&
           std::ranges::find_first_of(now, std::span(before).first(lost)) == now.end();
  }));
  size_t spared = 0;
  for (size_t i = 0; i < clients.size(); ++i) {
    client = std::move(clients[i]);
    spared += !is_reset[i] && is_answered() ? 1 : 0;
  }
  EXPECT_GT(spared, 10);
  EXPECT_LT(spared, 50);
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(connect() && is_answered());
  EXPECT_EQ(application->receipts().size(), 1 + clients.size() + spared + 20);
}

INSTANTIATE_TEST_SUITE_P(, Shards, testing::Values(SIGKILL, SIGSTOP),
                         [](const auto& test) { return test.param == SIGKILL ? "killed" : "frozen"; });

}  // namespace
}  // namespace seawall::site
