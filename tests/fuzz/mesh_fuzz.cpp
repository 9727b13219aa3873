// What a peer with a good certificate could send on a session, and what a stranger could send to the port.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "mesh/switchboard.hpp"
#include "tests/support/loopback_mesh.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const test::LoopbackMesh files;
  static mesh::Switchboard gateway(identity::Profile::load(files.directories("gateway-0").config),
                                   {.transmit = [](const Endpoint&, ByteView) { std::abort(); }});
  Instant now{1000s};
  gateway.receive({}, {data, size}, now);

  FuzzedDataProvider input(data, size);
  mesh::Session session({.peer = {.name = "site-0"}}, {}, mesh::PathFinder(mesh::kDirect, 10ms, now));
  while (input.remaining_bytes() > 0) {
    now += 1ms * input.ConsumeIntegral<std::uint8_t>();
    const Bytes payload = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 64));
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        session.on_ping(payload, now);
        break;
      case 1:
        session.on_segment(payload, [](mesh::Topic, ByteView) {});
        break;
      case 2:
        session.on_ack(payload, now);
        break;
      default:
        session.queue_message(mesh::Topic::rules, Bytes(payload.size() * 100));
    }
    session.make_ping(now);
    session.flush(now, [](mesh::wire::Control, ByteView header, ByteView body) {
      if (header.size() + body.size() > mesh::kMaxDatagramBytes) std::abort();
    });
  }
  return 0;
}
