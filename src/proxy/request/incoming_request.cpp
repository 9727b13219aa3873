#include "proxy/request/incoming_request.hpp"

#include "proxy/hiding/base64_frames.hpp"
#include "proxy/http/forwarding.hpp"
#include "proxy/http/route.hpp"
#include "proxy/request/head_work.hpp"

namespace seawall::proxy {
namespace {

/// For the end of a call with one message, which may come in a packet of its own.
constexpr Duration kWaitForEnd = 20ms;
constexpr Duration kLongestWaitForMessage = 500ms;

bool has_whole_message(std::string_view body) {
  return body.size() >= kMessageHeaderBytes &&
         body.size() - kMessageHeaderBytes >= message_length(body.substr(0, kMessageHeaderBytes));
}

}  // namespace

std::optional<Trouble> IncomingRequest::take_input() {
  const size_t hashed = tail().size();
  const Instant began = Clock::now();
  const std::optional<Trouble> trouble = decode();
  pace_.earn(tail().size() - hashed);
  pace_.charge(Clock::now() - began);
  if (is_long()) tail_hasher_->add(std::string_view(tail()).substr(hashed));
  if (is_whole() && trailers().empty()) trailers() = stream().take_trailers();
  if (is_whole()) std::erase_if(trailers(), describes_client);
  if (is_whole() && !trailers().empty()) trailers_digest_ = TrailersDigest::of(trailers());
  return trouble ? trouble : check_trailers();
}

std::optional<Trouble> IncomingRequest::judge_trailers_by(std::shared_ptr<const KeyPolicy> keys) {
  keys_ = std::move(keys);
  return check_trailers();
}

std::optional<Trouble> IncomingRequest::check_trailers() {
  if (keys_ == nullptr || !is_whole()) return std::nullopt;
  if (std::ranges::none_of(trailers(), std::bind_front(&KeyPolicy::belongs_in_head, std::move(keys_))))
    return std::nullopt;
  // An answer may have begun, and the request go on without them.
  trailers().clear();
  return Trouble{Refusal::malformed};
}

std::optional<Trouble> IncomingRequest::after_read(Io result, size_t bytes) {
  if (result == Io::blocked) return Trouble{Refusal::too_slow, Ending::stalled};
  if (result == Io::closed) return Trouble{Refusal::malformed, Ending::client_closed};
  if (result == Io::failed) return Trouble{std::nullopt, Ending::broken};
  if (!arrival_.on_read(Clock::now(), bytes) && !is_stream_)
    return Trouble{Refusal::too_slow, Ending::trickling};
  return take_input();
}

Task<std::optional<Trouble>> IncomingRequest::read_more(Instant give_up) {
  const Instant deadline = std::min(arrival_.deadline(), give_up);
  if (stream().must_give_way()) co_await fiber_.wait(Fiber::kNever);
  while (pace_.must_wait() && !is_abandoned()) co_await fiber_.wait(Fiber::kNever);
  size_t bytes = 0;
  Io result = try_read(bytes);
  while (result == Io::blocked && co_await fiber_.wait(deadline)) result = try_read(bytes);
  co_return after_read(result, bytes);
}

Task<std::optional<Trouble>> IncomingRequest::read_start_of_body(bool may_be_stream) {
  route_ = route_of(head());
  if (!context_.sockets.admit(stream(), source_of(address_), route_) ||
      (!is_whole() && !hold_head(memory_of(head()))))
    co_return Trouble{Refusal::gateway_busy};
  if (!is_whole() && !co_await invite_body()) co_return Trouble{std::nullopt, Ending::broken};
  Instant give_up = Fiber::kNever;
  // The client's TCP may need round trips for the first record of a message.
  if (may_be_stream && !is_whole())
    give_up = Clock::now() + kWaitForEnd + std::min(2 * stream().round_trip(), kLongestWaitForMessage);
  while (!is_whole() && tail().size() <= kHeldBodyBytes) {
    if (!held_.grow_to(tail().size())) co_return Trouble{Refusal::gateway_busy};
    if (may_be_stream && !tail().empty())
      give_up = has_whole_message(tail()) ? std::min(give_up, Clock::now() + kWaitForEnd) : Fiber::kNever;
    const Alarm alarm(context_.alarms, fiber_, give_up);
    const std::optional<Trouble> trouble = co_await read_more(give_up);
    if (trouble && give_up != Fiber::kNever && trouble->ending == Ending::stalled) break;
    if (trouble) co_return trouble;
  }
  is_stream_ = may_be_stream && !is_whole();
  start_of_body_ = std::exchange(tail(), {});
  if (start_of_body_.size() > kHeldBodyBytes) {
    tail() = start_of_body_.substr(kHeldBodyBytes);
    start_of_body_.resize(kHeldBodyBytes);
  }
  if (is_stream_ || !tail().empty()) tail_hasher_.emplace().add(tail());
  co_return std::nullopt;
}

std::optional<Trouble> IncomingRequest::read_tail(bool& blocked) {
  size_t bytes = 0;
  const Io result = pace_.must_wait() ? Io::blocked : try_read(bytes);
  blocked = result == Io::blocked;
  return blocked ? std::nullopt : after_read(result, bytes);
}

Task<std::optional<Trouble>> IncomingRequest::skip_tail(Instant give_up) {
  restart_clock();
  while (!is_whole()) {
    if (is_malformed() || Clock::now() >= give_up) co_return Trouble{};
    tail().clear();
    if (const auto trouble = co_await read_more(give_up)) co_return trouble;
  }
  co_return std::nullopt;
}

void IncomingRequest::hash_tail_up_to(std::uint64_t bytes) {
  if (is_long()) tail_hasher_.emplace(bytes).add(tail());
}

Keyed IncomingRequest::describe_key(const KeyPolicy& policy, const Sender& sender, const SentFields& sent) {
  const std::string start = digest_of(start_of_body_);
  const auto& [trailers, earlier] = trailers_digest_;
  Keyed keyed = policy.describe(head(), sender, start + (is_long() ? "+" : trailers), sent.removed());
  if (!is_long() && earlier != trailers) keyed.earlier_body_digest = start + earlier;
  return keyed;
}

std::optional<TailDigest> IncomingRequest::tail_digest() {
  if (!tail_hasher_) return std::nullopt;
  if (is_whole()) return tail_hasher_->finish(tail_hasher_->bytes(), trailers_digest_);
  const Framing stated = framing();
  const bool has_length = stated.kind == Framing::Kind::length;
  return tail_hasher_->finish(has_length ? std::optional(stated.length - kHeldBodyBytes) : std::nullopt);
}

}  // namespace seawall::proxy
