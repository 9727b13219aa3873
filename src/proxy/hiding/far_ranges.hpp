// What a worker knows of the ranges that begin far into a body. Without it, each piece of a download would
// draw all before it from the application again.
#pragma once

#include <deque>
#include <memory>

#include "proxy/hiding/hider.hpp"

namespace seawall::proxy {

struct SearchedFile {
  std::string validator;  ///< A strong one.
  std::uint64_t size = 0;
  std::uint64_t clean_bytes = 0;  ///< From its start, which the search has let pass unchanged.
  bool honours_if_range = true;
};

class FarRanges {
 public:
  /// Requests share one only if they differ in nothing but the range, and the same addresses are hidden.
  /// Any field may choose the body, or hold a guess that spares an address its mask.
  std::shared_ptr<SearchedFile> file_for(const Hider& hider, const Viewer& viewer);

  int skipping = 0;  ///< So many are reading through a body to reach their start.

 private:
  std::deque<std::pair<std::string, std::shared_ptr<SearchedFile>>> files_;  // the last used is last
};

}  // namespace seawall::proxy
