// One end of an HTTP/2 connection in nghttp2, run on bytes in memory. Both sides of the proxy use it.
//
// Its user opens the receive windows, with nghttp2_session_consume(). What it sends uses no HPACK table, so
// one client's secrets are never compressed against another's text.
#pragma once

#include <nghttp2/nghttp2.h>

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

class H2Session {
 public:
  enum class Role : std::uint8_t { client, server };

  /// Called from within receive() and send(). It may submit frames, but must call neither of them.
  class Handler {
   public:
    /// A head or trailers begin.
    virtual void on_begin_fields(std::int32_t /*stream*/) {}
    /// nghttp2 has checked both. Pseudo-headers come first.
    virtual void on_field(std::int32_t stream, std::string_view name, std::string_view value) = 0;
    virtual void on_data(std::int32_t stream, std::string_view bytes) = 0;
    /// A whole and valid frame, after its fields or data.
    virtual void on_frame(const nghttp2_frame& frame) = 0;
    virtual void on_frame_sent(const nghttp2_frame& /*frame*/) {}
    /// One that was submitted cannot be sent.
    virtual void on_frame_lost(const nghttp2_frame& /*frame*/) {}
    virtual void on_close(std::int32_t stream, std::uint32_t error) = 0;
    /// For a stream that was submitted with body(). As nghttp2_data_source_read_callback: returns how many
    /// bytes it wrote, or NGHTTP2_ERR_DEFERRED.
    virtual ssize_t read_body(std::int32_t stream, std::span<char> into, std::uint32_t& flags) = 0;

   protected:
    ~Handler() = default;
  };

  H2Session(Role role, Handler& handler);

  /// False if the session is beyond saving. After a lesser error send() has a GOAWAY, and then is_over().
  [[nodiscard]] bool receive(std::string_view bytes);
  /// Appends frames until there are no more, or `out` has `enough`. False as for receive().
  [[nodiscard]] bool send(std::string& out, size_t enough = std::numeric_limits<size_t>::max());
  [[nodiscard]] bool is_over() const;

  /// For nghttp2_submit_request() and nghttp2_submit_response(). It reads from Handler::read_body().
  static const nghttp2_data_provider* body();
  [[nodiscard]] nghttp2_session* get() const { return session_.get(); }

 private:
  struct Deleter {
    void operator()(nghttp2_session* session) const { nghttp2_session_del(session); }
  };

  std::unique_ptr<nghttp2_session, Deleter> session_;
};

/// It points into its arguments. nghttp2 copies both when they are submitted, and puts the name in lower
/// case.
nghttp2_nv h2_field(std::string_view name, std::string_view value);
/// Appends all but those that HTTP/2 forbids, which concern one hop of HTTP/1.1.
void add_h2_fields(std::vector<nghttp2_nv>& out, const std::vector<Field>& fields);

}  // namespace seawall::proxy
