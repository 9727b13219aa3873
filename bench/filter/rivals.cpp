#include "bench/filter/rivals.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "bench/filter/parts.hpp"
#include "filter/kernel/test_run.hpp"

namespace seawall::embedded {
std::string_view xdp_rivals();
}

namespace seawall::bench {
namespace {

constexpr filter::TableSizes kSizes = {.flows = 1};
constexpr uint32_t kZero = 0;

}  // namespace

Rivals::Rivals(uint32_t flows) : Rivals(flows, plan_geometry(kSizes)) {}

Rivals::Rivals(uint32_t flows, const filter::Geometry& geometry)
    : object_(embedded::xdp_rivals(),
              {{"seawall_lines", line_count(geometry)}, {"slots", kFrames}, {"flows", flows}}),
      state_(object_.map(".bss"), sizeof(filter::State)),
      lines_(object_.map("seawall_lines"), line_count(geometry) * sizeof(filter::Line)),
      slots_(object_.map("slots"), kFrames * sizeof(Slot)),
      tables_(lay_out(state_, lines_, geometry), kSizes) {
  Workload::open(tables_);
}

void Rivals::change_trie(std::span<const rules::Change> changes) const {
  const int trie = object_.map("trie");
  for (const rules::Change& change : changes) {
    const Prefix& source = change.rule.match.source;
    const TrieKey key = {static_cast<uint32_t>(source.length()), packet::swap_network(source.address().v4())};
    if (change.remove) {
      bpf_map_delete_elem(trie, &key);
    } else {
      check_errno(bpf_map_update_elem(trie, &key, &kZero, BPF_ANY), "add to the kernel's trie");
    }
  }
}

void Rivals::add_flows(const std::vector<packet::Flow>& flows) const {
  const std::vector<uint32_t> values(flows.size());
  std::vector<packet::Ipv4Flow> keys(flows.size());
  std::ranges::transform(flows, keys.begin(), packet::narrow);
  uint32_t count = flows.size();
  check_errno(bpf_map_update_batch(object_.map("flows"), keys.data(), values.data(), &count, nullptr),
              "fill the kernel's hash map");
}

void Rivals::load(const std::vector<Slot>& frames) {
  std::ranges::copy(frames, slots_.as<Slot>().begin());
}

double Rivals::replay(int subject) const {
  const Replay start = {.next = 0, .count = kFrames};
  check_errno(bpf_map_update_elem(object_.map("progress"), &kZero, &start, BPF_ANY), "rewind the replay");
  check_errno(bpf_map_update_elem(object_.map("subject"), &kZero, &subject, BPF_ANY), "choose the subject");
  const double before = thread_cpu_seconds();
  if (filter::test_run(program("replay"), Bytes(Slot::kRoom), kFrames).action == XDP_ABORTED) {
    throw Error("the replay did not reach its subject");
  }
  return (thread_cpu_seconds() - before) * 1e9 / kFrames;
}

uint64_t Rivals::counted(uint32_t action) const {
  std::vector<Actions> processors(libbpf_num_possible_cpus());
  check_errno(bpf_map_lookup_elem(object_.map("actions"), &kZero, processors.data()), "read counters");
  uint64_t sum = 0;
  for (const Actions& processor : processors) sum += processor.frames[action];
  return sum;
}

}  // namespace seawall::bench
