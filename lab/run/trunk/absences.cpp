#include "lab/run/trunk/absences.hpp"

#include <spdlog/spdlog.h>

namespace seawall::lab::run {
namespace {

/// Ten reports in a row.
constexpr Duration kAbsentAfter = 1s;

}  // namespace

Absences::Absences(const world::Layout& layout, history::Recorder& recorder)
    : layout_(layout), recorder_(recorder), machines_(layout.placement.machines) {}

void Absences::observe(int machine, Instant last_heard, Instant now, world::World& world) {
  const Duration silence = now - last_heard;
  const Presence presence = silence < kAbsentAfter          ? Presence::present
                            : silence < world::kBgpHoldTime ? Presence::absent
                                                            : Presence::routes_dropped;
  const Presence before = std::exchange(machines_[machine], presence);
  if (presence == before) return;
  if (presence == Presence::routes_dropped) {
    for (const auto link : layout_.links_on(machine)) {
      for (const auto family : layout_.families()) world.hear(family, link, std::nullopt);
    }
  }
  if (before == Presence::present || presence == Presence::present) {
    spdlog::warn("machine {} {}", machine, before == Presence::present ? "has fallen silent" : "is back");
    record_faults(machine, last_heard, presence == Presence::present);
  }
  if (before == Presence::routes_dropped || presence == Presence::routes_dropped)
    record_announcements(machine, now, world);
}

void Absences::record_faults(int machine, Instant at, bool undone) {
  if (layout_.placement.machine != 0) return;
  for (const world::Station& station : layout_.stations()) {
    if (station.machine != machine || station.role == world::Role::console) continue;
    recorder_.add(history::Fault{.at = at,
                                 .action = history::Action::power_off,
                                 .undone = undone,
                                 .target = station.recorded(),
                                 .detail = fmt::format("machine {} was silent", machine)});
  }
}

void Absences::record_announcements(int machine, Instant at, world::World& world) {
  if (layout_.placement.machine != 0) return;
  for (const auto link : layout_.links_on(machine)) {
    for (const auto cable : layout_.cables_of(link)) world.record_announcement(cable, world.heard(link), at);
  }
}

}  // namespace seawall::lab::run
