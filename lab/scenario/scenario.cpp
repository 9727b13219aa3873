#include "lab/scenario/scenario.hpp"

#include <algorithm>
#include <cmath>

#include "lab/scenario/words.hpp"

namespace seawall::scenario {

double Attack::intensity(double time_s) const {
  if (time_s < start_s || time_s >= end_s) return 0;
  double elapsed_s = time_s - start_s;
  if (pulse) {
    elapsed_s = std::fmod(elapsed_s, pulse->on_s + pulse->off_s);
    if (elapsed_s >= pulse->on_s) return 0;
  }
  return ramp_s > 0 ? std::min(1.0, elapsed_s / ramp_s) : 1;
}

bool Scenario::has_ipv6() const {
  return clients.ipv6_share > 0 ||
         std::ranges::any_of(attacks, [](const Attack& attack) { return attack.ipv6_share > 0; });
}

int Scenario::count_of(NodeKind kind) const {
  const std::array counts{sites.count, origins.count, origins.count * origins.gateways, kControllerCount,
                          sites.count * sites.machines};
  return counts[static_cast<size_t>(kind)];
}

std::string_view to_string(Region region) {
  return word_for(region);
}
std::string_view to_string(Vector vector) {
  return word_for(vector);
}
std::string_view to_string(BotBehaviour behaviour) {
  return word_for(behaviour);
}
std::string_view to_string(BotDisguise disguise) {
  return word_for(disguise);
}
std::string_view to_string(NodeKind kind) {
  return word_for(kind);
}
std::string_view to_string(Action action) {
  return word_for(action);
}
std::string_view to_string(Disk disk) {
  return word_for(disk);
}

}  // namespace seawall::scenario
