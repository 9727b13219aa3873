#include "proxy/request/websocket.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "proxy/hiding/frame_masker.hpp"
#include "proxy/request/arrival.hpp"
#include "proxy/tcp/pump.hpp"

namespace seawall::proxy {

Task<Ending> carry_websocket(Context& context, Fiber& fiber, Stream& client, Reply& reply,
                             Stream& application, const Hider& hider, const Viewer& viewer,
                             DecoderMemory& window) {
  Pump upstream(client, application);
  FrameMasker masker(hider, viewer);
  reply.while_blocked = [&] { return upstream.run() > 0; };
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
      upstream.run();
      if (application.must_give_way(worked)) co_await fiber.wait(Fiber::kNever);
      continue;
    }

    Instant deadline = Clock::now() + context.idle_timeout;
    while (true) {
      if (upstream.run() > 0) deadline = Clock::now() + context.idle_timeout;
      // If the application takes no more, its last frames may still be there.
      if (upstream.state() == Pump::State::sender_failed) co_return Ending::broken;
      if (context.conditions.closing() || Clock::now() >= deadline) co_return Ending::idle;
      const Io result = application.must_give_way() ? Io::blocked : application.try_receive();
      if (result == Io::done) break;
      if (result != Io::blocked) co_return result == Io::closed ? Ending::finished : Ending::answer_cut;
      co_await fiber.wait(Clock::now() + 1s);
    }
  }
}

}  // namespace seawall::proxy
