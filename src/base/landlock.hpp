#pragma once

#include "base/files.hpp"

namespace seawall {

/// From now on this thread, and those that it starts, can read no file below `folder`, nor any that is made
/// later beside it or its ancestors. False if the kernel has no Landlock.
[[nodiscard]] bool forbid_reading(const Path& folder);

}  // namespace seawall
