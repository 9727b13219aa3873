// Carries a WebSocket, once the application has answered its handshake with 101.
#pragma once

#include "proxy/request/reply.hpp"
#include "proxy/worker/decoder_memory.hpp"

namespace seawall::proxy {

/// Until the application closes, either side breaks, both are idle for too long, or the gateway shuts down.
/// `client` is what the reply gave when it began its tunnel.
Task<Ending> carry_websocket(Context& context, Fiber& fiber, Stream& client, Reply& reply,
                             Stream& application, const Hider& hider, const Viewer& viewer,
                             DecoderMemory& window);

}  // namespace seawall::proxy
