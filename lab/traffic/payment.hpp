// What the lab's clients ask of its application. A request's key and body follow from its number.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "lab/history/records.hpp"
#include "lab/traffic/persona.hpp"

namespace seawall::lab::traffic {

/// How many requests or connections one part of the schedule, one pool or one worker may number.
constexpr std::uint64_t kNumbersEach = 1'000'000'000;
/// Numbers of requests that are not the schedule's.
constexpr std::uint64_t kOpeningRequests = 100'000 * kNumbersEach;
constexpr std::uint64_t kMerchantRequests = 200'000 * kNumbersEach;
constexpr std::uint64_t kClosingRequests = 300'000 * kNumbersEach;
constexpr std::uint64_t kBorrowedRequests = 1'000'000 * kNumbersEach;
constexpr std::uint64_t kBotRequests = 2'000'000 * kNumbersEach;

constexpr std::string_view kTraceField = "traceparent";
/// Roughly, since credentials differ.
constexpr size_t kRequestHeadBytes = 300;

/// Tells the application whose try this is. It is a W3C trace context, which proxies know to differ between
/// the tries of one request.
struct Trace {
  history::Sender sender = history::Sender::other;
  int machine = 0;
  std::uint64_t request = 0;
  int attempt = 0;

  static std::optional<Trace> from_field(std::string_view value);
};

struct PaymentRequest {
  std::uint64_t id = 0;
  Persona persona;
  bool keyed = false;
  size_t bytes = 0;          ///< With the head.
  std::uint64_t lender = 0;  ///< If not 0, it has that request's key and body.

  [[nodiscard]] std::string text(std::string_view server_name, history::Sender sender, int machine,
                                 int attempt = 0) const;
  [[nodiscard]] std::uint64_t hash() const;
};

std::uint64_t request_hash(std::string_view method, std::string_view target, std::string_view body);

}  // namespace seawall::lab::traffic
