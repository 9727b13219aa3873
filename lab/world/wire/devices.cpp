#include "lab/world/wire/devices.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include "base/error.hpp"
#include "lab/world/wire/forwarder.hpp"

namespace seawall::lab::world {
namespace {

constexpr size_t kLeastFrameBytes = 60;
constexpr size_t kMostFrameBytes = 1514;

/// Without it the kernel would send each flow to the queue that last got one of its packets, and all are
/// written to the first.
UniqueFd load_queue_picker(Framing framing) {
  constexpr std::int32_t kSpreader = 0x61c88647;
  const auto load_word = [&](size_t offset) {
    if (framing == Framing::ethernet) offset += sizeof(packet::EthernetHeader);
    return bpf_insn{.code = BPF_LD | BPF_W | BPF_ABS, .imm = static_cast<std::int32_t>(offset)};
  };
  const auto program = std::to_array<bpf_insn>({
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_6, .src_reg = BPF_REG_1},
      load_word(offsetof(packet::Ipv4Header, source)),
      {.code = BPF_ALU | BPF_MOV | BPF_X, .dst_reg = BPF_REG_7, .src_reg = BPF_REG_0},
      load_word(offsetof(packet::Ipv4Header, destination)),
      {.code = BPF_ALU | BPF_XOR | BPF_X, .dst_reg = BPF_REG_7, .src_reg = BPF_REG_0},
      load_word(sizeof(packet::Ipv4Header)),
      {.code = BPF_ALU | BPF_XOR | BPF_X, .dst_reg = BPF_REG_0, .src_reg = BPF_REG_7},
      {.code = BPF_ALU | BPF_MUL | BPF_K, .dst_reg = BPF_REG_0, .imm = kSpreader},
      {.code = BPF_ALU | BPF_RSH | BPF_K, .dst_reg = BPF_REG_0, .imm = 16},
      {.code = BPF_JMP | BPF_EXIT},
  });
  return UniqueFd(check_errno(
      ::bpf_prog_load(BPF_PROG_TYPE_SOCKET_FILTER, "pick_queue", "", program.data(), program.size(), nullptr),
      "load the program that picks a device's queue"));
}

}  // namespace

std::vector<UniqueFd> add_device(const NetworkNamespace& network, const std::string& name, Framing framing,
                                 size_t queues) {
  std::vector<UniqueFd> ends(queues);
  for (UniqueFd& end : ends) end = network.add_device(name, framing, queues > 1 ? Queues::many : Queues::one);
  if (queues > 1) {
    const UniqueFd picker = load_queue_picker(framing);
    const int fd = picker.get();
    check_errno(::ioctl(ends.front().get(), TUNSETSTEERINGEBPF, &fd), "spread a device over its queues");
  }
  return ends;
}

Devices::Devices(const Layout& layout, size_t most_queues)
    : nowhere_(check_errno(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null")) {
  while (descriptors_.size() < most_queues) descriptors_.emplace_back(layout);
}

int Devices::plug(Port port, size_t queue, UniqueFd device) {
  // A device that goes with its descriptor takes the kernel 70 ms. Those that go with their namespace go
  // together.
  check_errno(::ioctl(device.get(), TUNSETPERSIST, 1), "tie a device to its namespace");
  if (const int fd = descriptor(port, queue); fd >= 0) {
    return check_errno(::dup3(device.get(), fd, O_CLOEXEC), "plug a device in");
  }
  descriptors_[queue][port].value.store(device.get(), std::memory_order_release);
  return owned_.emplace_back(std::move(device)).get();
}

void Devices::unplug(Port port, size_t queue) {
  const int fd = descriptor(port, queue);
  unplugged_.emplace_back(check_errno(::fcntl(fd, F_DUPFD_CLOEXEC, 0), "hold a device"));
  check_errno(::dup3(nowhere_.get(), fd, O_CLOEXEC), "unplug a device");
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
