// One bounded capture of frames with their verdicts. The filter copies only what the capture has room for, so
// watching a flood costs it next to nothing.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"
#include "filter/core/layout.hpp"

namespace seawall::filter {

struct CaptureRequest {
  static constexpr uint32_t kMaxPackets = 10'000;
  static constexpr Duration kMaxDuration = 300s;

  uint32_t packets = 1'000;
  Duration duration = 10s;
  uint32_t snap_bytes = 96;  ///< Enough for the headers.
  uint32_t verdicts = ~0U;   ///< A bit for each.
  Prefix source;             ///< 0.0.0.0/0 selects every frame.

  /// Throws InputError if it is out of bounds.
  void check() const;
};

/// The bits of a verdict's name, or of "dropped", "answered" or "forwarded". Throws InputError.
uint32_t verdicts_named(std::string_view name);

struct CapturedFrame {
  Instant time;
  uint8_t link = 0;
  Verdict verdict = Verdict::malformed;
  uint32_t frame_bytes = 0;
  Bytes bytes;  ///< As it arrived, and perhaps cut short.
};

class Capture {
 public:
  /// Starts it. The request must have been checked.
  Capture(Sampling& sampling, const CaptureRequest& request, Instant now);
  Capture(const Capture&) = delete;
  Capture& operator=(const Capture&) = delete;
  ~Capture() { stop(); }

  void add(const Record& record, ByteView bytes);
  /// Call after each emptying of the ring: lets the filter fill it again, or ends the capture.
  void advance(Instant now);

  [[nodiscard]] bool is_done() const { return is_done_; }
  [[nodiscard]] const std::vector<CapturedFrame>& frames() const { return frames_; }

 private:
  void stop();

  Sampling& sampling_;
  CaptureRequest request_;
  Instant start_;
  bool is_done_ = false;
  std::vector<CapturedFrame> frames_;
};

}  // namespace seawall::filter
