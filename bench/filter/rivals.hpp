// The programs of rivals.bpf.cpp, loaded, and the replay that times any XDP program on a flood.
#pragma once

#include "bench/filter/workload.hpp"
#include "filter/kernel/bpf_object.hpp"

namespace seawall::bench {

class Rivals {
 public:
  /// `flows` sizes the kernel's hash map.
  explicit Rivals(uint32_t flows);

  [[nodiscard]] int program(const char* name) const { return object_.program(name); }
  /// For the programs that use our parser, cookies or rule tables.
  filter::Tables& tables() { return tables_; }

  /// The tables of the program "usual_filter".
  void change_trie(std::span<const rules::Change> changes) const;
  void add_flows(const std::vector<packet::Flow>& flows) const;

  void load(const std::vector<Slot>& frames);
  /// Runs each loaded frame through `subject`, and returns nanoseconds of processor time a frame, the
  /// replay's own included.
  [[nodiscard]] double replay(int subject) const;
  /// How many frames the rivals have given an XDP action.
  [[nodiscard]] uint64_t counted(uint32_t action) const;

 private:
  Rivals(uint32_t flows, const filter::Geometry& geometry);

  filter::BpfObject object_;
  filter::Mapping state_;
  filter::Mapping lines_;
  filter::Mapping slots_;
  filter::Tables tables_;
};

}  // namespace seawall::bench
