#include "lab/world/wire/devices.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include "base/error.hpp"
#include "lab/world/wire/forwarder.hpp"

namespace seawall::lab::world {
namespace {

constexpr size_t kLeastFrameBytes = 60;
constexpr size_t kMostFrameBytes = 1514;

}  // namespace

Devices::Devices(const Layout& layout)
    : nowhere_(check_errno(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null")),
      descriptors_(layout) {}

int Devices::plug(Port port, UniqueFd device) {
  // A device that goes with its descriptor takes the kernel 70 ms. Those that go with their namespace go
  // together.
  check_errno(::ioctl(device.get(), TUNSETPERSIST, 1), "tie a device to its namespace");
  if (const int fd = descriptor(port); fd >= 0) {
    return check_errno(::dup3(device.get(), fd, O_CLOEXEC), "plug a device in");
  }
  descriptors_[port].value.store(device.get(), std::memory_order_release);
  return owned_.emplace_back(std::move(device)).get();
}

void Devices::unplug(Port port) {
  unplugged_.emplace_back(check_errno(::fcntl(descriptor(port), F_DUPFD_CLOEXEC, 0), "hold a device"));
  check_errno(::dup3(nowhere_.get(), descriptor(port), O_CLOEXEC), "unplug a device");
}

bool Devices::write(Port port, ByteView packet, std::uint16_t ether_type) {
  const int fd = descriptor(port);
  if (fd < 0) return true;
  if (port.kind != PortKind::link) return ::write(fd, packet.data(), packet.size()) >= 0;

  const packet::EthernetHeader header = frame_header(port.index, ether_type);
  const size_t bytes = sizeof header + packet.size();
  if (bytes > kMostFrameBytes) return false;
  std::array<std::uint8_t, kMostFrameBytes> frame;
  std::fill_n(frame.begin(), kLeastFrameBytes, 0);
  std::memcpy(frame.data(), &header, sizeof header);
  std::ranges::copy(packet, frame.begin() + sizeof header);
  return ::write(fd, frame.data(), std::max(bytes, kLeastFrameBytes)) >= 0;
}

}  // namespace seawall::lab::world
