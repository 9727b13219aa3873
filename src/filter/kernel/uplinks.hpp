// The interfaces of a site's neighbours: keeps the filter attached to them, and tells it which link is which.
#pragma once

#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "config/mesh_config.hpp"
#include "filter/core/layout.hpp"
#include "filter/kernel/interface.hpp"

namespace seawall::filter {

class Uplinks {
 public:
  Uplinks(int program, Links& links) : program_(program), links_(links) {}

  /// If the filter is attached, it follows to new interfaces and leaves those that are gone.
  void configure(const std::vector<config::Neighbour>& neighbours);
  void attach();
  void detach();
  /// Call now and then: an interface can be made anew, and a neighbour's MAC address can change.
  void refresh();

  [[nodiscard]] const std::vector<config::Neighbour>& neighbours() const { return neighbours_; }
  [[nodiscard]] uint32_t interface_of(uint32_t link) const { return ends_[link].interface; }
  /// Whether the link's BGP speaker sent the frame itself.
  [[nodiscard]] bool is_from_neighbour(uint32_t link, ByteView frame) const;
  /// Of the interfaces that the filter is attached to, by name.
  [[nodiscard]] std::map<std::string, XdpMode> modes() const;

 private:
  struct Uplink {
    Interface interface;
    std::optional<XdpMode> mode;
  };

  struct Ends {
    uint32_t interface = 0;
    std::optional<packet::Mac> mac;  // The neighbour's, if it is an IPv4 one on this wire.
  };

  void detach(Uplink& uplink) const;
  /// Neighbours that share an interface are told apart by their MAC addresses. Any other sender there counts
  /// for the neighbour that is likeliest to speak for others.
  void identify_links();

  int program_;
  Links& links_;
  std::vector<config::Neighbour> neighbours_;
  std::map<std::string, Uplink> uplinks_;
  std::vector<Ends> ends_;  // By link.
  bool is_attached_ = false;
};

}  // namespace seawall::filter
