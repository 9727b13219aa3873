// Every write to a filter's memory, for the filter in the kernel and the native one alike.
// filter/dataplane.hpp explains the calls that it passes on to here.
#pragma once

#include <array>
#include <atomic>

#include "config/mesh_config.hpp"
#include "filter/door.hpp"
#include "filter/tables/flow_writer.hpp"
#include "filter/tables/rule_writer.hpp"

namespace seawall::filter {

TableSizes table_sizes(const config::MeshConfig& mesh, const config::Machine& machine);

class Tables {
 public:
  /// `memory` is all zeroes but for its geometry, which was planned for `sizes`.
  Tables(Memory memory, const TableSizes& sizes);

  /// Throws InputError, and changes nothing, for a configuration that the filter cannot hold.
  void check(const config::MeshConfig& mesh, const config::Machine& site) const;
  /// Throws as that does.
  void configure(const config::MeshConfig& mesh, const config::Machine& site, size_t max_packet_bytes);

  /// Whether IPv6 is configured and not served, since the tables were made without it.
  [[nodiscard]] bool lacks_ipv6() const { return lacks_ipv6_; }

  void share_limits(size_t machines);

  void alive_until(Instant deadline) { store(state().alive_until_ns, to_nanoseconds(deadline)); }
  void serve_until(Instant deadline, Instant for_syns = Instant::max()) {
    store(state().answer_until_ns, to_nanoseconds(for_syns));
    store(state().serve_until_ns, to_nanoseconds(deadline));
  }
  [[nodiscard]] bool is_serving(Instant now) const {
    return to_nanoseconds(now) < load(state().serve_until_ns);
  }

  void halve_source_limit(uint32_t times) { store(state().source_halvings, times); }

  RuleWriter& rules() { return rules_; }
  [[nodiscard]] const RuleWriter& rules() const { return rules_; }

  bool add_flow(const packet::Flow& flow);
  void remove_flow(const packet::Flow& flow);
  void prefetch_flow(const packet::Flow& flow) const;
  void set_window(const packet::Flow& flow, uint32_t sequence, uint32_t acknowledgement, Instant now);
  [[nodiscard]] uint32_t flow_count() const { return flows_.size(); }
  [[nodiscard]] uint32_t flow_capacity() const { return flows_.capacity(); }

  void set_keys(GatewaySlot gateway, const CookieKeys& keys);
  void set_former_keys(GatewaySlot gateway, std::span<const CookieKeys> runs);
  void set_doors(const Endpoint& service, std::span<const Door> doors, double refused_share,
                 std::span<const Door> for_regulars = {});
  /// Refuses that share of the SYNs whose flows would use the queue, whatever the doors say.
  void refuse_syns(size_t queue, double share) { store(state().refused_syns[queue], share * (1U << 15)); }
  void set_regulars(std::span<const Prefix> regulars);
  void fall_silent(const Endpoint& service);

  [[nodiscard]] const Memory& memory() const { return memory_; }
  [[nodiscard]] State& state() const { return memory_.state(); }

 private:
  [[nodiscard]] std::vector<Endpoint> numbering_for(const config::MeshConfig& mesh) const;
  [[nodiscard]] std::optional<uint32_t> service_index(const Endpoint& service) const;
  [[nodiscard]] uint64_t entry_of(const packet::Flow& flow, uint32_t service) const;

  Memory memory_;
  Policy site_policy_{};
  bool lacks_ipv6_ = false;
  RuleWriter rules_;
  FlowWriter flows_;
  /// By index. One that is removed stays, until it has no flows and its place is needed.
  std::vector<Endpoint> services_;
  std::array<std::atomic<uint32_t>, kMaxEndpoints> flows_by_service_{};
};

}  // namespace seawall::filter
