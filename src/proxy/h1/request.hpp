// Reads one HTTP/1.x request from a connection, and leaves what is behind it there.
#pragma once

#include "proxy/h1/lookahead.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/request/incoming_request.hpp"

namespace seawall::proxy {

class H1Request final : public IncomingRequest {
 public:
  /// `lookahead` is the connection's, and exists while it has requests queued.
  H1Request(Context& context, Fiber& fiber, Stream& client, const IpAddress& address,
            std::unique_ptr<Lookahead>& lookahead);

  Task<std::optional<Trouble>> read_head() override;
  Head& head() override { return parser_.head(); }
  [[nodiscard]] Framing framing() const override { return parser_.framing(); }
  std::string& tail() override { return parser_.body(); }
  std::vector<Field>& trailers() override { return parser_.trailers(); }
  [[nodiscard]] bool is_whole() const override { return parser_.done(); }
  [[nodiscard]] bool is_abandoned() const override { return client_.was_reset(); }
  Stream& stream() override { return client_; }
  [[nodiscard]] bool are_earlier_answers_delivered() const override { return client_.is_acknowledged(); }
  std::unique_ptr<Ticket> take_early_ticket() override;
  void look_ahead(std::string_view key, const Service& service, const Sender& sender) override;

  [[nodiscard]] bool is_in_head() const { return parser_.state() == Parser::State::in_head; }
  /// Whether another request may follow.
  [[nodiscard]] bool leaves_connection_usable() const { return parser_.done() && parser_.keeps_alive(); }

 private:
  Task<bool> invite_body() override;
  Io try_read(size_t& bytes) override;
  std::optional<Trouble> decode() override;
  [[nodiscard]] bool is_malformed() const override { return parser_.failed(); }

  Context& context_;
  Stream& client_;
  std::unique_ptr<Lookahead>& lookahead_;
  Parser parser_;
  bool expects_continue_ = false;
};

}  // namespace seawall::proxy
