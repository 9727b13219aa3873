#include "proxy/h2/frames.hpp"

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

}  // namespace seawall::proxy
