#pragma once

#include <chrono>

namespace seawall::proxy {

/// Has the kernel end a connection whose other host has forgotten it, or is silent for that long.
void watch_host(int socket, std::chrono::seconds patience);

}  // namespace seawall::proxy
