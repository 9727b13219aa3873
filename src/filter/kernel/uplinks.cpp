#include "filter/kernel/uplinks.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/error.hpp"

namespace seawall::filter {
namespace {

uint64_t as_number(const packet::Mac& mac) {
  uint64_t number = 0;
  std::memcpy(&number, mac.bytes, sizeof(mac.bytes));
  return number;
}

}  // namespace

void Uplinks::configure(const std::vector<config::Neighbour>& neighbours) {
  if (neighbours.size() > kMaxNeighbours)
    throw InputError("a site has at most {} neighbours", kMaxNeighbours);
  std::map<std::string, Uplink> wanted;
  for (const auto& neighbour : neighbours) {
    wanted.try_emplace(neighbour.interface, Uplink{Interface(neighbour.interface)});
  }
  for (auto& [name, uplink] : uplinks_) {
    const auto kept = wanted.find(name);
    if (kept != wanted.end() && kept->second.interface.index() == uplink.interface.index()) {
      kept->second.mode = uplink.mode;
    } else {
      detach(uplink);
    }
  }
  uplinks_ = std::move(wanted);
  neighbours_ = neighbours;
  identify_links();
  if (is_attached_) attach();
}

void Uplinks::attach() {
  is_attached_ = true;
  for (auto& [name, uplink] : uplinks_) {
    if (uplink.mode) continue;
    uplink.mode = uplink.interface.attach(program_);
    if (uplink.mode == XdpMode::generic) {
      spdlog::warn("the filter on {} runs in generic mode, which is several times slower than native", name);
    }
  }
}

void Uplinks::detach() {
  is_attached_ = false;
  for (auto& [name, uplink] : uplinks_) detach(uplink);
}

void Uplinks::detach(Uplink& uplink) const {
  if (uplink.mode) uplink.interface.detach(program_, *uplink.mode);
  uplink.mode.reset();
}

void Uplinks::refresh() {
  for (auto& [name, uplink] : uplinks_) {
    const uint32_t index = ::if_nametoindex(name.c_str());
    if (index == 0 || index == uplink.interface.index()) continue;
    spdlog::info("{} is a new interface", name);
    try {
      detach(uplink);
      uplink.interface = Interface(name);
      if (is_attached_) attach();
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
  }
  identify_links();
}

void Uplinks::identify_links() {
  const auto arp_table = Interface::arp_table();
  ends_.clear();
  std::map<std::string, std::vector<uint32_t>> by_interface;
  for (const config::Neighbour& neighbour : neighbours_) {
    by_interface[neighbour.interface].push_back(ends_.size());
    const auto mac = arp_table.find(neighbour.address);
    ends_.push_back({uplinks_.at(neighbour.interface).interface.index(),
                     mac == arp_table.end() ? std::nullopt : std::optional(mac->second)});
  }
  Links links = {.other = static_cast<uint32_t>(neighbours_.size())};
  for (const auto& [name, indices] : by_interface) {
    const Interface& interface = uplinks_.at(name).interface;
    const uint64_t receiver = as_number(interface.mac());
    const auto add = [&](uint32_t index, Masked<uint64_t> sender) {
      links.known.entries[links.known.size++] = {sender, receiver, interface.index(), index};
    };
    const uint32_t for_strangers = std::ranges::max(indices, {}, [&](uint32_t index) {
      const config::Neighbour& neighbour = neighbours_[index];
      return std::tuple(neighbour.bgp.route_server, !ends_[index].mac,
                        neighbour.relation == config::Relation::peer);
    });
    for (const uint32_t index : indices) {
      if (const auto& mac = ends_[index].mac; mac && index != for_strangers)
        add(index, {as_number(*mac), kMacMask});
    }
    add(for_strangers, {});
  }
  links_ = links;
}

bool Uplinks::is_from_neighbour(uint32_t link, ByteView frame) const {
  const auto& header = *reinterpret_cast<const packet::EthernetHeader*>(frame.data());
  return ends_[link].mac && as_number(*ends_[link].mac) == as_number(header.source);
}

std::map<std::string, XdpMode> Uplinks::modes() const {
  std::map<std::string, XdpMode> modes;
  for (const auto& [name, uplink] : uplinks_) {
    if (uplink.mode) modes[name] = *uplink.mode;
  }
  return modes;
}

}  // namespace seawall::filter
