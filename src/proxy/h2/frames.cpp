#include "proxy/h2/frames.hpp"

#include <nghttp2/nghttp2.h>

#include <boost/endian/conversion.hpp>

#include "base/bytes.hpp"
#include "proxy/http/parser.hpp"

namespace seawall::proxy {

std::optional<FrameRun> first_frames(std::string_view input) {
  constexpr int kMostFrames = 9;  // as in nghttp2
  FrameRun run;
  for (size_t end = 0; end + kFrameHeaderBytes <= input.size();) {
    const std::uint8_t* header = &as_bytes(input)[end];
    end += kFrameHeaderBytes + boost::endian::load_big_u24(header);
    if (end > 2 * kMaxHeadBytes || ++run.frames > kMostFrames) return std::nullopt;
    if (end > input.size()) break;
    if (run.frames == 1) {
      run.type = header[3];
      run.stream = static_cast<std::int32_t>(boost::endian::load_big_u32(header + 5) & 0x7fff'ffff);
    }
    const bool goes_on = header[3] == (run.frames == 1 ? NGHTTP2_HEADERS : NGHTTP2_CONTINUATION) &&
                         (header[4] & NGHTTP2_FLAG_END_HEADERS) == 0;
    if (goes_on) continue;
    run.bytes = input.substr(0, end);
    break;
  }
  return run;
}

}  // namespace seawall::proxy
