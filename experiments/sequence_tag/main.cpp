// The flow directory against a tag in the sequence number, at the mission's size.
// journal/decisions/flows/flow-directory.md has the outcome.
#include <fmt/format.h>
#include <malloc.h>

#include "base/random.hpp"
#include "experiments/sequence_tag/tag.hpp"
#include "flows/directory/changes.hpp"
#include "flows/directory/publisher.hpp"
#include "tests/flows/paper_mesh.hpp"

namespace seawall::experiments {
namespace {

constexpr std::uint32_t kGateways = 6;
constexpr size_t kFlows = 4'000'000;
constexpr double kOpenedPerSecond = kFlows / 300.0;
constexpr double kForgedAcksPerSecond = 360e6;  // as in scenarios/moves.toml
constexpr size_t kForgeries = 20'000'000;
/// IP, UDP, the seal and a stream's or a tunnel's header, near enough for both designs.
constexpr double kPacketOverheadBytes = 75;

packet::Flow random_flow(Random& random) {
  return {static_cast<std::uint32_t>(random()), 0xcb007101, static_cast<std::uint16_t>(random()), 443};
}

/// Prints what forged ACKs get past `passes`, and what it costs to ask.
void flood(const auto& passes) {
  Random random(2, "flood");
  size_t passed = 0;
  const Instant start = Clock::now();
  for (size_t i = 0; i < kForgeries; ++i) passed += passes(random_flow(random), random()) ? 1 : 0;
  const double at_each_gateway = kForgedAcksPerSecond * passed / kForgeries / kGateways;
  fmt::print(
      "  forged ACKs: {} of {} pass, {:.0f} ns each; {:.0f} packets/s and {:.1f} Mbit/s at each gateway\n",
      passed, kForgeries, to_seconds(Clock::now() - start) * 1e9 / kForgeries, at_each_gateway,
      at_each_gateway * (40 + kPacketOverheadBytes) * 8e-6);
}

void try_tags() {
  Random random(1);
  std::vector<filter::CookieKey> keys(kGateways);
  for (auto& key : keys) key = {random(), random()};
  const SequenceTags tags(keys);
  fmt::print("tags, with any number of sites:\n  no memory at a site, and no updates\n");
  flood([&](const packet::Flow& flow, std::uint32_t acknowledgement) {
    return tags.passes(flow, acknowledgement);
  });
  for (const std::uint32_t sent_bytes : {100'000, 750'000, 2'000'000}) {
    constexpr size_t kMoved = 600'000;
    size_t dropped = 0;
    for (size_t i = 0; i < kMoved; ++i) {
      const packet::Flow flow = random_flow(random);
      dropped += tags.passes(flow, tags.initial_number(i % kGateways, flow, random()) + sent_bytes) ? 0 : 1;
    }
    fmt::print("  moved flows that have been sent {} bytes: {} of {} dropped\n", sent_bytes, dropped, kMoved);
  }
}

/// Ten seconds of one gateway's openings and closings.
void publish_to(std::uint32_t site_count) {
  flows::PaperMesh::Post post;
  flows::PaperMesh mesh(post, {.id = {1}, .role = config::Role::gateway}, {1});
  const flows::Directory others([](const auto&, const auto&, bool) {});
  flows::Publisher publisher(mesh, others);
  flows::v1::DirectoryMessage subscribe;
  subscribe.mutable_subscribe()->set_run(1);
  for (std::uint32_t site = 0; site < site_count; ++site) publisher.handle({.id = {site + 2}}, subscribe, {});
  post.letters.clear();

  constexpr double kSeconds = 10;
  Random random(3);
  double bytes = 0;
  double packets = 0;
  for (double time = 0; time < kSeconds; post.letters.clear()) {
    for (const double end = time + to_seconds(publisher.gathering_time()); time < end;) {
      const packet::Flow flow = random_flow(random);
      publisher.open(flow, 1);
      publisher.close(flow, 1);
      time += random.exponential(kGateways / kOpenedPerSecond);
    }
    publisher.flush();
    for (const auto& letter : post.letters) {
      const double count = std::ceil(static_cast<double>(letter.payload.size()) / mesh::kMaxDatagramBytes);
      packets += count;
      bytes += letter.payload.size() + count * kPacketOverheadBytes;
    }
  }
  const double mbit_s = bytes * 8e-6 / kSeconds;
  fmt::print(
      "  {} sites: {:.0f} packets/s and {:.1f} Mbit/s from each gateway; {:.1f} Mbit/s into each site\n",
      site_count, packets / kSeconds, mbit_s, mbit_s * kGateways / site_count);
}

void try_directory() {
  const auto heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const size_t before = heap_bytes();
  flows::Directory directory([](const auto&, const auto&, bool) {});
  Random random(1);
  for (std::uint32_t run = 1; run <= kGateways; ++run) {
    flows::Update update;
    update.set_run(run);
    for (size_t i = 0; i < kFlows / kGateways; ++i)
      flows::append_change(*update.mutable_changes(), true, random_flow(random), 1);
    directory.apply(update, {});
  }
  fmt::print("directory:\n  {} MB at a site, beside the filter's own table\n",
             (heap_bytes() - before) / 1'000'000);
  flood([&](const packet::Flow& flow, std::uint32_t) { return !directory.find(flow).empty(); });
  for (const std::uint32_t site_count : {60, 300}) publish_to(site_count);
}

}  // namespace
}  // namespace seawall::experiments

int main() {
  seawall::experiments::try_directory();
  seawall::experiments::try_tags();
}
