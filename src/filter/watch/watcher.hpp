// Reads the filter's samples, for the top sources and for one capture at a time.
#pragma once

#include <optional>
#include <string>

#include "filter/kernel/ring.hpp"
#include "filter/watch/capture.hpp"
#include "filter/watch/top_sources.hpp"

namespace seawall::filter {

class Watcher {
 public:
  Watcher(int sample_ring, Sampling& sampling);

  /// Call about ten times a second.
  void tick(Instant now);

  [[nodiscard]] const TopSources& top_sources() const { return top_sources_; }

  /// Starts a capture in place of any other, unless the present one has this id.
  void start_capture(const std::string& id, const CaptureRequest& request, Instant now);
  /// Null if it was replaced, or ended more than a minute ago.
  [[nodiscard]] const Capture* find_capture(const std::string& id) const;

 private:
  Sampling& sampling_;
  TopSources top_sources_;
  std::unique_ptr<Capture> capture_;
  std::string capture_id_;
  Instant capture_last_running_;
  Instant now_;
  Ring ring_;
};

}  // namespace seawall::filter
