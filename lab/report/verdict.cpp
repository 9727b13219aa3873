#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <cmath>
#include <span>

#include "lab/report/report.hpp"

namespace seawall::lab::report {
namespace {

/// Rounded down, so that 100% means all.
std::string percent(Figure share) {
  return share ? fmt::format("{:.2f}%", std::floor(*share * 1e4 + 1e-6) / 100) : "no requests";
}

std::string row(std::string_view label, std::string_view text) {
  return fmt::format("  {:<16}{}\n", label, text);
}

std::string score_rows(const Report& report) {
  std::string text = row(
      "On time", fmt::format("{}  (worst 5 s {}, scored from {} s to {} s)", percent(report.on_time),
                             percent(report.on_time_worst_5s), report.scored_from_s, report.scored_until_s));
  for (const Comparison& other : report.comparisons) {
    text += row("", fmt::format("{} with policy {}{}", percent(other.on_time), other.policy,
                                other.modelled ? ", modelled" : ""));
  }
  if (const auto& merchants = report.merchants)
    text += row("", percent(merchants->on_time) + " of the merchants' requests");
  if (const auto& wait = report.wait_ms) {
    text += row("Answered", fmt::format("{}  (wait p50 {:.0f} ms, p99 {:.0f} ms, p99.9 {:.0f} ms)",
                                        percent(report.answered), wait->p50, wait->p99, wait->p999));
  }
  return text;
}

std::string fault_rows(const Report& report) {
  std::string text;
  for (const FaultCost& cost : report.fault_costs) {
    text += row(fmt::format("At {:.0f} s", cost.at_s),
                fmt::format("{} s of impact, {} missed, {} failed, {} lost outcomes: {:.60}", cost.impact_s,
                            cost.missed, cost.failed, cost.lost_outcomes, cost.fault));
  }
  return text;
}

std::string figure_rows(const Report& report) {
  const Steering& steering = report.steering;
  std::string text =
      row("Steering",
          fmt::format("{} changes, at most {} reversals, {} sites dark, {} networks damped", steering.changes,
                      steering.max_reversals, steering.max_dark_sites, steering.damped_networks));
  if (const Flood& flood = report.flood; flood.offered_pps > 0) {
    text += row("Flood", fmt::format("{:.0f} packets/s offered, {:.0f} filtered", flood.offered_pps,
                                     flood.filtered_pps));
  }
  if (const auto& connections = report.connections) {
    text += row("Connections",
                fmt::format("{} moved, of which {} survived; {} reset, {} hung, {} by the strict count",
                            connections->moved, connections->moved_survived, connections->reset,
                            connections->hung, connections->hung_strict));
    if (connections->timed_out_unheard + connections->timed_out_heard > 0) {
      text += row("", fmt::format("{} timed out unheard, and {} were heard too late or without a cookie",
                                  connections->timed_out_unheard, connections->timed_out_heard));
    }
  }
  if (const auto& refusals = report.refusals) {
    text += row("Refusals", fmt::format("{} at the SYN, {} after the handshake, {} with 503",
                                        refusals->at_syn, refusals->after_handshake, refusals->with_503));
  }
  if (report.clients && report.clients->banned > 0)
    text += row("Banned", fmt::format("{} clean addresses", report.clients->banned));
  if (const auto& rules = report.rules) {
    text += row("Rule changes",
                fmt::format("{:.0f}/s acknowledged; everywhere in {:.0f} ms (p99), {:.0f} ms at most",
                            rules->acked_per_s, rules->enforced_everywhere_ms_p99,
                            rules->enforced_everywhere_ms_max));
  }
  return text;
}

std::string cpu_rows(const Report& report) {
  constexpr size_t kMostLimits = 3;
  if (!report.cpu) return {};
  const Cpu& cpu = *report.cpu;
  const auto costs = [&](std::string_view owner, double total) {
    std::vector<std::string> roles;
    for (const RoleCost& cost : cpu.roles) {
      if (cost.owner == owner) roles.push_back(fmt::format("{} {:.0f}", cost.role, cost.us_per_request));
    }
    return fmt::format("{:.0f} µs a request ({})", total, absl::StrJoin(roles, ", "));
  };
  std::string text = row("Seawall's CPU", costs("seawall", cpu.seawall_us_per_request));
  text += row("The lab's CPU", costs("lab", cpu.lab_us_per_request) + ", not counting the flood");
  text += row("Short of CPU", fmt::format("{}, at {:.0f} requests/s", cpu.limit, cpu.requests_per_s));
  for (const CpuLimit& limit : std::span(cpu.limits).first(std::min(cpu.limits.size(), kMostLimits))) {
    text += row("", fmt::format("{}: {} filled {} of machine {} for {:.0f} s", limit.owner, limit.role,
                                limit.resource == "cores" ? "the cores" : limit.resource, limit.machine,
                                limit.full_s));
  }
  return text;
}

std::string resource_rows(const Report& report) {
  constexpr size_t kLongRunS = 600;
  std::string text;
  for (const Resources& used : report.resources) {
    if (used.crashes > 0)
      text += row("CRASHES", fmt::format("{} of a {}; see the logs", used.crashes, used.kind));
  }
  if (report.timeline.on_time.size() < kLongRunS || report.resources.empty()) return text;
  text += "\n  The most that one node held, in each tenth of the run\n";
  for (const Resources& used : report.resources) {
    const auto add = [&](std::string_view what, const std::vector<double>& values) {
      text += fmt::format("  {:<11}{:<13}{:6.0f}\n", used.kind, what, fmt::join(values, ""));
    };
    add("memory, MB", used.memory_mb);
    add("descriptors", used.descriptors);
    add("disk, MB", used.disk_mb);
  }
  return text;
}

std::string promise_rows(std::string_view title, const Promise& promise) {
  std::string text = fmt::format("  {:<38}{}", title, promise.violations > 0 ? "BROKEN" : promise.verdict);
  if (promise.violations > 0) text += fmt::format(", {} violations", promise.violations);
  text += promise.cases > 0 ? fmt::format(" in {} cases\n", promise.cases) : "\n";
  for (const Tally& kind : promise.violations_by_kind) {
    const auto first = std::ranges::find(promise.examples, kind.name, &Violation::kind);
    text += fmt::format("       {} x {}, first at {:.3f} s: {}\n", kind.count, kind.name, first->at_s,
                        first->summary);
  }
  return text;
}

}  // namespace

std::string verdict_text(const Report& report) {
  std::string text =
      fmt::format("{}: seed {}, policy {}, {}\n\n", report.scenario, report.seed, report.policy,
                  report.modelled ? "modelled" : fmt::format("real packets at 1:{}", report.scale));
  if (report.flood_scale.value_or(report.scale) != report.scale)
    text.insert(text.size() - 2, fmt::format(", the flood at 1:{}", *report.flood_scale));
  text += score_rows(report) + fault_rows(report) + figure_rows(report) + cpu_rows(report) +
          resource_rows(report);
  if (const auto& promises = report.promises) {
    text += "\n" + promise_rows("1. Exactly once, in order", promises->exactly_once);
    text += promise_rows("2. Rules within 2 s, never backwards", promises->rules);
    text += promise_rows("3. The cap, and explicit refusal", promises->cap);
    text += promise_rows("4. The origins stay hidden", promises->hidden_origin);
    text += promise_rows("5. Connections survive", promises->survival);
  }
  if (!report.valid)
    text += fmt::format("\n  INVALID RUN: {}\n", absl::StrJoin(report.invalid_because, "; "));
  return text;
}

}  // namespace seawall::lab::report
