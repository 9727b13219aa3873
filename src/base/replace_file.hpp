#pragma once

#include "base/files.hpp"

namespace seawall {

/// As write_file(), for a folder that is not Seawall's own: it touches no other file there.
void replace_file(const Path& name, std::string_view content, mode_t mode);

}  // namespace seawall
