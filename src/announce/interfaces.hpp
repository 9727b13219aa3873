// The host's addresses as BIRD has them. Unlike the kernel, it answers without waiting for the routing lock.
#pragma once

#include <optional>
#include <vector>

#include "announce/families.hpp"

namespace seawall::announce {

class Interfaces {
 public:
  /// From BIRD's reply to `show interfaces`.
  explicit Interfaces(std::string_view reply);

  [[nodiscard]] bool has(std::string_view address) const { return find(address) != nullptr; }
  /// The preferred address in that family of the interface that has `address`, but no link-local one.
  [[nodiscard]] std::optional<IpAddress> beside(std::string_view address, Families family) const;

 private:
  struct Held {
    IpAddress address;
    size_t interface = 0;
    bool is_preferred = false;
  };

  [[nodiscard]] const Held* find(std::string_view address) const;

  std::vector<Held> held_;
};

}  // namespace seawall::announce
