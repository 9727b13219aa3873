// What the lab's application answers. An answer names its request's hash and a fresh value, from which its
// status, its fields and its whole body follow, so the client can tell any change on the way.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/address.hpp"
#include "lab/history/records.hpp"

namespace seawall::lab::traffic {

constexpr std::string_view kAnswerField = "Payment-Answer";
constexpr int kDeclinedStatus = 429;

/// Leaks name the application's own address. Look-alikes hold versions, amounts and other hosts' addresses.
enum class Style : std::uint8_t {
  plain,
  declined,
  leak_in_redirect,
  leak_in_field,
  leak_in_error_page,
  leak_in_body,
  leak_in_gzip,
  look_alike,
  look_alike_error,
  look_alike_redirect,
  look_alike_gzip,
};

class Answer {
 public:
  struct Message {
    std::string head;  ///< Its lines, without the body's framing or the empty one.
    std::string body;
    size_t checked_bytes = 0;  ///< Of the decoded body, up to any line that leaks.
  };
  struct Reading {
    size_t checked_bytes = 0;
    bool intact = true;
    bool fields_intact = true;
  };

  Answer(std::uint64_t request_hash, std::uint64_t fresh, Style style);
  static std::optional<Answer> from_field(std::string_view value);

  [[nodiscard]] std::uint64_t request_hash() const { return request_hash_; }
  /// Never 0.
  [[nodiscard]] std::uint64_t nonce() const { return nonce_; }
  [[nodiscard]] int status() const;
  [[nodiscard]] history::Leakiness leak() const;
  [[nodiscard]] bool is_look_alike() const { return style() >= Style::look_alike; }

  /// The body grows if `bytes` cannot hold what it must say.
  [[nodiscard]] Message message(size_t bytes, const Endpoint& application) const;
  /// Compares what a client read with that message. `coded` is the body as it came, and `decoded` after any
  /// gunzip. A prefix is intact too. With `crossed_http2`, names are in lower case.
  [[nodiscard]] Reading compare(std::string_view head, std::string_view coded, std::string_view decoded,
                                bool whole, bool crossed_http2 = false) const;

 private:
  Answer() = default;
  [[nodiscard]] Style style() const { return static_cast<Style>(nonce_ & 0xff); }
  [[nodiscard]] std::string text(size_t bytes) const;

  std::uint64_t request_hash_ = 0;
  std::uint64_t nonce_ = 0;  // its last byte is the style
};

}  // namespace seawall::lab::traffic
