// Lets a forwarding thread that has carried no client answer by a router that another thread has seen.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "site/return_paths.hpp"

namespace seawall::site {

/// By the neighbour's address, since threads hear of renumbered links at different times.
class SharedRouters {
 public:
  void note(const IpAddress& neighbour, const ReturnPaths::Path& path) {
    const std::scoped_lock lock(mutex_);
    paths_[neighbour] = path;
  }

  [[nodiscard]] std::optional<ReturnPaths::Path> find(const IpAddress& neighbour) const {
    const std::scoped_lock lock(mutex_);
    const auto found = paths_.find(neighbour);
    return found == paths_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  mutable std::mutex mutex_;
  std::map<IpAddress, ReturnPaths::Path> paths_;
};

}  // namespace seawall::site
