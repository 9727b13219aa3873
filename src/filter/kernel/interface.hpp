// A network interface of this host, as far as the filter cares.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/unique_fd.hpp"
#include "packet/headers.hpp"

namespace seawall::filter {

/// Native is in the driver. Generic works everywhere, after the kernel has spent a buffer on each packet.
enum class XdpMode : uint8_t { native, generic };
const char* name_of(XdpMode mode);

struct AttachedProgram {
  UniqueFd fd;
  uint32_t id = 0;
  std::string name;
  XdpMode mode = XdpMode::native;
};

struct ArpEntry {
  packet::Mac mac;
  std::string device;
};

class Interface {
 public:
  /// Throws Error if there is none of that name.
  explicit Interface(std::string name);

  /// If there is none of that name, its index is zero, and to ask about its program throws Error.
  static Interface even_if_missing(std::string name);
  static std::vector<Interface> all();

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] uint32_t index() const { return index_; }

  /// Throws Error if it was missing.
  void require() const;

  [[nodiscard]] std::optional<AttachedProgram> attached() const;
  /// The earlier filter, if there is one. Throws Error if some other program is attached.
  std::optional<AttachedProgram> attached_filter() const;  // NOLINT(modernize-use-nodiscard)
  /// Atomically replaces an earlier filter. Throws Error if some other program is attached.
  XdpMode attach(int program) const;
  /// Does nothing unless `program` is the one attached.
  void detach(int program, XdpMode mode) const;

  /// One if its driver does not say.
  [[nodiscard]] size_t receive_queues() const;
  /// All zeroes if the interface has gone.
  [[nodiscard]] packet::Mac mac() const;
  /// The kernel's ARP table, for all devices: a neighbour may be on a VLAN of the filtered one.
  static std::map<IpAddress, ArpEntry> arp_table();

 private:
  Interface() = default;

  [[nodiscard]] int swap_program(int from, int to, XdpMode mode) const;

  std::string name_;
  uint32_t index_ = 0;
};

}  // namespace seawall::filter
