// Countries and autonomous systems as list files, from a database in the MaxMind DB format.
#pragma once

#include <string>
#include <vector>

#include "base/files.hpp"

namespace seawall::cli {

/// The prefixes, one a line, of each name such as "RU" or "AS64500". Throws InputError if the file is
/// damaged, or has none for one of the names.
std::string list_from_mmdb(const Path& file, const std::vector<std::string>& names, bool with_ipv6);

}  // namespace seawall::cli
