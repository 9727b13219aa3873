#include "proxy/worker/replay.hpp"

#include "proxy/http/codings.hpp"
#include "proxy/keys/stored_answer.hpp"

namespace seawall::proxy {

Task<std::optional<Trouble>> replay(Context& context, IncomingRequest& request, Reply& reply,
                                    const std::string& stored_bytes) {
  auto [answer, tail] = decode_stored(stored_bytes);
  if (tail) request.hash_tail_up_to(tail->covered_bytes);
  if (const auto trouble = co_await request.skip_tail()) co_return trouble;
  if (tail && !tail->fits(request.tail_digest().value_or(TailDigest())))
    co_return Trouble{Refusal::key_mismatch};
  if (!answer) co_return Trouble{Refusal::key_answer_withheld};
  ++context.counters.replays();
  make_readable(*answer, request.head());
  answer->head.set("Idempotent-Replayed", "true");
  co_await reply.send_whole(std::move(*answer));
  co_return std::nullopt;
}

}  // namespace seawall::proxy
