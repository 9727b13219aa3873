#include "proxy/h2/dormant.hpp"

#include <array>
#include <boost/endian/conversion.hpp>
#include <stdexcept>

#include "base/bytes.hpp"
#include "proxy/h2/frames.hpp"
#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

using namespace std::string_view_literals;

/// It opens again as DATA arrives, so no stream can starve another. At least a quarter is open, which is
/// more than the streams that wait out a hold can take.
constexpr std::int32_t kReceiveWindow = 32 << 20;
constexpr std::int32_t kFirstWindow = NGHTTP2_INITIAL_CONNECTION_WINDOW_SIZE;

void submit_settings(nghttp2_session* session) {
  static constexpr std::array<nghttp2_settings_entry, 4> kSettings{
      {{NGHTTP2_SETTINGS_HEADER_TABLE_SIZE, 0},
       {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMostStreams},
       {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeadBytes + 32 * kMaxFields},
       {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, kSettings.data(), kSettings.size());
}

/// Plays the client, and hears what the session says.
class Rehearsal final : public H2Session::Handler {
 public:
  explicit Rehearsal(H2Session& session) : session_(session) {
    nghttp2_session_set_user_data(session.get(), static_cast<Handler*>(this));
  }

  void say(std::uint8_t type, std::uint8_t flags, std::int32_t stream, std::string_view payload) {
    say(FrameHeader{payload.size(), type, flags, stream}.text());
    say(payload);
  }
  void say(std::string_view bytes) {
    if (!session_.receive(bytes)) throw std::runtime_error("nghttp2 refused a session's own state");
  }
  void say_number(std::uint8_t type, std::int32_t stream, std::uint32_t number) {
    std::array<std::uint8_t, 4> payload{};
    boost::endian::store_big_u32(payload.data(), number);
    say(type, NGHTTP2_FLAG_NONE, stream, as_text(payload));
  }
  void say_settings(std::initializer_list<nghttp2_settings_entry> settings) {
    std::array<std::uint8_t, 12> payload{};
    const auto size =
        nghttp2_pack_settings_payload(payload.data(), payload.size(), settings.begin(), settings.size());
    say(NGHTTP2_SETTINGS, NGHTTP2_FLAG_NONE, 0, as_text({payload.data(), static_cast<size_t>(size)}));
  }
  /// Only sending makes a window smaller.
  void use_window(std::int32_t stream, size_t bytes) {
    unsent_ = bytes;
    const nghttp2_nv status = h2_field(":status", "200");
    nghttp2_submit_response(session_.get(), stream, &status, 1, H2Session::body());
    listen();
  }
  void listen() {
    for (const std::uint8_t* bytes = nullptr; nghttp2_session_mem_send(session_.get(), &bytes) > 0;) continue;
  }

 private:
  void on_field(std::int32_t, std::string_view, std::string_view) override {}
  void on_data(std::int32_t, std::string_view) override {}
  void on_frame(const nghttp2_frame&) override {}
  void on_close(std::int32_t, std::uint32_t) override {}
  ssize_t read_body(std::int32_t, std::span<char> into, std::uint32_t& flags) override {
    const size_t bytes = std::min(unsent_, into.size());
    unsent_ -= bytes;
    if (unsent_ == 0) flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(bytes);
  }

  H2Session& session_;
  size_t unsent_ = 0;
};

}  // namespace

void greet(H2Session& session) {
  submit_settings(session.get());
  nghttp2_session_set_local_window_size(session.get(), NGHTTP2_FLAG_NONE, 0, kReceiveWindow);
}

DormantSession DormantSession::of(const H2Session& session, std::int32_t last_stream) {
  nghttp2_session* raw = session.get();
  return {
      .last_stream = last_stream,
      .send_window = nghttp2_session_get_remote_window_size(raw),
      .receive_window = nghttp2_session_get_local_window_size(raw),
      .stream_send_window = nghttp2_session_get_remote_settings(raw, NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE),
      .has_no_priorities =
          nghttp2_session_get_remote_settings(raw, NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES) == 1};
}

void DormantSession::restore(H2Session& session, H2Session::Handler& handler) const {
  nghttp2_session* raw = session.get();
  Rehearsal client(session);
  submit_settings(raw);
  client.say({NGHTTP2_CLIENT_MAGIC, NGHTTP2_CLIENT_MAGIC_LEN});
  client.say_settings({{NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, has_no_priorities ? 1U : 0U}});
  client.say(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0, {});
  // Otherwise a late frame for a closed stream would be an error of the connection.
  if (last_stream > 0) {
    constexpr std::string_view kRequest = "\x20\x82\x87\x84\x01\x01x"sv;  // no table; GET https://x/
    client.say(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, last_stream, kRequest);
    if (send_window < kFirstWindow) {
      client.use_window(last_stream, kFirstWindow - send_window);
    } else {
      client.say_number(NGHTTP2_RST_STREAM, last_stream, NGHTTP2_CANCEL);
    }
  }
  if (send_window > kFirstWindow) client.say_number(NGHTTP2_WINDOW_UPDATE, 0, send_window - kFirstWindow);
  // The first has the next head say that it uses no table, in case the client has yet to hear that.
  client.say_settings(
      {{NGHTTP2_SETTINGS_HEADER_TABLE_SIZE, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, stream_send_window}});
  nghttp2_session_set_local_window_size(raw, NGHTTP2_FLAG_NONE, 0, receive_window);
  client.listen();
  nghttp2_session_set_user_data(raw, &handler);
  if (receive_window < kReceiveWindow / 2)
    nghttp2_session_set_local_window_size(raw, NGHTTP2_FLAG_NONE, 0, kReceiveWindow);
}

}  // namespace seawall::proxy
