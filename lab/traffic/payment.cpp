#include "lab/traffic/payment.hpp"

#include <absl/strings/str_cat.h>
#include <fmt/compile.h>

#include "base/random.hpp"
#include "lab/traffic/text.hpp"

namespace seawall::lab::traffic {
namespace {

std::uint64_t content_of(const PaymentRequest& request) {
  return request.lender != 0 ? request.lender : request.id;
}

std::string body_of(const PaymentRequest& request) {
  std::string body = fmt::format(FMT_COMPILE("payment={}&memo="), content_of(request));
  pad(body, request.bytes - std::min(request.bytes, kRequestHeadBytes), content_of(request));
  return body;
}

/// Up to the client's own secret. APIs differ in where they keep it, and a proxy cannot know them all.
std::string_view credentials_of(const PaymentRequest& request) {
  constexpr std::array<std::string_view, 3> kForms{
      "Authorization: Bearer ", "Signature: sig1=", "Authorization: Bearer platform\r\nPayment-Account: "};
  if (request.persona.software != nullptr) return kForms[0];
  return kForms[Random(content_of(request), "credentials").below(kForms.size())];
}

}  // namespace

std::optional<Trace> Trace::from_field(std::string_view value) {
  if (value.size() != 55) return std::nullopt;
  const auto sender = hex_number(value.substr(3, 8));
  const auto machine = hex_number(value.substr(11, 8));
  const auto request = hex_number(value.substr(19, 16));
  const auto tries = hex_number(value.substr(36, 16));
  if (!sender || !machine || !request || !tries) return std::nullopt;
  return Trace{static_cast<history::Sender>(*sender), static_cast<int>(*machine), *request,
               static_cast<int>(*tries) - 1};
}

std::string PaymentRequest::text(std::string_view server_name, history::Sender sender, int machine,
                                 int attempt) const {
  const std::string body = body_of(*this);
  const std::string key =
      keyed ? fmt::format(FMT_COMPILE("Idempotency-Key: {:016x}\r\n"), Random(content_of(*this))()) : "";
  fmt::memory_buffer head;
  fmt::format_to(
      fmt::appender(head),
      FMT_COMPILE(
          "POST {} HTTP/1.1\r\nHost: {}\r\n{}{}{:016x}\r\n{}{}{}: 00-{:08x}{:08x}{:016x}-{:016x}-01\r\n"
          "Accept-Encoding: gzip\r\nContent-Type: application/x-www-form-urlencoded\r\n"
          "Content-Length: {}\r\n\r\n"),
      persona.target(content_of(*this)), server_name, persona.first_headers(), credentials_of(*this),
      persona.credential, persona.software != nullptr ? persona.software->after : "", key, kTraceField,
      static_cast<int>(sender), machine, id, attempt + 1, body.size());
  return absl::StrCat(absl::string_view(head.data(), head.size()), body);
}

std::uint64_t PaymentRequest::hash() const {
  return request_hash("POST", persona.target(content_of(*this)), body_of(*this));
}

std::uint64_t request_hash(std::string_view method, std::string_view target, std::string_view body) {
  // Every machine of a run has the same program, and so the same std::hash.
  return Random(std::hash<std::string_view>()(body) ^ stable_hash(method), target)();
}

}  // namespace seawall::lab::traffic
