// What a packet and a change cost in a directory of 4 million flows, by the number of gateways.
#include "flows/directory/directory.hpp"

#include "base/error.hpp"
#include "base/random.hpp"
#include "bench/figures.hpp"
#include "flows/directory/changes.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint32_t kFlows = 4'000'000;
constexpr std::uint32_t kTries = 1'000'000;
constexpr std::uint32_t kChangesInAnUpdate = 50;

packet::Flow flow_number(std::uint32_t number) {
  return {number * 0x9e3779b1U, 0xcb007101, static_cast<std::uint16_t>(1024 + number % 60'000), 443};
}

/// Opens or closes these numbers, which the gateways hold in turn, an update's worth each.
void change(Directory& directory, std::uint32_t gateways, bool opened, std::uint32_t first,
            std::uint32_t end) {
  for (; first < end; first += kChangesInAnUpdate) {
    Update update;
    update.set_gateway(first / kChangesInAnUpdate % gateways);
    update.set_run(Random(update.gateway())());
    for (std::uint32_t number = first; number < first + kChangesInAnUpdate; ++number)
      append_change(*update.mutable_changes(), opened, flow_number(number), number);
    directory.apply(update, {});
  }
}

void measure(bench::Figures& figures, std::uint32_t gateways) {
  // As a site does, it looks for another claim to each flow that closes.
  Directory directory([&directory](const packet::Flow& flow, const Claim&, bool added) {
    if (!added && !directory.find(flow).empty()) throw Error("a closed flow is still known");
  });
  const auto time = [&](std::string_view name, std::uint32_t count, double target, const auto& work) {
    const double began = bench::thread_cpu_seconds();
    work();
    figures.at_most(fmt::format("{} with {} gateways, ns", name, gateways),
                    (bench::thread_cpu_seconds() - began) * 1e9 / count, target);
  };
  time("copying a flow", kFlows, 1000, [&] { change(directory, gateways, true, 0, kFlows); });
  time("finding a flow", kTries, 1000, [&] {
    Random random(1);
    for (std::uint32_t i = 0; i < kTries; ++i) {
      const auto number = static_cast<std::uint32_t>(random.below(kFlows));
      const Claims claims = directory.find(flow_number(number));
      if (claims.size() != 1 || claims[0].cookie != number) throw Error("flow {} was not found", number);
    }
  });
  time("closing a flow and opening another", kTries, 2000, [&] {
    change(directory, gateways, false, 0, kTries);
    change(directory, gateways, true, kFlows, kFlows + kTries);
  });
}

}  // namespace
}  // namespace seawall::flows

int main() {
  seawall::bench::Figures figures;
  for (const std::uint32_t gateways : {3, 15, 30}) seawall::flows::measure(figures, gateways);
  figures.print();
}
