// Finds where a client's frames end, so that nghttp2 is only ever given whole ones.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace seawall::proxy {

constexpr size_t kFrameHeaderBytes = 9;
/// As in nghttp2.
constexpr int kMostFramesOfHead = 9;

struct FrameHeader {
  /// `bytes` must begin with all of one.
  static FrameHeader read(std::string_view bytes);
  [[nodiscard]] std::string text() const;

  size_t length = 0;
  std::uint8_t type = 0;
  std::uint8_t flags = 0;
  std::int32_t stream = 0;
};

/// One frame, or HEADERS with its CONTINUATIONs.
struct FrameRun {
  std::string_view bytes;  ///< Empty until all of it has arrived.
  std::uint8_t type = 0;
  std::int32_t stream = 0;
  int frames = 0;
};

/// The first in `input`. Nothing if it is longer, or in more pieces, than any head that could be accepted.
std::optional<FrameRun> first_frames(std::string_view input);

/// Takes the streams that are reset in them out of whole frames that no session has seen. The newest stays,
/// since frames for a stream beyond it would be an error. Returns how much of the connection's window they
/// took.
size_t drop_cancelled_streams(std::string& frames);
/// For the connection.
std::string window_update(size_t bytes);

}  // namespace seawall::proxy
