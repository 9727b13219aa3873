// A server's session takes 26 KB, so an idle connection keeps none. With no stream open, these few numbers
// and the HeaderTable are all of its state. They also cross a hand-over.
//
// nghttp2 cannot be given a state. So a new session is led through a short, made-up conversation that ends in
// the same one.
#pragma once

#include "proxy/h2/session.hpp"

namespace seawall::proxy {

constexpr std::uint32_t kMostStreams = 100;

/// Submits what a server begins a connection with.
void greet(H2Session& session);

struct DormantSession {
  /// The client must have acknowledged the greeting, and the session have no stream and nothing to send.
  static DormantSession of(const H2Session& session, std::int32_t last_stream);
  /// For a new session. `handler` hears nothing of it.
  void restore(H2Session& session, H2Session::Handler& handler) const;

  std::int32_t last_stream = 0;  ///< The highest that the client has used.
  std::int32_t send_window = 0;
  std::int32_t receive_window = 0;
  std::uint32_t stream_send_window = 0;  ///< The client's setting, as is the next.
  bool has_no_priorities = false;
};

}  // namespace seawall::proxy
