// What a shard knows of the ranges that begin far into a body. Without it, each piece of a download would
// draw all before it from the application again.
#pragma once

#include <deque>
#include <memory>

#include "proxy/hiding/hider.hpp"
#include "proxy/worker/usage.hpp"

namespace seawall::proxy {

struct SearchedFile {
  std::string validator;  ///< A strong one.
  std::uint64_t size = 0;
  std::uint64_t clean_bytes = 0;  ///< From its start, which the search has let pass unchanged.
  bool honours_if_range = true;
};

class FarRanges {
 public:
  explicit FarRanges(Usage& usage) : usage_(usage) {}

  /// Requests share one only if they differ in nothing but the range, and the same addresses are hidden.
  /// Any field may choose the body, or hold a guess that spares an address its mask.
  std::shared_ptr<SearchedFile> file_for(const Hider& hider, const Viewer& viewer);

  /// False if too many are reading through a body to reach their start.
  bool begin_skipping() { return usage_.try_take(Usage::kFarRanges, kMostForEachWorker * usage_.workers); }
  void end_skipping() { usage_.add(Usage::kFarRanges, -1); }

 private:
  static constexpr size_t kMostForEachWorker = 8;

  Usage& usage_;
  std::deque<std::pair<std::string, std::shared_ptr<SearchedFile>>> files_;  // the last used is last
};

}  // namespace seawall::proxy
