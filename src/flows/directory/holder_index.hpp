// Which run's table to search for a flow, so that a lookup costs two cache misses and not one for each run.
// It knows flows only by a digest and runs only by a tag, so it may name too many runs, but never too few.
#pragma once

#include <array>

#include "flows/directory/paged_map.hpp"
#include "mesh/mesh.hpp"
#include "packet/address.hpp"

namespace seawall::flows {

class HolderIndex {
 public:
  /// Both ends are included.
  struct Range {
    mesh::RunId first;
    mesh::RunId last;
  };

  /// Call each once for every flow that a run gains or loses.
  void add(const packet::Flow& flow, mesh::RunId run) {
    const auto [part, digest] = place_of(flow);
    Holders& holders = parts_[part][digest];
    ++holders.count;
    holders.tags ^= run.value >> kTagShift;
  }
  void remove(const packet::Flow& flow, mesh::RunId run) {
    const auto [part, digest] = place_of(flow);
    const auto found = parts_[part].find(digest);
    found->second.tags ^= run.value >> kTagShift;
    if (--found->second.count == 0) parts_[part].erase(found);
  }

  /// No run outside the range holds the flow.
  [[nodiscard]] std::optional<Range> find(const packet::Flow& flow) const {
    const auto [part, digest] = place_of(flow);
    const auto found = parts_[part].find(digest);
    if (found == parts_[part].end()) return std::nullopt;
    if (found->second.count > 1) return Range{{0}, {UINT64_MAX}};
    const std::uint64_t first = std::uint64_t{found->second.tags} << kTagShift;
    return Range{{first}, {first | UINT64_MAX >> kTagBits}};
  }
  void prefetch(const packet::Flow& flow) const {
    const auto [part, digest] = place_of(flow);
    parts_[part].prefetch(digest);
  }

 private:
  /// A run's tag is its highest bits, which are random.
  static constexpr int kTagBits = 8;
  static constexpr int kTagShift = 64 - kTagBits;
  /// They grow one at a time, since forwarding waits meanwhile. With more, none would fill a huge page.
  static constexpr size_t kParts = 16;

  struct Holders {
    std::uint32_t count : 32 - kTagBits = 0;
    std::uint32_t tags : kTagBits = 0;  ///< Their exclusive or, which is the tag of the last one left.
  };

  static std::pair<size_t, std::uint32_t> place_of(const packet::Flow& flow) {
    const std::uint64_t hash = absl::Hash<packet::Flow>()(flow);
    return {hash % kParts, hash >> 32};
  }

  std::array<PagedMap<std::uint32_t, Holders>, kParts> parts_;
};

}  // namespace seawall::flows
