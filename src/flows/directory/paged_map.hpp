#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/page_allocator.hpp"

namespace seawall::flows {

/// For a table that may be far larger than the cache.
template <class Key, class Value>
using PagedMap = absl::flat_hash_map<Key, Value, absl::Hash<Key>, std::equal_to<Key>,
                                     PageAllocator<std::pair<const Key, Value>>>;

}  // namespace seawall::flows
