// A shard that sends back what it is sent, or hangs, for the tests of ShardPool.
#include <boost/asio/io_context.hpp>

#include "ipc/shard_pool.hpp"

int main() {
  using namespace seawall;
  Loop loop;
  const auto channel = ipc::open_channel(loop, UniqueFd(STDIN_FILENO));
  channel->on_receive(ipc::Subject::proxy,
                      [&](const ipc::Message& message) { channel->send(message.subject, message.bytes); });
  channel->on_receive(ipc::Subject::flows, [](const ipc::Message&) { ::pause(); });
  loop.run();
}
