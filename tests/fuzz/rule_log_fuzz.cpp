// What nodes send each other about rules: pages of records, the messages that carry them, and progress
// reports.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "rollout/gateway_logic.hpp"
#include "rollout/site_logic.hpp"
#include "tests/flows/paper_mesh.hpp"

namespace seawall::rollout {
namespace {

/// Mostly well formed, so that the fuzzer's time goes to what lies behind the parser.
std::string make_page(FuzzedDataProvider& input) {
  wire::Page page;
  page.set_version(input.ConsumeIntegralInRange(0, 5));
  page.set_is_snapshot(input.ConsumeBool());
  page.set_records(input.PickValueInArray({0, 1, 5000, 30'000}));
  page.set_index(input.ConsumeIntegralInRange(0, 2));
  page.set_page("\x01" + input.ConsumeRandomLengthString());
  return encode(page);
}

void run(FuzzedDataProvider& input) {
  flows::PaperMesh::Post post;
  flows::PaperMesh mesh(post, {.id = {1}}, {1});
  const auto ignore = [](auto&&...) {};
  SiteLogic site(mesh, {ignore, ignore, ignore, ignore}, {});
  GatewayLogic gateway(mesh, [](const auto& work, const auto& then) { work(), then(); });
  for (Instant now(1h); input.remaining_bytes() > 0; now += 100ms) {
    const mesh::Peer from{.id = {input.ConsumeIntegralInRange(2U, 3U)},
                          .role = input.PickValueInArray({Role::site, Role::gateway, Role::controller})};
    const std::string payload =
        input.ConsumeBool() ? make_page(input) : "\x08\x01" + input.ConsumeRandomLengthString();
    site.handle_page(from, as_bytes(payload));
    site.handle_answer(from, as_bytes(payload), now);
    site.work(now);
    gateway.handle_page(from, as_bytes(payload), now);
    gateway.handle_datagram(from, as_bytes(payload), now);
    gateway.tick(now);
  }
}

}  // namespace
}  // namespace seawall::rollout

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  seawall::rollout::run(input);
  return 0;
}
