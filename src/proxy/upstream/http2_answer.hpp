// Writes an application's HTTP/2 answer as HTTP/1.1, frame by frame. nghttp2 has checked the frames' order,
// the fields' characters and any stated length.
#pragma once

#include "proxy/http/message.hpp"

namespace seawall::proxy {

class Http2Answer {
 public:
  explicit Http2Answer(bool is_to_head = false) : is_to_head_(is_to_head) {}

  /// False once the block is over the limit on a head.
  [[nodiscard]] bool add_field(std::string_view name, std::string_view value);
  /// The last three append to `out`. The block is an interim head, the final one, or the trailers.
  void end_block(bool ends_stream, std::string& out);
  void add_data(std::string_view data, std::string& out);
  void end(std::string& out);
  /// After end(), which cannot write them behind a length.
  std::vector<Field> take_trailers();

  [[nodiscard]] bool has_final_head() const { return framing_.has_value(); }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  bool is_to_head_;
  Head block_;
  size_t block_bytes_ = 0;
  std::optional<Framing> framing_;  // from the final head on
  std::uint64_t body_bytes_ = 0;
  /// What would make the answer look whole. Only the stream's end may do that.
  std::string held_back_;
  bool has_ended_ = false;
};

}  // namespace seawall::proxy
