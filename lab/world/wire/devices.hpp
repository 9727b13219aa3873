// The far ends of the lab's devices. A port keeps one descriptor number for good, and unplugging points that
// at /dev/null, so a thread can read or write a port without a lock while its host loses power.
#pragma once

#include <atomic>

#include "base/network_namespace.hpp"
#include "lab/world/wire/ports.hpp"

namespace seawall::lab::world {

class Devices {
 public:
  Devices(const Layout& layout, size_t most_queues);
  Devices(const Devices&) = delete;
  Devices& operator=(const Devices&) = delete;

  /// These three are for one thread. plug() returns the queue's descriptor.
  int plug(Port port, size_t queue, UniqueFd device);
  void unplug(Port port, size_t queue);
  /// Whoever lets go of a device last waits for the kernel's routing lock, which must not be a lane.
  void close_unplugged() { unplugged_.clear(); }

  [[nodiscard]] bool exists(Port port) const { return descriptors_.front().contains(port); }
  /// -1 if it was never plugged.
  [[nodiscard]] int descriptor(Port port, size_t queue = 0) {
    return descriptors_[queue][port].value.load(std::memory_order_acquire);
  }
  /// False if the device refused the packet. An unplugged port takes everything, as a cable to a dead host
  /// does.
  bool write(Port port, ByteView packet, std::uint16_t ether_type);

 private:
  struct Descriptor {
    std::atomic<int> value = -1;
  };

  UniqueFd nowhere_;
  std::vector<UniqueFd> owned_;
  std::vector<UniqueFd> unplugged_;
  std::vector<ByPort<Descriptor>> descriptors_;  // by queue
};

/// The far ends of a new device, among which it deals what it sends by addresses and ports.
std::vector<UniqueFd> add_device(const NetworkNamespace& network, const std::string& name, Framing framing,
                                 size_t queues);

}  // namespace seawall::lab::world
