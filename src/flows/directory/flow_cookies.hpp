// The cookie of each flow of one run. Every node holds millions, so each family has a table of its own, and
// an IPv4 flow takes 16 bytes and not 48.
#pragma once

#include <optional>

#include "flows/directory/paged_map.hpp"
#include "packet/address.hpp"

namespace seawall::flows {

class FlowCookies {
  /// Calls `work` with the flow's table and its key there.
  template <class Self, class Work>
  static auto in_family(Self& self, const packet::Flow& flow, Work work) {
    return flow.service.is_v4() ? work(self.ipv4_, packet::narrow(flow)) : work(self.ipv6_, flow);
  }

 public:
  /// Says whether it is new.
  bool set(const packet::Flow& flow, std::uint32_t cookie) {
    return in_family(*this, flow, [=](auto& table, const auto& key) {
      return table.insert_or_assign(key, cookie).second;
    });
  }
  /// Both say whether it was there. The second leaves a flow that has another cookie.
  bool erase(const packet::Flow& flow) {
    return in_family(*this, flow, [](auto& table, const auto& key) { return table.erase(key) > 0; });
  }
  bool erase(const packet::Flow& flow, std::uint32_t cookie) { return find(flow) == cookie && erase(flow); }

  [[nodiscard]] std::optional<std::uint32_t> find(const packet::Flow& flow) const {
    return in_family(*this, flow, [](const auto& table, const auto& key) {
      const auto found = table.find(key);
      return found == table.end() ? std::nullopt : std::optional(found->second);
    });
  }
  [[nodiscard]] bool contains(const packet::Flow& flow) const { return find(flow).has_value(); }
  void prefetch(const packet::Flow& flow) const {
    in_family(*this, flow, [](const auto& table, const auto& key) { table.prefetch(key); });
  }
  [[nodiscard]] size_t size() const { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }

  /// Calls `visit(flow, cookie)`.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [flow, cookie] : ipv4_) visit(packet::widen(flow), cookie);
    for (const auto& [flow, cookie] : ipv6_) visit(flow, cookie);
  }
  /// Erases up to `most`, and calls `visit(flow, cookie)` after each. Returns how many.
  template <class Visit>
  size_t erase_some(size_t most, Visit visit) {
    size_t count = 0;
    const auto erase_in = [&](auto& table) {
      for (auto entry = table.begin(); entry != table.end() && count < most; ++count) {
        const auto [flow, cookie] = *entry;
        table.erase(entry++);
        visit(packet::widen(flow), cookie);
      }
    };
    erase_in(ipv4_);
    erase_in(ipv6_);
    return count;
  }

  bool operator==(const FlowCookies&) const = default;

 private:
  PagedMap<packet::Ipv4Flow, std::uint32_t> ipv4_;
  PagedMap<packet::Flow, std::uint32_t> ipv6_;
};

}  // namespace seawall::flows
