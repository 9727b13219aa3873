#include "filter/kernel/uplinks.hpp"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <ranges>

#include "base/error.hpp"
#include "filter/kernel/devices.hpp"
#include "filter/kernel/xdp_filter.hpp"

namespace seawall::filter {
namespace {

/// By then the process that had the traffic before has left, and its filter shows it.
constexpr Duration kPredecessorsLapse = 2s;
/// A bridge may gain a port, and other tools may turn GRO on again.
constexpr Duration kMergingCheckPeriod = 10s;

uint64_t as_number(const packet::Mac& mac) {
  uint64_t number = 0;
  std::memcpy(&number, mac.bytes, sizeof(mac.bytes));
  return number;
}

void check_count(const std::vector<config::Neighbour>& neighbours) {
  if (neighbours.size() > kMaxNeighbours)
    throw InputError("a site has at most {} neighbours", kMaxNeighbours);
}

/// An earlier run may have had other links. A living site of another mesh keeps its filter.
bool clear_leftovers(const std::set<std::string>& spared) {
  for (const Interface& interface : Interface::all()) {
    if (spared.contains(interface.name())) continue;
    const std::optional<AttachedProgram> program = interface.attached();
    if (!program || program->name != kProgramName || !is_abandoned(program->fd.get())) continue;
    interface.detach(program->fd.get(), program->mode);
    spdlog::info("took the filter of an earlier run off {}", interface.name());
  }
  return true;
}

}  // namespace

void Uplinks::check(const std::vector<config::Neighbour>& neighbours) const {
  check_count(neighbours);
  for (const auto& neighbour : neighbours) {
    if (!uplinks_.contains(neighbour.interface)) Interface(neighbour.interface).attached_filter();
  }
}

void Uplinks::configure(const std::vector<config::Neighbour>& neighbours) {
  check_count(neighbours);
  std::map<std::string, Uplink> wanted;
  for (const auto& neighbour : neighbours) {
    const auto kept = uplinks_.find(neighbour.interface);
    wanted.try_emplace(neighbour.interface, kept != uplinks_.end()
                                                ? kept->second
                                                : Uplink{Interface::even_if_missing(neighbour.interface)});
  }
  for (auto& [name, uplink] : uplinks_) {
    if (!wanted.contains(name)) detach(uplink);
  }
  uplinks_ = std::move(wanted);
  neighbours_ = neighbours;
  identify_links();
  if (!is_attached_) return;
  for (auto& [name, uplink] : uplinks_) {
    if (!uplink.mode) mend(uplink, {false});
  }
}

void Uplinks::attach() {
  is_attached_ = true;
  sweep_at_ = Clock::now() + kPredecessorsLapse;
  for (auto& [name, uplink] : uplinks_) {
    if (!uplink.mode) mend(uplink, {false});
  }
  if (!uplinks_.empty() && modes().empty()) throw Error("{}", uplinks_.begin()->second.error);
}

void Uplinks::attach(Uplink& uplink) {
  uplink.mode = uplink.interface.attach(program_);
  if (uplink.mode == XdpMode::generic) {
    spdlog::warn("the filter on {} runs in generic mode, which is several times slower than native",
                 uplink.interface.name());
    stop_merging();
  }
}

/// Rules and limits are about the packets on the wire, and the filter forwards no longer ones.
void Uplinks::stop_merging() {
  merging_check_at_ = Clock::now() + kMergingCheckPeriod;
  std::set<std::string> generic;
  for (const auto& [name, mode] : modes()) {
    if (mode == XdpMode::generic) generic.insert(name);
  }
  if (generic.empty()) return;
  inspector_.run([generic] { return stop_merging_beneath(generic); },
                 [](const Outcome<std::vector<std::string>>& changed) {
                   if (!changed.value)
                     return spdlog::error("cannot turn GRO off beneath the filter: {}", changed.error);
                   for (const std::string& name : *changed.value) spdlog::info("turned GRO off on {}", name);
                 });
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
    if (index == uplink.interface.index()) continue;
    detach(uplink);
    if (index == 0) continue;
    spdlog::info("{} is a new interface", name);
    try {
      uplink.interface = Interface(name);
      if (is_attached_) attach(uplink);
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
  }
  identify_links();
  if (!is_attached_ || inspections_ > 0) return;
  for (const auto& [name, uplink] : uplinks_) {
    if (::if_nametoindex(name.c_str()) == uplink.interface.index()) inspect(uplink.interface);
  }
  if (Clock::now() >= sweep_at_) sweep();
  if (Clock::now() >= merging_check_at_) stop_merging();
}

void Uplinks::sweep() {
  sweep_at_ = Instant::max();
  const auto names = std::views::keys(uplinks_);
  inspector_.run([spared = std::set(names.begin(), names.end())] { return clear_leftovers(spared); },
                 [](const Outcome<bool>& done) {
                   if (!done.value)
                     spdlog::warn("while looking for an earlier run's filters: {}", done.error);
                 });
}

void Uplinks::inspect(const Interface& interface) {
  ++inspections_;
  inspector_.run(
      [interface] { return interface.attached_filter().has_value(); },
      [this, interface](const Outcome<bool>& found) {
        --inspections_;
        const auto uplink = uplinks_.find(interface.name());
        if (is_attached_ && uplink != uplinks_.end() && uplink->second.interface.index() == interface.index())
          mend(uplink->second, found);
      });
}

void Uplinks::mend(Uplink& uplink, const Outcome<bool>& found) {
  // Another process's filter is left alone, since that is how a handover goes.
  if (found.value == true && uplink.mode) return;
  std::string error = found.error;
  try {
    if (found.value) {
      attach(uplink);
      spdlog::info("put the filter on {}", uplink.interface.name());
    }
  } catch (const Error& failure) {
    error = failure.what();
  }
  if (!error.empty()) uplink.mode.reset();
  if (std::exchange(uplink.error, error) != error && !error.empty()) spdlog::error("{}", error);
}

std::set<std::string> Uplinks::unfiltered() const {
  std::set<std::string> names;
  for (const config::Neighbour& neighbour : neighbours_) {
    if (is_attached_ && !uplinks_.at(neighbour.interface).mode) names.insert(neighbour.name);
  }
  return names;
}

void Uplinks::identify_links() {
  const auto arp_table = Interface::arp_table();
  std::map<std::string, std::vector<uint32_t>> by_interface;
  for (uint32_t link = 0; link < neighbours_.size(); ++link) {
    const config::Neighbour& neighbour = neighbours_[link];
    by_interface[neighbour.interface].push_back(link);
    const auto mac = arp_table.find(neighbour.address);
    ends_[link].interface = uplinks_.at(neighbour.interface).interface.index();
    ends_[link].mac = mac == arp_table.end() ? 0 : as_number(mac->second.mac);
    ends_[link].device = mac == arp_table.end() ? 0 : ::if_nametoindex(mac->second.device.c_str());
  }
  ends_[neighbours_.size()].interface = 0;
  Links links = {.other = static_cast<uint32_t>(neighbours_.size())};
  for (const auto& [name, indices] : by_interface) {
    const Interface& interface = uplinks_.at(name).interface;
    const uint64_t receiver = as_number(interface.mac());
    const auto add = [&](uint32_t index, Masked<uint64_t> sender) {
      links.known.entries[links.known.size++] = {sender, receiver, interface.index(), index};
    };
    const uint32_t for_strangers = std::ranges::max(indices, {}, [&](uint32_t index) {
      const config::Neighbour& neighbour = neighbours_[index];
      const bool is_server = neighbour.bgp.route_server;
      return std::tuple(is_server, is_server && announced_.contains(neighbour.name), ends_[index].mac == 0,
                        neighbour.relation == config::Relation::peer);
    });
    for (const uint32_t index : indices) {
      if (const uint64_t mac = ends_[index].mac; mac != 0 && index != for_strangers)
        add(index, {mac, kMacMask});
    }
    add(for_strangers, {});
  }
  links_ = links;
}

bool Uplinks::is_from_neighbour(uint32_t link, ByteView frame) const {
  const auto& header = *reinterpret_cast<const packet::EthernetHeader*>(frame.data());
  const uint64_t mac = ends_[link].mac;
  return mac != 0 && mac == as_number(header.source);
}

std::optional<Speaker> Uplinks::speaker_of(uint32_t link) const {
  const uint64_t mac = ends_[link].mac;
  Speaker speaker{.device = ends_[link].device};
  std::memcpy(speaker.mac.bytes, &mac, sizeof(speaker.mac.bytes));
  return mac == 0 ? std::nullopt : std::optional(speaker);
}

std::map<std::string, XdpMode> Uplinks::modes() const {
  std::map<std::string, XdpMode> modes;
  for (const auto& [name, uplink] : uplinks_) {
    if (uplink.mode) modes[name] = *uplink.mode;
  }
  return modes;
}

}  // namespace seawall::filter
