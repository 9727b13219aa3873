#include "filter/kernel/interface.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/ethtool.h>
#include <linux/if_link.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ether.h>
#include <sys/ioctl.h>

#include <bit>
#include <cstring>
#include <fstream>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "filter/kernel/xdp_filter.hpp"

namespace seawall::filter {

const char* name_of(XdpMode mode) {
  return mode == XdpMode::native ? "native" : "generic";
}

Interface::Interface(std::string name) : Interface(even_if_missing(std::move(name))) {
  require();
}

Interface Interface::even_if_missing(std::string name) {
  Interface interface;
  interface.index_ = ::if_nametoindex(name.c_str());
  interface.name_ = std::move(name);
  return interface;
}

void Interface::require() const {
  if (index_ == 0) throw Error("this host has no interface {}: `ip link` lists those that it has", name_);
}

std::vector<Interface> Interface::all() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> names(::if_nameindex(),
                                                                                if_freenameindex);
  check_errno(names ? 0 : -1, "list the interfaces");
  std::vector<Interface> interfaces;
  for (const auto* entry = names.get(); entry->if_index != 0; ++entry)
    interfaces.emplace_back(entry->if_name);
  return interfaces;
}

std::optional<AttachedProgram> Interface::attached() const {
  require();
  bpf_xdp_query_opts query;
  clear_options(query);
  check_errno(bpf_xdp_query(index_, 0, &query), "ask for the XDP program on " + name_);
  AttachedProgram program = {.id = query.drv_prog_id != 0 ? query.drv_prog_id : query.skb_prog_id,
                             .mode = query.drv_prog_id != 0 ? XdpMode::native : XdpMode::generic};
  if (program.id == 0) return std::nullopt;
  program.fd.reset(check_errno(bpf_prog_get_fd_by_id(program.id), "open the XDP program on " + name_));
  bpf_prog_info info{};
  uint32_t size = sizeof(info);
  check_errno(bpf_obj_get_info_by_fd(program.fd.get(), &info, &size), "read the XDP program on " + name_);
  program.name = info.name;
  return program;
}

/// Returns zero or an errno. A descriptor of -1 stands for no program.
int Interface::swap_program(int from, int to, XdpMode mode) const {
  const uint32_t mode_flag = mode == XdpMode::native ? XDP_FLAGS_DRV_MODE : XDP_FLAGS_SKB_MODE;
  bpf_xdp_attach_opts options;
  clear_options(options);
  options.old_prog_fd = from;
  return -bpf_xdp_attach(index_, to, mode_flag | XDP_FLAGS_REPLACE, &options);
}

std::optional<AttachedProgram> Interface::attached_filter() const {
  std::optional<AttachedProgram> present = attached();
  if (present && present->name != kProgramName) {
    throw Error("{0} already has the XDP program {1}: remove it with `ip link set {0} xdp off`", name_,
                present->name);
  }
  return present;
}

XdpMode Interface::attach(int program) const {
  const std::optional<AttachedProgram> present = attached_filter();
  XdpMode mode = present ? present->mode : XdpMode::native;
  int error = swap_program(present ? present->fd.get() : -1, program, mode);
  if (error != 0 && !present) error = swap_program(-1, program, mode = XdpMode::generic);
  if (error != 0) {
    throw Error("cannot attach the filter to {}: {}: `seawall check` may say why", name_,
                std::generic_category().message(error));
  }
  return mode;
}

void Interface::detach(int program, XdpMode mode) const {
  static_cast<void>(swap_program(program, -1, mode));
}

size_t Interface::receive_queues() const {
  const UniqueFd socket(check_errno(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{.ifr_ifru = {.ifru_data = reinterpret_cast<char*>(&channels)}};
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  ::ioctl(socket.get(), SIOCETHTOOL, &request);
  return std::max(1U, channels.rx_count + channels.combined_count);
}

packet::Mac Interface::mac() const {
  const UniqueFd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  packet::Mac mac{};
  if (::ioctl(socket.get(), SIOCGIFHWADDR, &request) == 0)
    std::memcpy(mac.bytes, request.ifr_hwaddr.sa_data, sizeof mac.bytes);
  return mac;
}

std::map<IpAddress, ArpEntry> Interface::arp_table() {
  std::map<IpAddress, ArpEntry> macs;
  // Not SIOCGARP, which may wait for the kernel's routing lock for so long that the daemon counts as frozen.
  std::ifstream table("/proc/thread-self/net/arp");
  for (std::string row; std::getline(table, row);) {
    std::string address, type, hardware, mask, device;
    unsigned flags = 0;
    std::istringstream(row) >> address >> type >> std::hex >> flags >> hardware >> mask >> device;
    const auto ip = IpAddress::parse(address);
    ether_addr parsed{};
    if ((flags & ATF_COM) != 0 && ip && ::ether_aton_r(hardware.c_str(), &parsed) != nullptr)
      macs.emplace(*ip, ArpEntry{std::bit_cast<packet::Mac>(parsed), device});
  }
  return macs;
}

}  // namespace seawall::filter
