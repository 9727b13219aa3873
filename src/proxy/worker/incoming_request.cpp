#include "proxy/worker/incoming_request.hpp"

#include "proxy/http/forwarding.hpp"
#include "proxy/http/route.hpp"

namespace seawall::proxy {

IncomingRequest::IncomingRequest(Context& context, Stream& client, const IpAddress& address, Instant began)
    : sockets_(context.sockets),
      client_(client),
      address_(address),
      parser_(Parser::for_request(sender_of(client))),
      arrival_(began),
      held_(context, address) {}

std::optional<Trouble> IncomingRequest::parse() {
  const size_t hashed = tail().size();
  client_.input.consume(parser_.feed(client_.input.view()));
  if (is_long()) tail_hasher_->add(std::string_view(tail()).substr(hashed));
  if (parser_.done()) std::erase_if(parser_.trailers(), describes_client);
  if (parser_.done() && !parser_.trailers().empty()) {
    std::string text;
    write_body(text, {}, {Framing::Kind::chunked}, true, parser_.trailers());
    trailers_digest_ = digest_of(text);
  }
  switch (parser_.state()) {
    case Parser::State::malformed:
      return Trouble{Refusal::malformed};
    case Parser::State::head_too_large:
      return Trouble{Refusal::head_too_large};
    case Parser::State::unknown_coding:
      return Trouble{Refusal::unsupported};
    default:
      return std::nullopt;
  }
}

std::optional<Trouble> IncomingRequest::after_read(Io result, size_t size_before) {
  if (result == Io::blocked) return Trouble{Refusal::too_slow, Ending::stalled};
  if (result == Io::closed) return Trouble{Refusal::malformed, Ending::client_closed};
  if (result == Io::failed) return Trouble{std::nullopt, Ending::broken};
  const size_t bytes = client_.input.view().size() - size_before;
  if (!arrival_.on_read(Clock::now(), bytes)) return Trouble{Refusal::too_slow, Ending::trickling};
  return parse();
}

Task<std::optional<Trouble>> IncomingRequest::read_more(Instant give_up) {
  const size_t size_before = client_.input.view().size();
  co_return after_read(co_await client_.receive(std::min(arrival_.deadline(), give_up)), size_before);
}

Task<std::optional<Trouble>> IncomingRequest::read_head() {
  std::optional<Trouble> trouble = parse();
  while (!trouble && parser_.state() == Parser::State::in_head) trouble = co_await read_more();
  const std::string* expect = head().find("Expect");
  expects_continue_ =
      expect != nullptr && head().version >= 11 && same_ignoring_case(*expect, "100-continue");
  co_return trouble;
}

Task<std::optional<Trouble>> IncomingRequest::read_start_of_body() {
  route_ = route_of(head());
  if (!sockets_.admit(client_.socket(), source_of(address_), route_))
    co_return Trouble{Refusal::gateway_busy};
  if (expects_continue_ && !parser_.done() &&
      co_await client_.send("HTTP/1.1 100 Continue\r\n\r\n", kClientPatience) != Io::done) {
    co_return Trouble{std::nullopt, Ending::broken};
  }
  while (!parser_.done() && parser_.body().size() <= kHeldBodyBytes) {
    if (!held_.grow_to(parser_.body().size())) co_return Trouble{Refusal::gateway_busy};
    if (const auto trouble = co_await read_more()) co_return trouble;
  }
  start_of_body_ = std::exchange(parser_.body(), {});
  if (start_of_body_.size() > kHeldBodyBytes) {
    tail() = start_of_body_.substr(kHeldBodyBytes);
    start_of_body_.resize(kHeldBodyBytes);
    tail_hasher_.emplace().add(tail());
  }
  co_return std::nullopt;
}

std::optional<Trouble> IncomingRequest::read_tail(bool& blocked) {
  const size_t size_before = client_.input.view().size();
  const Io result = client_.try_receive();
  blocked = result == Io::blocked;
  return blocked ? std::nullopt : after_read(result, size_before);
}

Task<std::optional<Trouble>> IncomingRequest::skip_tail(Instant give_up) {
  restart_clock();
  while (!parser_.done()) {
    if (parser_.failed() || Clock::now() >= give_up) co_return Trouble{};
    tail().clear();
    if (const auto trouble = co_await read_more(give_up)) co_return trouble;
  }
  co_return std::nullopt;
}

void IncomingRequest::hash_tail_up_to(std::uint64_t bytes) {
  if (is_long()) tail_hasher_.emplace(bytes).add(tail());
}

std::string IncomingRequest::start_digest() const {
  return digest_of(start_of_body_) + (is_long() ? "+" : trailers_digest_);
}

std::optional<TailDigest> IncomingRequest::tail_digest() {
  if (!tail_hasher_) return std::nullopt;
  tail_hasher_->add(trailers_digest_);
  if (parser_.done()) return tail_hasher_->finish(tail_hasher_->bytes());
  const Framing framing = parser_.framing();
  const bool has_length = framing.kind == Framing::Kind::length;
  return tail_hasher_->finish(has_length ? std::optional(framing.length - kHeldBodyBytes) : std::nullopt);
}

}  // namespace seawall::proxy
