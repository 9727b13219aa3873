#include "filter/kernel/xdp_filter.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "base/error.hpp"

namespace seawall::embedded {
std::string_view xdp_filter();
}

namespace seawall::filter {

XdpFilter::XdpFilter(const TableSizes& sizes) : XdpFilter(sizes, plan_geometry(sizes)) {}

XdpFilter::XdpFilter(const TableSizes& sizes, const Geometry& geometry)
    : object_(embedded::xdp_filter(), {{"seawall_lines", line_count(geometry)}}),
      state_(object_.map(".bss"), sizeof(State)),
      lines_(object_.map("seawall_lines"), line_count(geometry) * sizeof(Line)),
      tables_(lay_out(state_, lines_, geometry), sizes) {}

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
