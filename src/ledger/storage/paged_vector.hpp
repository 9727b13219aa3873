#pragma once

#include <vector>

#include "base/page_allocator.hpp"

namespace seawall::ledger::storage {

using seawall::PageAllocator;

template <class Value>
using PagedVector = std::vector<Value, PageAllocator<Value>>;

}  // namespace seawall::ledger::storage
