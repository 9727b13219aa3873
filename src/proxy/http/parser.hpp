// Reads one HTTP/1.x message with Beast, and refuses in a request what another parser might read
// differently: bare line feeds, folded lines, and any doubt about the body's length.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

constexpr size_t kMaxHeadBytes = size_t{32} << 10;
constexpr size_t kMaxFields = 200;

/// Some servers merge trailers into the head, so some would overrule what was checked there.
bool may_be_trailer(std::string_view name);

class Parser {
 public:
  enum class State : std::uint8_t { in_head, in_body, done, malformed, head_too_large, unknown_coding };

  /// Another gateway has applied the limits, and then added fields of its own, so it gets twice as much.
  enum class From : std::uint8_t { outside, gateway };

  static Parser for_request(From from = From::outside);
  static Parser for_answer(std::string_view request_method, From from = From::outside);
  Parser(Parser&&) noexcept;
  Parser& operator=(Parser&&) noexcept;
  ~Parser();

  /// Returns how many bytes it used, never any of the next message. Offer the rest again, with more behind.
  size_t feed(std::string_view bytes);
  /// The sender has closed in good order. That ends a body with no stated length, and breaks any other.
  void feed_end();

  [[nodiscard]] State state() const;
  [[nodiscard]] bool done() const { return state() == State::done; }
  [[nodiscard]] bool failed() const { return state() > State::done; }

  /// These are valid once the head has been read.
  Head& head();
  [[nodiscard]] Framing framing() const;
  [[nodiscard]] bool keeps_alive() const;
  /// The decoded body so far. The caller empties it as it passes the bytes on.
  std::string& body();
  /// Once the message is done. Those that could be taken for framing or routing are left out.
  std::vector<Field>& trailers();
  Answer take_message() { return {std::move(head()), std::move(body()), std::move(trailers())}; }

 private:
  class Core;
  template <bool IsRequest>
  class BeastCore;

  explicit Parser(std::unique_ptr<Core> core);

  std::unique_ptr<Core> core_;
};

}  // namespace seawall::proxy
