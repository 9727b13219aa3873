#include "filter/kernel/xdp_filter.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "base/error.hpp"
#include "base/unique_fd.hpp"

namespace seawall::embedded {
std::string_view xdp_filter();
}

namespace seawall::filter {

bool is_abandoned(int program) {
  static_assert(offsetof(State, alive_until_ns) == 0, "every release keeps it there");
  std::array<uint32_t, 16> ids{};
  bpf_prog_info info{.nr_map_ids = ids.size(), .map_ids = reinterpret_cast<uintptr_t>(ids.data())};
  uint32_t size = sizeof(info);
  check_errno(bpf_obj_get_info_by_fd(program, &info, &size), "list a filter's maps");
  for (const uint32_t id : std::span(ids).first(std::min<size_t>(info.nr_map_ids, ids.size()))) {
    const UniqueFd map(check_errno(bpf_map_get_fd_by_id(id), "open a filter's map"));
    bpf_map_info about{};
    size = sizeof(about);
    check_errno(bpf_obj_get_info_by_fd(map.get(), &about, &size), "read a filter's map");
    if (!std::string_view(about.name).ends_with(".bss")) continue;
    const Mapping state(map.get(), sizeof(uint64_t));
    return load(state.as<uint64_t>()[0]) < to_nanoseconds(Clock::now());
  }
  return false;
}

namespace {

std::vector<UniqueFd> make_rings(size_t count) {
  std::vector<UniqueFd> rings(count);
  for (UniqueFd& ring : rings) {
    ring.reset(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "seawall_queue", 0, 0, kCleanRingBytes, nullptr));
    if (!ring) throw_load_error(errno);
  }
  return rings;
}

}  // namespace

XdpFilter::XdpFilter(const TableSizes& sizes, const Queues& queues)
    : XdpFilter(sizes, plan_geometry(sizes), queues) {}

XdpFilter::XdpFilter(const TableSizes& sizes, const Geometry& geometry, const Queues& queues)
    : clean_rings_(make_rings(queues.count)),
      object_(embedded::xdp_filter(), {{"seawall_lines", line_count(geometry)}},
              {{"seawall_clean", clean_ring()}}),
      state_(object_.map(".bss"), sizeof(State)),
      lines_(object_.map("seawall_lines"), line_count(geometry) * sizeof(Line)),
      tables_(lay_out(state_, lines_, geometry), sizes) {
  tables_.state().queues = queues;
  std::vector<uint32_t> keys;
  std::vector<int> rings;
  for (const UniqueFd& ring : clean_rings_) {
    keys.push_back(keys.size());
    rings.push_back(ring.get());
  }
  uint32_t count = keys.size();
  check_errno(bpf_map_update_batch(object_.map("seawall_clean"), keys.data(), rings.data(), &count, nullptr),
              "give the filter its queues");
}

LinkCounters XdpFilter::counters(LinkIndex link) const {
  std::vector<Counters> processors(libbpf_num_possible_cpus());
  const uint32_t key = link;
  check_errno(bpf_map_lookup_elem(object_.map("seawall_counts"), &key, processors.data()),
              "read the filter's counters");
  LinkCounters sum;
  for (const Counters& processor : processors) {
    for (uint32_t verdict = 0; verdict < kVerdictCount; ++verdict) {
      sum.by_verdict[verdict] += {processor.by_verdict[verdict].packets, processor.by_verdict[verdict].bytes};
      sum.waived[verdict] += processor.waived[verdict];
    }
  }
  return sum;
}

}  // namespace seawall::filter
