// An HTTP/2 client that sends exactly the frames that a test gives it. It has no session of nghttp2's, and
// keeps its own account of the windows.
#pragma once

#include <nghttp2/nghttp2.h>

#include <map>

#include "tests/proxy_support/peers.hpp"

namespace seawall::test {

std::string h2_frame(std::uint8_t type, std::uint8_t flags, std::int32_t stream,
                     std::string_view payload = "");
std::string h2_number(std::uint32_t number);
/// With no table and no Huffman code.
std::string h2_block(const std::vector<proxy::Field>& fields);
/// In as many frames as it needs.
std::string h2_fields(std::int32_t stream, const std::vector<proxy::Field>& fields, bool ends);
std::string h2_head(std::int32_t stream, std::string method, std::string target, bool ends,
                    const std::vector<proxy::Field>& fields = {});
std::string h2_data(std::int32_t stream, std::string_view bytes, bool ends);
std::string h2_reset(std::int32_t stream);
std::string h2_setting(std::uint16_t name, std::uint32_t value);

class H2Peer {
 public:
  struct Response : proxy::Answer {
    std::vector<int> interim_statuses;
    bool is_whole = false;
    std::optional<std::uint32_t> reset;

    /// From the head or the trailers. Empty if there is none.
    [[nodiscard]] std::string operator[](std::string_view name) const;
  };
  struct Goaway {
    std::uint32_t last_stream = 0;
    std::uint32_t error = 0;
  };

  /// Shakes hands, and acknowledges the server's settings.
  explicit H2Peer(Peer connected, std::uint32_t stream_window = NGHTTP2_INITIAL_WINDOW_SIZE);

  bool send(std::string_view frames) { return peer.send(frames); }
  /// Sends a body as the server's windows allow.
  bool upload(std::int32_t stream, std::string_view body, bool ends);
  /// Reads frames until that holds. False if the connection ends first.
  bool await(const std::function<bool()>& condition);
  /// Until it is whole or reset.
  const Response& await_response(std::int32_t stream);
  /// Until the server has handled all that was sent.
  bool sync();
  void open_window(std::int32_t stream, std::uint32_t bytes);

  Peer peer;
  std::map<std::int32_t, Response> responses;
  std::vector<Goaway> goaways;
  std::vector<std::string> unanswered_pings;  ///< Each as the frame that would answer it.
  bool answers_pings = true;
  bool opens_windows = true;
  bool saw_violation = false;  ///< DATA beyond a window, or fields that cannot be decoded.

 private:
  bool read_frame();
  void on_fields(Response& response, std::string_view block);

  std::unique_ptr<nghttp2_hd_inflater, decltype(&nghttp2_hd_inflate_del)> inflater_;
  std::int64_t stream_window_;
  // How far each window has moved from its first size. The connection's is at 0.
  std::map<std::int32_t, std::int64_t> receive_credit_;
  std::map<std::int32_t, std::int64_t> send_credit_;
  std::string block_;
  bool block_ends_stream_ = false;
  bool has_settings_ = false;
  int ping_answers_ = 0;
};

}  // namespace seawall::test
