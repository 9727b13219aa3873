// What a peer with a good certificate could send on a session, and what a stranger could send to the port.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "mesh/transport.hpp"
#include "tests/support/loopback_mesh.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const test::LoopbackMesh files;
  static mesh::Transport gateway(
      identity::Profile::load(files.directories("gateway-0").config), {},
      {.transmit = [](const Endpoint&, ByteView) { std::abort(); }, .request_poll = [] {}});
  Instant now{1000s};
  gateway.main_lane().prefetch({data, size});
  gateway.main_lane().receive({}, {data, size}, now);

  FuzzedDataProvider input(data, size);
  mesh::PathFinder path(mesh::kDirect, 10ms, now);
  mesh::Peer peer;
  mesh::Channel channel({}, {}, {}, peer);
  while (input.remaining_bytes() > 0) {
    now += 1ms * input.ConsumeIntegral<std::uint8_t>();
    const Bytes payload = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 64));
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        if (ByteView rest = payload; const auto ping = mesh::wire::take<mesh::wire::Ping>(rest))
          path.on_ping(*ping, now);
        break;
      case 1:
        channel.on_segment(payload, now, [](mesh::Topic, ByteView) {});
        break;
      case 2:
        channel.on_ack(payload, now);
        break;
      default:
        channel.queue_message(mesh::Topic::rules, Bytes(payload.size() * 100));
    }
    path.make_ping(channel.received(), now);
    path.describe(peer, now);
    channel.flush(now, [](mesh::wire::Control, ByteView header, ByteView body) {
      if (header.size() + body.size() > mesh::kMaxDatagramBytes) std::abort();
    });
  }
  return 0;
}
