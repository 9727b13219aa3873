#include "filter/kernel/uplinks.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/error.hpp"

namespace seawall::filter {
namespace {

Masked<uint64_t> sender_with(const packet::Mac& mac) {
  Masked<uint64_t> sender{};
  std::memcpy(&sender.value, mac.bytes, sizeof(mac.bytes));
  std::memset(&sender.mask, 0xff, sizeof(mac.bytes));
  return sender;
}

}  // namespace

void Uplinks::configure(const std::vector<config::Neighbour>& neighbours) {
  if (neighbours.size() > kMaxNeighbours)
    throw InputError("a site has at most {} neighbours", kMaxNeighbours);
  std::map<std::string, Uplink> wanted;
  for (const auto& neighbour : neighbours) {
    ++wanted.try_emplace(neighbour.interface, Uplink{Interface(neighbour.interface)})
          .first->second.neighbours;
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
  Links links = {.other = static_cast<uint32_t>(neighbours_.size())};
  for (uint32_t index = 0; index < neighbours_.size(); ++index) {
    const Uplink& uplink = uplinks_.at(neighbours_[index].interface);
    LinkEntry entry = {.interface = uplink.interface.index(), .index = index};
    if (uplink.neighbours > 1) {
      const auto mac = Interface::mac_of(neighbours_[index].address);
      if (!mac) continue;
      entry.sender = sender_with(*mac);
    }
    links.known.entries[links.known.size++] = entry;
  }
  links_ = links;
}

std::map<std::string, XdpMode> Uplinks::modes() const {
  std::map<std::string, XdpMode> modes;
  for (const auto& [name, uplink] : uplinks_) {
    if (uplink.mode) modes[name] = *uplink.mode;
  }
  return modes;
}

}  // namespace seawall::filter
