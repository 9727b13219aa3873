// What the lab's clients and its application say to each other. A request carries its number, and an answer
// the request's hash and a fresh value from which its whole body follows, so any change on the way shows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/address.hpp"

namespace seawall::lab::traffic {

constexpr std::string_view kAttemptHeader = "Payment-Attempt";
constexpr std::string_view kAnswerHeader = "Payment-Answer";

/// Numbers of requests that are not the schedule's.
constexpr std::uint64_t kOpeningRequests = 1'000'000'000'000;
constexpr std::uint64_t kClosingRequests = 2'000'000'000'000;
constexpr std::uint64_t kBotRequests = 3'000'000'000'000;

struct PaymentRequest {
  std::uint64_t id = 0;
  IpAddress account;
  bool keyed = false;
  size_t bytes = 0;  ///< With the header, which is about 230 bytes.

  [[nodiscard]] std::string text(std::string_view server_name, int attempt) const;
  [[nodiscard]] std::uint64_t hash() const;
};

std::uint64_t request_hash(std::string_view method, std::string_view target, std::string_view body);
/// The number in a payment's body.
std::optional<std::uint64_t> payment_id(std::string_view body);

struct Answer {
  std::uint64_t request_hash = 0;
  std::uint64_t nonce = 0;

  static std::optional<Answer> from_header(std::string_view value);
  [[nodiscard]] std::string header() const;
  /// A shorter body is a prefix of a longer one.
  [[nodiscard]] std::string body(size_t bytes) const;
};

}  // namespace seawall::lab::traffic
