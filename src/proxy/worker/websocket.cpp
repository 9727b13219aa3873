#include "proxy/worker/websocket.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "proxy/hiding/frame_masker.hpp"

namespace seawall::proxy {
namespace {

/// From the client to the application, byte for byte.
struct Upstream {
  Stream& client;
  Stream& application;
  Io state = Io::done;

  /// Returns whether anything moved.
  bool pump() {
    bool moved = false;
    while (state == Io::done) {
      std::string_view unsent = client.input.view();
      const Io sent = application.try_send(unsent);
      moved |= unsent.size() < client.input.view().size();
      client.input.consume(client.input.view().size() - unsent.size());
      if (sent == Io::failed) state = Io::closed;  // the application's last frames may still be there
      if (sent != Io::done || client.must_give_way()) break;
      const Io received = client.try_receive();
      if (received == Io::blocked) break;
      state = received;
      if (state == Io::closed) application.finish_sending();
    }
    return moved;
  }
};

}  // namespace

Task<Ending> carry_websocket(Context& context, Fiber& fiber, Stream& client, Reply& reply,
                             Stream& application, const Hider& hider, const Viewer& viewer,
                             DecoderMemory& window) {
  Upstream upstream{client, application};
  FrameMasker masker(hider, viewer);
  reply.while_blocked = [&] { return upstream.pump(); };
  const absl::Cleanup at_end = [&] {
    reply.while_blocked = nullptr;
    context.counters.masked() += masker.has_changed();
  };
  const std::vector<Field> no_trailers;
  const bool is_searched = hider.is_on();
  while (true) {
    // Hiding has been turned on, and these frames may be compressed.
    if (!is_searched && hider.is_on()) co_return Ending::answer_cut;
    std::string_view unread = application.input.view();
    std::string frames(is_searched ? "" : std::exchange(unread, {}));
    const Instant began = Clock::now();
    const bool is_clean = masker.mask(unread, frames);
    const Duration worked = Clock::now() - began;
    application.input.consume(application.input.view().size() - unread.size());
    if (const Next broken = co_await reply.send_part(frames, false, kClientPatience, no_trailers))
      co_return *broken;
    const size_t archive_bytes = masker.archives().decoder_bytes() + masker.archives().held_bytes();
    if (!is_clean || !co_await window.follow(fiber, archive_bytes, archive_bytes)) {
      spdlog::warn(
          "a WebSocket was cut: a message cannot be searched for addresses, or one cannot be taken out");
      co_return Ending::answer_cut;
    }
    if (masker.is_busy()) {
      upstream.pump();
      if (application.must_give_way(worked)) co_await fiber.wait(Fiber::kNever);
      continue;
    }

    Instant deadline = Clock::now() + context.idle_timeout;
    while (true) {
      if (upstream.pump()) deadline = Clock::now() + context.idle_timeout;
      if (upstream.state == Io::failed) co_return Ending::broken;
      if (context.conditions.closing() || Clock::now() >= deadline) co_return Ending::idle;
      const Io result = application.must_give_way() ? Io::blocked : application.try_receive();
      if (result == Io::done) break;
      if (result != Io::blocked) co_return result == Io::closed ? Ending::finished : Ending::answer_cut;
      co_await fiber.wait(Clock::now() + 1s);
    }
  }
}

}  // namespace seawall::proxy
