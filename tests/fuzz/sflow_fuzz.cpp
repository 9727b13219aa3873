// What anyone who can forge a neighbour's address could send to a site's sFlow port.
#include <cmath>
#include <cstdlib>

#include "steering/site/sflow.hpp"
#include "tests/steering/small_mesh.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  steering::LoadMeter meter(steering::small_mesh(1)[0]);
  const Instant now{1000s};
  meter.measure({{}, {}}, now);
  for (const steering::Sent& sent : steering::parse_sflow({data, size}))
    meter.on_neighbour_counters(0, sent, now);
  const steering::LinkLoad load = meter.measure({{1'000'000, 1'250'000'000}, {}}, now + 1s)[0];
  if (!std::isfinite(load.bits_per_s) || load.bits_per_s < 10e9) std::abort();
  return 0;
}
