// Route flap damping of one route at one router: RFC 2439, with Cisco's defaults.
#pragma once

#include <cstdint>

namespace seawall::internet {

/// Stands for an AS path. Equal paths have equal numbers.
using PathId = std::uint64_t;
constexpr PathId kNoPath = 0;

class Damper {
 public:
  explicit Damper(PathId path = kNoPath) : path_(path) {}

  /// A path that replaces another is charged as `updates` changes. Repeats are free.
  void hear(PathId path, double now_s, int updates = 1);
  /// Returns whether the route has just come back into use.
  bool reuse(double now_s);
  void forgive() { *this = Damper(path_); }

  [[nodiscard]] bool suppresses() const { return suppresses_; }

 private:
  void decay(double now_s);

  PathId path_;
  double penalty_ = 0;
  double at_s_ = 0;
  bool suppresses_ = false;
};

}  // namespace seawall::internet
