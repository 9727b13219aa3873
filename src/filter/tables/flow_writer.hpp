// Keeps the flow table and its sketches, which core/flow_lookup.hpp reads at any time.
#pragma once

#include <absl/container/btree_set.h>

#include "filter/core/flow_lookup.hpp"
#include "filter/tables/line_writer.hpp"

namespace seawall::filter {

class FlowWriter {
 public:
  FlowWriter(Memory memory, uint32_t capacity);

  /// Takes a flow_entry(). False if it is new and there is no room.
  bool add(uint64_t entry);
  void remove(uint64_t entry);
  /// Fetches the lines that either would wait for.
  void prefetch(uint64_t entry) const;

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] uint32_t capacity() const { return capacity_; }

 private:
  struct Untracked {
    void operator()(uint32_t /*line*/) const {}
  };

  [[nodiscard]] const Geometry& geometry() const { return memory_.state().geometry; }
  [[nodiscard]] uint32_t& cell(const FlowSketch& sketch) const {
    return sketch.cell(*memory_.line(sketch.line()));
  }
  [[nodiscard]] uint32_t bits_of_flows_from(uint32_t home) const;

  Memory memory_;
  LineWriter<0, Untracked> table_;
  /// The entries that lie outside their home line, by that line. Its sketch cannot be redrawn without them.
  absl::btree_set<std::pair<uint32_t, uint64_t>> displaced_;
  uint32_t size_ = 0;
  uint32_t capacity_;
};

}  // namespace seawall::filter
