#include "proxy/h1/request.hpp"

#include "proxy/upstream/call.hpp"

namespace seawall::proxy {

H1Request::H1Request(Context& context, Fiber& fiber, Stream& client, const IpAddress& address,
                     std::unique_ptr<Lookahead>& lookahead)
    : IncomingRequest(context, fiber, address),
      context_(context),
      client_(client),
      lookahead_(lookahead),
      parser_(Parser::for_request(sender_of(client))) {}

Io H1Request::try_read(size_t& bytes) {
  const size_t size_before = client_.input.view().size();
  const Io result = client_.try_receive();
  bytes = client_.input.view().size() - size_before;
  return result;
}

std::optional<Trouble> H1Request::decode() {
  client_.input.consume(parser_.feed(client_.input.view()));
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

Task<std::optional<Trouble>> H1Request::read_head() {
  std::optional<Trouble> trouble = take_input();
  while (!trouble && is_in_head()) {
    if (!hold_head(client_.input.view().size())) co_return Trouble{Refusal::gateway_busy};
    trouble = co_await read_more();
  }
  const std::string* expect = head().find("Expect");
  expects_continue_ =
      expect != nullptr && head().version >= 11 && same_ignoring_case(*expect, "100-continue");
  co_return trouble;
}

Task<bool> H1Request::invite_body() {
  co_return !expects_continue_ ||
      co_await client_.send("HTTP/1.1 100 Continue\r\n\r\n", kClientPatience) == Io::done;
}

std::unique_ptr<Ticket> H1Request::take_early_ticket() {
  if (!lookahead_) return nullptr;
  std::unique_ptr<Ticket> ticket = lookahead_->pop();
  if (lookahead_->empty()) lookahead_.reset();
  return ticket;
}

void H1Request::look_ahead(std::string_view key, const Service& service, const Sender& sender) {
  constexpr size_t kWindowBytes = size_t{32} << 10;
  if (!leaves_connection_usable()) return;
  while (client_.input.view().size() < kWindowBytes && client_.try_receive() == Io::done) continue;
  if (client_.input.empty()) return;
  if (!lookahead_) lookahead_ = std::make_unique<Lookahead>(context_);
  lookahead_->scan(client_.input.view().substr(0, kWindowBytes), key, service, sender);
}

}  // namespace seawall::proxy
