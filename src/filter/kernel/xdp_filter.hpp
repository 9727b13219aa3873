// The filter, loaded into the kernel and attached to nothing: its program, its memory and its counters.
#pragma once

#include <vector>

#include "base/unique_fd.hpp"
#include "filter/counters.hpp"
#include "filter/kernel/bpf_object.hpp"
#include "filter/tables/tables.hpp"

namespace seawall::filter {

/// As the kernel lists it, which is how a leftover filter is told from someone else's program.
constexpr const char* kProgramName = "seawall_filter";

/// Whether the daemon of a loaded filter, of this release or an earlier one, has stopped vouching for it.
bool is_abandoned(int program);

class XdpFilter {
 public:
  explicit XdpFilter(const TableSizes& sizes, const Queues& queues = {});

  Tables& tables() { return tables_; }
  [[nodiscard]] const Tables& tables() const { return tables_; }

  [[nodiscard]] int program() const { return object_.program(kProgramName); }
  [[nodiscard]] int clean_ring(size_t queue = 0) const { return clean_rings_[queue].get(); }
  [[nodiscard]] int sample_ring() const { return object_.map("seawall_samples"); }

  /// Summed over the processors.
  [[nodiscard]] LinkCounters counters(LinkIndex link) const;

 private:
  XdpFilter(const TableSizes& sizes, const Geometry& geometry, const Queues& queues);

  std::vector<UniqueFd> clean_rings_;
  BpfObject object_;
  Mapping state_;
  Mapping lines_;
  Tables tables_;
};

}  // namespace seawall::filter
