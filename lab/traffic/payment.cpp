#include "lab/traffic/payment.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/random.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr std::string_view kTarget = "/v1/payments";
constexpr std::string_view kIdField = "payment=";
constexpr size_t kHeaderBytes = 230;

/// Only letters, so that padding never looks like an address.
void pad(std::string& text, size_t bytes, std::uint64_t seed) {
  Random random(seed);
  while (text.size() < bytes) {
    for (std::uint64_t bits = random() | (1ULL << 63); bits != 0 && text.size() < bytes; bits >>= 4) {
      text += static_cast<char>('a' + bits % 16);
    }
  }
}

std::string body_of(const PaymentRequest& request) {
  std::string body = fmt::format("{}{}&memo=", kIdField, request.id);
  pad(body, request.bytes - std::min(request.bytes, kHeaderBytes), request.id);
  return body;
}

std::optional<std::uint64_t> number(std::string_view text, int base) {
  std::uint64_t value = 0;
  const bool read = std::from_chars(text.data(), text.data() + text.size(), value, base).ec == std::errc();
  return read ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string PaymentRequest::text(std::string_view server_name, int attempt) const {
  const std::string body = body_of(*this);
  const std::string key = keyed ? fmt::format("Idempotency-Key: {:016x}\r\n", Random(id)()) : "";
  return fmt::format(
      "POST {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {:016x}\r\n{}{}: {}\r\n"
      "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}\r\n\r\n{}",
      kTarget, server_name, Random(account.v4(), "token")(), key, kAttemptHeader, attempt, body.size(), body);
}

std::uint64_t PaymentRequest::hash() const {
  return request_hash("POST", kTarget, body_of(*this));
}

std::uint64_t request_hash(std::string_view method, std::string_view target, std::string_view body) {
  return stable_hash(fmt::format("{} {}\n{}", method, target, body));
}

std::optional<std::uint64_t> payment_id(std::string_view body) {
  return body.starts_with(kIdField) ? number(body.substr(kIdField.size()), 10) : std::nullopt;
}

std::optional<Answer> Answer::from_header(std::string_view value) {
  if (value.size() != 33) return std::nullopt;
  const auto hash = number(value.substr(0, 16), 16);
  const auto nonce = number(value.substr(17), 16);
  return hash && nonce ? std::optional(Answer{*hash, *nonce}) : std::nullopt;
}

std::string Answer::header() const {
  return fmt::format("{:016x}/{:016x}", request_hash, nonce);
}

std::string Answer::body(size_t bytes) const {
  std::string text = fmt::format("Harborline receipt {}\n", header());
  pad(text, bytes, nonce);
  text.resize(bytes);
  return text;
}

}  // namespace seawall::lab::traffic
