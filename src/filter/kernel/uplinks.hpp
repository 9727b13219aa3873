// The interfaces of a site's neighbours: keeps the filter attached to them, and tells it which link is which.
#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "base/thread_pool.hpp"
#include "config/mesh_config.hpp"
#include "filter/core/layout.hpp"
#include "filter/dataplane.hpp"
#include "filter/kernel/interface.hpp"

namespace seawall::filter {

class Uplinks {
 public:
  Uplinks(Loop& loop, int program, Links& links) : program_(program), links_(links), inspector_(loop, 1) {}

  /// Throws Error if configure() would, or if a new interface is missing or has some other program.
  void check(const std::vector<config::Neighbour>& neighbours) const;
  /// If the filter is attached, it follows to new interfaces and leaves those that are gone. One that is
  /// missing stays unfiltered until it appears.
  void configure(const std::vector<config::Neighbour>& neighbours);
  void attach();
  void detach();
  /// Call now and then: an interface can be made anew or lose the filter, and a neighbour's MAC address can
  /// change.
  void refresh();
  /// The neighbours that have our prefixes, and so may be the cause of a stranger's frame.
  void set_announced(std::set<std::string> neighbours) { announced_ = std::move(neighbours); }

  [[nodiscard]] const std::vector<config::Neighbour>& neighbours() const { return neighbours_; }
  /// Any thread may call this and the next two. Zero if the link is no neighbour's.
  [[nodiscard]] uint32_t interface_of(uint32_t link) const { return ends_[link].interface; }
  /// Whether the link's BGP speaker sent the frame itself.
  [[nodiscard]] bool is_from_neighbour(uint32_t link, ByteView frame) const;
  [[nodiscard]] std::optional<Speaker> speaker_of(uint32_t link) const;
  /// The neighbours whose interface should have the filter, and has not.
  [[nodiscard]] std::set<std::string> unfiltered() const;
  /// Of the interfaces that the filter is attached to, by name.
  [[nodiscard]] std::map<std::string, XdpMode> modes() const;

 private:
  struct Uplink {
    Interface interface;
    std::optional<XdpMode> mode;
    std::string error;  // The last one that was logged.
  };

  /// Other threads read these.
  struct Ends {
    std::atomic<uint32_t> interface = 0;
    std::atomic<uint64_t> mac = 0;     // The neighbour's, if it is an IPv4 one on this wire.
    std::atomic<uint32_t> device = 0;  // Where that was learnt, which may be a VLAN of the interface.
  };

  void attach(Uplink& uplink);
  void detach(Uplink& uplink) const;
  void sweep();
  void stop_merging();
  void inspect(const Interface& interface);
  /// `found` is whether the interface has a filter, or else the error.
  void mend(Uplink& uplink, const Outcome<bool>& found);
  /// Neighbours that share an interface are told apart by their MAC addresses. Any other sender there counts
  /// for the neighbour that is likeliest to speak for others.
  void identify_links();

  int program_;
  Links& links_;
  std::vector<config::Neighbour> neighbours_;
  std::map<std::string, Uplink> uplinks_;
  std::set<std::string> announced_;
  std::array<Ends, kMaxNeighbours + 1> ends_;  // By link.
  bool is_attached_ = false;
  Instant sweep_at_ = Instant::max();
  Instant merging_check_at_;
  size_t inspections_ = 0;  // Under way.
  ThreadPool inspector_;    // Asking for a program may wait long for the kernel's routing lock.
};

}  // namespace seawall::filter
