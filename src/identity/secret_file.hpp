// A secret that all gateways share, in a file of hex digits.
#pragma once

#include <cstdint>
#include <span>

#include "base/files.hpp"

namespace seawall::identity {

/// Throws InputError unless the file fills `secret` exactly.
void read_secret(const Path& file, std::span<std::uint8_t> secret);

}  // namespace seawall::identity
