// A gateway's voter, owner and governor, while the other gateways send them anything.
#include <fuzzer/FuzzedDataProvider.h>

#include "admission/governor.hpp"
#include "ledger/roster.hpp"
#include "ledger/verdict.hpp"
#include "ledger/voter.hpp"
#include "mesh/mesh.hpp"
#include "tests/ledger/fake_disk.hpp"
#include "tests/ledger/mesh_shape.hpp"

using namespace seawall;
using namespace seawall::ledger;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const Keyring keyring({});
  FuzzedDataProvider input(data, size);
  const config::MeshConfig config = mesh_of(1, input.ConsumeBool() ? 1 : 3, 30);
  const Layout layout(roster_of(config));
  Instant now{1h};

  FakeDisk disk;
  Voter voter({0}, 1, layout, disk, 10s);
  Owner owner(1, layout, {[](NodeId) { return true; }, [](NodeId, std::string_view) {}});
  owner.claim(
      {}, "", [](Finding finding) { judge(finding, {}, "", keyring, [](auto) { return true; }); }, now);
  admission::Governor governor({0}, config, 1, now);

  while (input.remaining_bytes() > 0) {
    const NodeId from{input.ConsumeIntegralInRange(0U, 3U)};
    now += input.ConsumeIntegral<std::uint8_t>() * 10ms;
    const std::string bytes = input.ConsumeRandomLengthString();
    if (auto message = mesh::decode<ToVoter>(as_bytes(bytes))) {
      if (message->has_batch()) message->mutable_batch()->set_layout(layout.id());
      if (message->has_gossip()) message->mutable_gossip()->set_layout(layout.id());
      voter.step({{from, message->SerializeAsString()}}, now);
      if (!voter.status().disk_error.empty()) std::abort();  // no message may spoil the disk
    }
    if (auto reply = mesh::decode<Reply>(as_bytes(bytes))) {
      reply->set_owner_run(1);
      owner.handle_reply(from, *reply, now);
    }
    if (const auto report = mesh::decode<admission::Report>(as_bytes(bytes)))
      governor.supervisor.handle_report(from, *report, now);
    owner.tick(now);
    owner.flush();
    governor.tick(now);
  }
  return 0;
}
