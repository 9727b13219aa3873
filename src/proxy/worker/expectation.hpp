// What a worker has learnt about how one application bears `Expect: 100-continue`.
//
// RFC 9110 forbids the field on a request without a body, but nothing else can confirm a long-poll. Most
// servers do not mind. Waitress says 100 and waits for ever for a body, so such requests go without the field
// until an answer has shown which server this is.
#pragma once

#include <cstddef>
#include <cstdint>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

class Expectation {
 public:
  /// Whether to send the field. `in_flight` counts the worker's requests to this application.
  [[nodiscard]] bool suits(bool has_body, size_t in_flight) const;
  /// Whether this answer to a request with the field refuses the field, and not the request.
  [[nodiscard]] bool is_refusal(const Head& answer, bool has_body) const;

  void turn_off() { is_off_ = true; }
  /// For every head, also an interim one.
  void on_head(const Head& answer, bool was_sent, bool has_body);
  /// A request with the field and no body got its 100, and then no answer in time.
  void on_hang();

 private:
  enum class WithoutBody : std::uint8_t { unknown, likely_works, works, hangs };

  bool is_off_ = false;
  bool is_borne_ = false;
  WithoutBody without_body_ = WithoutBody::unknown;
};

}  // namespace seawall::proxy
