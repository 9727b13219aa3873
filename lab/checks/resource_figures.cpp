// What the nodes took of their hosts, and whether that levelled off.
#include <algorithm>
#include <map>

#include "lab/checks/checks.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using history::NodeKind;
using history::NodeUsage;

constexpr size_t kParts = 10;

report::Resources resources_of(const Run& run, NodeKind kind) {
  const std::vector<double> parts(kParts, NAN);
  report::Resources used{history::name_of(kind), parts, parts, parts};
  std::map<int, const NodeUsage*> last;
  double node_seconds = 0;
  for (const NodeUsage& usage : run.all<NodeUsage>()) {
    const std::optional<size_t> second = run.second_of(usage.at);
    if (usage.node.kind != kind || !second) continue;
    const size_t part = *second * kParts / run.length_s;
    used.memory_mb[part] = std::fmax(used.memory_mb[part], usage.memory_bytes / 1e6);
    used.descriptors[part] = std::fmax(used.descriptors[part], usage.descriptors);
    used.disk_mb[part] = std::fmax(used.disk_mb[part], usage.disk_bytes / 1e6);

    const NodeUsage* before = std::exchange(last[usage.node.index], &usage);
    if (before == nullptr || usage.cpu_s < before->cpu_s || usage.received_bytes < before->received_bytes)
      continue;
    node_seconds += to_seconds(usage.at - before->at);
    used.cores += usage.cpu_s - before->cpu_s;
    used.received_bytes_per_s += usage.received_bytes - before->received_bytes;
    used.sent_bytes_per_s += usage.sent_bytes - before->sent_bytes;
  }
  for (double* total : {&used.cores, &used.received_bytes_per_s, &used.sent_bytes_per_s})
    *total /= std::max(node_seconds, 1.0);
  used.crashes = std::ranges::count_if(run.health.outages, [&](const Outage& outage) {
    return outage.fault->action == history::Action::crash && outage.fault->target.kind == kind;
  });
  return used;
}

}  // namespace

void add_resource_figures(const Run& run, report::Report& report) {
  for (const NodeKind kind : {NodeKind::site, NodeKind::gateway, NodeKind::controller})
    report.resources.push_back(resources_of(run, kind));
}

}  // namespace seawall::lab::checks
