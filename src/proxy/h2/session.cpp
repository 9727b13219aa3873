#include "proxy/h2/session.hpp"

#include <algorithm>
#include <array>
#include <new>

#include "base/bytes.hpp"
#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

H2Session::Handler& handler_of(void* user) {
  return *static_cast<H2Session::Handler*>(user);
}

const nghttp2_session_callbacks* callbacks() {
  static const nghttp2_session_callbacks* const shared = [] {
    nghttp2_session_callbacks* made = nullptr;
    if (nghttp2_session_callbacks_new(&made) != 0) throw std::bad_alloc();
    nghttp2_session_callbacks_set_on_begin_headers_callback(
        made, [](nghttp2_session*, const nghttp2_frame* frame, void* user) {
          handler_of(user).on_begin_fields(frame->hd.stream_id);
          return 0;
        });
    nghttp2_session_callbacks_set_on_header_callback(
        made, [](nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name, size_t name_size,
                 const std::uint8_t* value, size_t value_size, std::uint8_t, void* user) {
          handler_of(user).on_field(frame->hd.stream_id, as_text({name, name_size}),
                                    as_text({value, value_size}));
          return 0;
        });
    // Without this, nghttp2 may leave such a field out and pass the rest on.
    nghttp2_session_callbacks_set_on_invalid_header_callback(
        made,
        [](nghttp2_session*, const nghttp2_frame*, const std::uint8_t*, size_t, const std::uint8_t*, size_t,
           std::uint8_t, void*) -> int { return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE; });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        made, [](nghttp2_session*, std::uint8_t, std::int32_t stream, const std::uint8_t* bytes, size_t size,
                 void* user) {
          handler_of(user).on_data(stream, as_text({bytes, size}));
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(
        made, [](nghttp2_session*, const nghttp2_frame* frame, void* user) {
          handler_of(user).on_frame(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_send_callback(
        made, [](nghttp2_session*, const nghttp2_frame* frame, void* user) {
          handler_of(user).on_frame_sent(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_not_send_callback(
        made, [](nghttp2_session*, const nghttp2_frame* frame, int, void* user) {
          handler_of(user).on_frame_lost(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        made, [](nghttp2_session*, std::int32_t stream, std::uint32_t error, void* user) {
          handler_of(user).on_close(stream, error);
          return 0;
        });
    return made;
  }();
  return shared;
}

const nghttp2_option* options() {
  static const nghttp2_option* const shared = [] {
    nghttp2_option* made = nullptr;
    if (nghttp2_option_new(&made) != 0) throw std::bad_alloc();
    nghttp2_option_set_no_auto_window_update(made, 1);
    nghttp2_option_set_no_closed_streams(made, 1);
    nghttp2_option_set_max_deflate_dynamic_table_size(made, 0);
    nghttp2_option_set_max_send_header_block_length(made, 4 * kMaxHeadBytes);
    // Past this limit nghttp2 would queue a GOAWAY, and go on accepting the streams that it calls
    // unprocessed. FrameBudget limits resets instead.
    constexpr std::uint64_t kNoLimit = std::numeric_limits<std::uint32_t>::max();
    nghttp2_option_set_stream_reset_rate_limit(made, kNoLimit, kNoLimit);
    // HTTP/1.1 trims such values, and so do the handlers.
    nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(made, 1);
    return made;
  }();
  return shared;
}

}  // namespace

H2Session::H2Session(Role role, Handler& handler) {
  nghttp2_session* made = nullptr;
  const auto make = role == Role::server ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
  if (make(&made, callbacks(), &handler, options()) != 0) throw std::bad_alloc();
  session_.reset(made);
}

bool H2Session::receive(std::string_view bytes) {
  return nghttp2_session_mem_recv(get(), as_bytes(bytes).data(), bytes.size()) >= 0;
}

bool H2Session::send(std::string& out, size_t enough) {
  while (out.size() < enough) {
    const std::uint8_t* bytes = nullptr;
    const ssize_t size = nghttp2_session_mem_send(get(), &bytes);
    if (size <= 0) return size == 0;
    out += as_text({bytes, static_cast<size_t>(size)});
  }
  return true;
}

bool H2Session::is_over() const {
  return nghttp2_session_want_read(get()) == 0 && nghttp2_session_want_write(get()) == 0;
}

const nghttp2_data_provider* H2Session::body() {
  static const nghttp2_data_provider provider{
      .read_callback = [](nghttp2_session*, std::int32_t stream, std::uint8_t* into, size_t room,
                          std::uint32_t* flags, nghttp2_data_source*, void* user) {
        return handler_of(user).read_body(stream, {reinterpret_cast<char*>(into), room}, *flags);
      }};
  return &provider;
}

nghttp2_nv h2_field(std::string_view name, std::string_view value) {
  return {const_cast<std::uint8_t*>(as_bytes(name).data()), const_cast<std::uint8_t*>(as_bytes(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

void add_h2_fields(std::vector<nghttp2_nv>& out, const std::vector<Field>& fields) {
  static constexpr std::array<std::string_view, 6> kForbidden = {
      "Connection", "Keep-Alive", "Proxy-Connection", "TE", "Transfer-Encoding", "Upgrade"};
  for (const Field& field : fields) {
    if (std::ranges::none_of(kForbidden, [&](std::string_view name) { return field.is(name); }))
      out.push_back(h2_field(field.name, field.value));
  }
}

}  // namespace seawall::proxy
