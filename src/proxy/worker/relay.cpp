#include "proxy/worker/relay.hpp"

#include "ledger/request.hpp"

namespace seawall::proxy {
namespace {

/// The longest body that is held whole, for the ledger or to be searched for addresses.
constexpr size_t kHeldAnswerBytes = ledger::kMaxAnswerBytes - 2 * kMaxHeadBytes;
constexpr Duration kPatienceWhenShort = 5s;

}  // namespace

Relay::Relay(Context& context, const Service& service, Fiber& fiber, Pool::Lease& lease, const Sender& sender,
             IncomingRequest& request, Reply& reply)
    : context_(context),
      service_(service),
      sender_(sender),
      request_(request),
      reply_(reply),
      call_(context, fiber, lease, request),
      held_(context) {}

Task<std::optional<Trouble>> Relay::run(Policy& policy) {
  if (const auto trouble = co_await call_.send_and_read_head()) co_return trouble;
  Parser& parser = call_.answer();
  const bool is_page = parser.head().status >= 300;
  const bool keeps_copy = policy.on_head(parser.head(), parser.done());
  while ((keeps_copy || is_page) && !parser.done() && parser.body().size() <= kHeldAnswerBytes &&
         held_.grow_to(parser.body().size())) {
    if (!co_await call_.read_more()) co_return Trouble{Refusal::outcome_unknown};
  }
  Answer answer{std::move(parser.head())};
  answer.head.remove_hop_by_hop();
  answer.head.remove("Seawall-Status");
  ++context_.counters.answers(answer.head.status / 100);
  bool masked = service_.hider.clean_head(answer.head, viewer());
  const bool is_opaque =
      is_page && (is_compressed(answer.head) || parser.body().find('\0') != std::string::npos);
  if (!parser.done() && !is_opaque) {
    context_.counters.masked() += masked;
    policy.on_answer(nullptr);
    co_return co_await relay_in_parts(std::move(answer.head));
  }
  answer.body = std::move(parser.body());
  if (parser.done()) {
    call_.finish();
    if (is_page) masked |= service_.hider.clean_page(answer, viewer());
  } else {
    replace_page(answer);  // too long to decode and search
  }
  context_.counters.masked() += masked;
  policy.on_answer(keeps_copy ? &answer : nullptr);
  const Next next = co_await reply_.send_whole(std::move(answer));
  if (next != reply_.next()) co_return Trouble{std::nullopt, *next};
  co_return std::nullopt;
}

Task<std::optional<Trouble>> Relay::relay_in_parts(Head head) {
  Parser& parser = call_.answer();
  const bool is_page = head.status >= 300;  // masking may change its length
  const bool has_length = parser.framing().kind == Framing::Kind::length && !is_page;
  reply_.begin(std::move(head), has_length ? std::optional(parser.framing().length) : std::nullopt);
  while (true) {
    const std::string part = is_page ? service_.hider.clean_part(parser.body(), parser.done(), viewer())
                                     : std::exchange(parser.body(), {});
    if (parser.done()) call_.finish();
    // A slow reader ties up a connection to the application, which is allowed only while those are plentiful.
    const Duration patience = service_.pool.is_half_used() ? kPatienceWhenShort : kClientPatience;
    if (const Next broken = co_await reply_.send_part(part, parser.done(), patience))
      co_return Trouble{std::nullopt, *broken};
    if (parser.done()) co_return std::nullopt;
    if (!co_await call_.read_more()) co_return Trouble{std::nullopt, Ending::answer_cut};
  }
}

Viewer Relay::viewer() {
  return {sender_.address, sender_.uses_tls, request_.head(), request_.start_of_body()};
}

}  // namespace seawall::proxy
