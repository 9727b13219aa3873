// A shard that wakes from a pause finds its deadlines over, and more events than it takes in a turn.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <array>
#include <deque>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

bool is_acknowledged(const Peer& peer) {
  int bytes = 0;
  return ioctl(peer.fd(), TIOCOUTQ, &bytes) == 0 && bytes == 0;
}

TEST(Pauses, LoseNoAnswerThatLiesInItsSocket) {
  constexpr size_t kPayments = 800;
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  Listener server;
  auto setup = plain_setup({server.endpoint()});
  setup.set_application_timeout_s(600);
  Rig rig(setup);
  std::deque<Peer> clients;
  std::deque<Peer> handlers;
  // A request is refused if the machine stalls while its connection is opened.
  for (int refused = 0; clients.size() < kPayments;) {
    ASSERT_LT(refused, 100);
    Peer client = rig.connect();
    client.send("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n");
    std::array<pollfd, 2> ends{
        {{.fd = client.fd(), .events = POLLIN}, {.fd = server.fd(), .events = POLLIN}}};
    while (handlers.size() == clients.size() && poll(ends.data(), ends.size(), 30'000) > 0 &&
           ends[0].revents == 0) {
      if (Peer handler(server.accept()); handler.read_request()) handlers.push_back(std::move(handler));
    }
    if (handlers.size() == clients.size()) ++refused;
    if (handlers.size() > clients.size()) clients.push_back(std::move(client));
  }
  // A short timeout stands for a long pause.
  setup.set_application_timeout_s(0.1);
  rig.with_server([&](proxy::Server& proxy) {
    for (Peer& handler : handlers) handler.send(answer_text(200, "paid"));
    EXPECT_TRUE(eventually([&] { return std::ranges::all_of(handlers, is_acknowledged); }));
    std::this_thread::sleep_for(300ms);
    proxy.set_up(setup);
  });
  size_t paid = 0;
  for (Peer& client : clients) paid += client.read_answer().value().body == "paid" ? 1 : 0;
  EXPECT_EQ(paid, kPayments);
}

}  // namespace
}  // namespace seawall::test
