// Opened and closed flows as they travel: 17 bytes each, in network order.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "packet/headers.hpp"

namespace seawall::flows {

struct Change {
  std::uint8_t opened;
  packet::Be32 client;
  packet::Be32 service;
  packet::Be16 client_port;
  packet::Be16 service_port;
  packet::Be32 cookie;  ///< Tells this connection from others on the same ports.

  [[nodiscard]] packet::Flow flow() const {
    return {uint32_t{client}, uint32_t{service}, client_port, service_port};
  }
};
static_assert(sizeof(Change) == 17 && alignof(Change) == 1);

inline void append_change(std::string& changes, bool opened, const packet::Flow& flow, std::uint32_t cookie) {
  Change change{.opened = opened};
  change.client = flow.client.v4();
  change.service = flow.service.v4();
  change.client_port = flow.client_port;
  change.service_port = flow.service_port;
  change.cookie = cookie;
  changes.append(reinterpret_cast<const char*>(&change), sizeof change);
}

/// Ignores a partial change at the end.
inline std::span<const Change> view_changes(std::string_view changes) {
  return {reinterpret_cast<const Change*>(changes.data()), changes.size() / sizeof(Change)};
}

}  // namespace seawall::flows
