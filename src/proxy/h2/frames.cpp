#include "proxy/h2/frames.hpp"

#include <absl/container/flat_hash_set.h>
#include <nghttp2/nghttp2.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/bytes.hpp"
#include "proxy/http/parser.hpp"

namespace seawall::proxy {

FrameHeader FrameHeader::read(std::string_view bytes) {
  const std::uint8_t* at = as_bytes(bytes).data();
  return {boost::endian::load_big_u24(at), at[3], at[4],
          static_cast<std::int32_t>(boost::endian::load_big_u32(at + 5) & 0x7fff'ffff)};
}

std::string FrameHeader::text() const {
  std::array<std::uint8_t, kFrameHeaderBytes> bytes{0, 0, 0, type, flags};
  boost::endian::store_big_u24(bytes.data(), length);
  boost::endian::store_big_u32(&bytes[5], stream);
  return std::string(as_text(bytes));
}

std::optional<FrameRun> first_frames(std::string_view input) {
  FrameRun run;
  for (size_t end = 0; end + kFrameHeaderBytes <= input.size();) {
    const FrameHeader header = FrameHeader::read(input.substr(end));
    end += kFrameHeaderBytes + header.length;
    if (end > 2 * kMaxHeadBytes || ++run.frames > kMostFramesOfHead) return std::nullopt;
    if (end > input.size()) break;
    if (run.frames == 1) {
      run.type = header.type;
      run.stream = header.stream;
    }
    const bool goes_on = header.type == (run.frames == 1 ? NGHTTP2_HEADERS : NGHTTP2_CONTINUATION) &&
                         (header.flags & NGHTTP2_FLAG_END_HEADERS) == 0;
    if (goes_on) continue;
    run.bytes = input.substr(0, end);
    break;
  }
  return run;
}

size_t drop_cancelled_streams(std::string& frames) {
  const auto for_each_frame = [&](const auto& visit) {
    for (std::string_view rest = frames; rest.size() >= kFrameHeaderBytes;) {
      const FrameHeader header = FrameHeader::read(rest);
      const std::string_view frame = rest.substr(0, kFrameHeaderBytes + header.length);
      visit(header, frame);
      rest.remove_prefix(frame.size());
    }
  };
  absl::flat_hash_set<std::int32_t> cancelled;
  std::int32_t newest = 0;
  for_each_frame([&](const FrameHeader& header, std::string_view) {
    if (header.type == NGHTTP2_RST_STREAM) cancelled.insert(header.stream);
    newest = std::max(newest, header.stream);
  });
  cancelled.erase(newest);
  std::string kept;
  size_t window = 0;
  for_each_frame([&](const FrameHeader& header, std::string_view frame) {
    if (!cancelled.contains(header.stream)) {
      kept += frame;
    } else if (header.type == NGHTTP2_DATA) {
      window += header.length;
    }
  });
  frames = std::move(kept);
  return window;
}

std::string window_update(size_t bytes) {
  std::array<std::uint8_t, 4> payload{};
  boost::endian::store_big_u32(payload.data(), bytes);
  return FrameHeader{payload.size(), NGHTTP2_WINDOW_UPDATE}.text().append(as_text(payload));
}

}  // namespace seawall::proxy
