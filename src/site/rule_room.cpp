#include "site/rule_room.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

namespace seawall::site {
namespace {

constexpr std::array kSizes = {&rules::Capacity::rules, &rules::Capacity::detailed_rules};

}  // namespace

RuleRoom::RuleRoom(node::Node& node)
    : file_(node.directories().runtime / "rule-room"), capacity_(node.config().rules.capacity) {
  std::ifstream noted(file_);
  for (const auto size : kSizes) {
    if (std::uint32_t room = 0; noted >> room)
      capacity_.*size = std::clamp(room, capacity_.*size, config::kLargestCapacity.*size);
  }
  wanted_ = capacity_;
}

void RuleRoom::note_refusal(rules::Capacity needed) {
  // The first may be of an old version. The site then asks for the newest.
  if (++refusals_ < 2) return;
  for (const auto size : kSizes) {
    if (needed.*size <= wanted_.*size || needed.*size > config::kLargestCapacity.*size) continue;
    wanted_.*size = std::min(2 * needed.*size, config::kLargestCapacity.*size);
    wants_restart_ = true;
  }
}

bool RuleRoom::take_wish_for_restart() {
  if (!std::exchange(wants_restart_, false)) return false;
  spdlog::warn("the rules pass this site's capacity; restarting with room for {}, of which {} detailed",
               wanted_.rules, wanted_.detailed_rules);
  write_file(file_, fmt::format("{} {}\n", wanted_.rules, wanted_.detailed_rules));
  return true;
}

}  // namespace seawall::site
