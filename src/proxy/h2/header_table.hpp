// A client's HPACK table, kept apart from its session. Each head is written anew without references to it.
// So the session can be rebuilt, and the frames of different streams can be given to it in any order.
//
// The gateway asks clients to use no table. But some do all the same, and some never say that they have
// stopped, and nghttp2 would end their connections.
#pragma once

#include <nghttp2/nghttp2.h>

#include <memory>
#include <string>

#include "proxy/h2/frames.hpp"

namespace seawall::proxy {

class HeaderTable {
 public:
  /// Takes what pack() has returned.
  explicit HeaderTable(std::string packed = {}) : packed_(std::move(packed)) {}

  /// Sets `frames` to what says the same as a run of HEADERS, with no table. Returns NGHTTP2_NO_ERROR, or the
  /// error of the connection, as every later call then does.
  [[nodiscard]] nghttp2_error_code spell_out(const FrameRun& run, std::string& frames);
  /// Frees the decoder until the next head. Returns the HPACK that would fill a new table alike.
  const std::string& pack();

 private:
  struct Deleter {
    void operator()(nghttp2_hd_inflater* inflater) const { nghttp2_hd_inflate_del(inflater); }
  };

  nghttp2_error_code rewrite(const FrameRun& run, std::string& frames);
  nghttp2_error_code decode(std::string_view block, std::string& literals);

  std::unique_ptr<nghttp2_hd_inflater, Deleter> inflater_;
  std::string packed_;
  nghttp2_error_code error_ = NGHTTP2_NO_ERROR;
};

}  // namespace seawall::proxy
