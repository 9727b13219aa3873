#include "proxy/worker/replay.hpp"

#include <spdlog/spdlog.h>

#include "proxy/http/codings.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/request/paced_search.hpp"
#include "proxy/worker/decoder_memory.hpp"

namespace seawall::proxy {
namespace {

using Step = BodyMasker::Step;

/// A body that decodes to more leaves in parts.
constexpr size_t kMaxWholeBytes = size_t{1} << 20;

class Replay {
 public:
  Replay(Context& context, const Hider& hider, const Viewer& viewer, Fiber& fiber, IncomingRequest& request,
         Reply& reply, Answer answer, size_t stored_bytes)
      : context_(context),
        hider_(hider),
        viewer_(viewer),
        fiber_(fiber),
        search_(fiber, request),
        reply_(reply),
        answer_(std::move(answer)),
        stored_bytes_(stored_bytes),
        held_(context, request.address()),
        window_(context, request.address()) {}

  Task<std::optional<Trouble>> run() {
    const auto is_readable = [&](std::string_view coding) { return accepts_coding(viewer_.request, coding); };
    const std::vector<std::string_view> codings = codings_of(answer_.head);
    const bool decodes =
        !std::ranges::all_of(codings, is_readable) && std::ranges::all_of(codings, Decoder::knows);
    Step step = co_await begin_body(decodes);
    if (step == Step::failed && decodes && !is_short_of_memory_) step = co_await begin_body(false);
    if (is_short_of_memory_) co_return Trouble{Refusal::gateway_busy};
    if (step == Step::failed || !mask_fields()) {
      spdlog::warn(
          "a stored answer was withheld: it cannot be searched for addresses, or one cannot be taken out");
      co_return Trouble{Refusal::key_answer_withheld};
    }
    ++context_.counters.replays();
    if (std::uint64_t* futile = context_.counters.futile_retries(Outcome::of(answer_).status)) ++*futile;
    if (step != Step::done) co_return co_await send_in_parts();
    prepare_head();
    answer_.body = std::move(body_->output());
    co_await reply_.send_whole(std::move(answer_));
    co_return std::nullopt;
  }

 private:
  /// Until it is done, has failed, or is too long to be sent whole.
  Task<Step> begin_body(bool decodes) {
    body_.emplace(hider_, viewer_, answer_.head);
    if (decodes) body_->undo_coding();
    body_->add(answer_.body, true);
    Step step = Step::went_on;
    while (step == Step::went_on && !(body_->is_decoded() && body_->output().size() > kMaxWholeBytes)) {
      step = co_await advance();
      is_short_of_memory_ |= !hold(body_->output().size());
      if (is_short_of_memory_) co_return Step::failed;
    }
    co_return step;
  }

  Task<Step> advance() {
    const Step step = co_await search_.step(*body_, false, reply_.sent_bytes());
    if (!co_await window_.follow(fiber_, *body_)) is_short_of_memory_ = true;
    co_return is_short_of_memory_ ? Step::failed : step;
  }

  /// Beside the masker's bytes there are the verdict, the answer that was read from it, and what is being
  /// sent.
  bool hold(size_t being_sent) { return held_.grow_to(2 * stored_bytes_ + body_->held_bytes() + being_sent); }

  /// False if an address cannot be taken out of one.
  bool mask_fields() {
    TextMasker fields(hider_, viewer_);
    fields.options.is_field = true;
    fields.mask(answer_.head.reason, true);
    fields.mask(answer_.head.fields);
    fields.mask(answer_.trailers);
    if (fields.has_changed()) answer_.head.set(kReplacedField, "true");
    return !fields.is_spoiled();
  }

  void prepare_head() {
    body_->describe_changes(answer_.head);
    if (body_->has_changed() || body_->is_decoded()) forget_exact_body(answer_.trailers);
    answer_.head.set("Idempotent-Replayed", "true");
  }

  Task<std::optional<Trouble>> send_in_parts() {
    body_->commit(false);
    prepare_head();
    reply_.begin(answer_.head, std::nullopt);
    for (Step step = Step::went_on; step != Step::failed; step = co_await advance()) {
      const std::string part = std::exchange(body_->output(), {});
      const bool is_last = step == Step::done;
      hold(2 * std::max(part.size(), kMaxWholeBytes));  // the reply's buffer does not shrink
      if (is_last && body_->has_changed() && answer_.head.find(kReplacedField) == nullptr)
        answer_.trailers.push_back({std::string(kReplacedField), "true"});
      if (const Next broken = co_await reply_.send_part(part, is_last, kClientPatience, answer_.trailers))
        co_return Trouble{std::nullopt, *broken};
      if (is_last) co_return std::nullopt;
    }
    co_return Trouble{std::nullopt, Ending::answer_cut};
  }

  Context& context_;
  const Hider& hider_;
  const Viewer& viewer_;
  Fiber& fiber_;
  PacedSearch search_;
  Reply& reply_;
  Answer answer_;
  size_t stored_bytes_;
  HeldBytes held_;
  DecoderMemory window_;
  std::optional<BodyMasker> body_;
  bool is_short_of_memory_ = false;
};

}  // namespace

Task<std::optional<Trouble>> replay(Context& context, const Hider& hider, const Sender& sender, Fiber& fiber,
                                    IncomingRequest& request, Reply& reply, const std::string& stored_bytes,
                                    Outcome& outcome) {
  auto [answer, tail, hidden] = decode_stored(stored_bytes);
  {
    HeldBytes held(context, request.address());
    if (!held.grow_to(2 * stored_bytes.size())) co_return Trouble{Refusal::gateway_busy};
    // It takes no permit, so the cap does not bound how many bytes a source has fetched.
    request.pace().charge_own_answer();
    co_await PacedSearch(fiber, request).discard(stored_bytes.size());
    if (tail) request.hash_tail_up_to(tail->covered_bytes);
    if (const auto trouble = co_await request.skip_tail()) co_return trouble;
  }
  if (tail && !tail->fits(request.tail_digest().value_or(TailDigest()))) {
    const bool was_redirected = answer && ledger::sends_elsewhere(answer->head.status);
    co_return Trouble{was_redirected ? Refusal::key_answer_withheld : Refusal::key_mismatch};
  }
  // An answer that an operator supplied has no digest of the tail, and this may be another request.
  if (!answer || (request.is_long() && !tail)) co_return Trouble{Refusal::key_answer_withheld};
  outcome = Outcome::of(*answer);
  std::erase_if(hidden, [&](const IpAddress& address) { return hider.shows(address); });
  hidden.insert(hidden.end(), sender.hidden_at_home.begin(), sender.hidden_at_home.end());
  const Viewer viewer{sender.uses_tls, request.head(), request.start_of_body(), hidden};
  Replay sending(context, hider, viewer, fiber, request, reply, std::move(*answer), stored_bytes.size());
  co_return co_await sending.run();
}

}  // namespace seawall::proxy
