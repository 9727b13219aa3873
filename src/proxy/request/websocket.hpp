// Carries a WebSocket, once the application has answered its handshake with 101.
#pragma once

#include "proxy/hiding/frame_masker.hpp"
#include "proxy/request/reply.hpp"
#include "proxy/tcp/idle_clock.hpp"
#include "proxy/tcp/pump.hpp"
#include "proxy/worker/decoder_memory.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class WebSocket {
 public:
  /// `client` is what the reply gave when it began its tunnel. All the arguments must outlive this.
  WebSocket(Context& context, Fiber& fiber, Stream& client, Reply& reply, Stream& application,
            const Endpoint& application_address, const Hider& hider, const Viewer& viewer,
            DecoderMemory& window, Pace& pace);
  WebSocket(const WebSocket&) = delete;
  WebSocket& operator=(const WebSocket&) = delete;
  ~WebSocket();

  /// Until the application closes, either side breaks, both are idle for too long, or the gateway shuts down.
  Task<Ending> carry();
  [[nodiscard]] Work work() const;

  /// For a hand-over, which can take it between two of the application's messages. From now on it stops there
  /// while `is_held`.
  [[nodiscard]] ClientConnection::Rest rest(const bool& is_held);
  /// As ClientConnection::park(), but for the client's stream.
  [[nodiscard]] bool park(parked::Connection& state, int& socket);

 private:
  Task<Ending> pass_frames(Pump& upstream);
  void cut_client();
  Task<> deliver_rest(Pump& upstream);
  [[nodiscard]] bool is_between_messages() const;
  [[nodiscard]] bool is_held() const { return is_held_ != nullptr && *is_held_; }
  [[nodiscard]] Instant idle_deadline() const;

  Context& context_;
  Fiber& fiber_;
  Stream& client_;
  Reply& reply_;
  Stream& application_;
  Endpoint application_address_;
  const Hider& hider_;
  const Viewer& viewer_;
  DecoderMemory& window_;
  Pace& pace_;
  FrameMasker masker_;
  bool is_searched_;
  bool awaits_input_ = false;
  bool is_ending_ = false;       // one end has failed, and the other is being given what that one had sent
  bool has_cut_client_ = false;  // for a stop, which must wait until the application has what it had sent
  Instant close_by_ = Fiber::kNever;
  const bool* is_held_ = nullptr;
  Instant last_read_;
  IdleClock idle_;
};

}  // namespace seawall::proxy
