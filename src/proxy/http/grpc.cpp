#include "proxy/http/grpc.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace seawall::proxy {
namespace {

enum class Code : std::uint8_t {
  unknown = 2,
  invalid_argument = 3,
  deadline_exceeded = 4,
  not_found = 5,
  already_exists = 6,
  permission_denied = 7,
  resource_exhausted = 8,
  failed_precondition = 9,
  aborted = 10,
  out_of_range = 11,
  unimplemented = 12,
  unavailable = 14,
  unauthenticated = 16,
};

/// Any other failure is the server's own. An unknown method is like an unknown path.
constexpr auto kStatuses = std::to_array<std::pair<Code, int>>({
    {Code::invalid_argument, 400},
    {Code::failed_precondition, 400},
    {Code::out_of_range, 400},
    {Code::unauthenticated, 401},
    {Code::permission_denied, 403},
    {Code::not_found, 404},
    {Code::unimplemented, 404},
    {Code::already_exists, 409},
    {Code::aborted, 409},
    {Code::resource_exhausted, 429},
    {Code::unavailable, 503},
    {Code::deadline_exceeded, 504},
});

Code code_for(Refusal refusal, const Head& head) {
  switch (head.status) {
    case 400:
    case 422:
      return Code::invalid_argument;
    case 403:
      return Code::permission_denied;
    case 408:
    case 504:
      return Code::deadline_exceeded;
    case 409:
      if (refusal == Refusal::key_outcome_lost) return Code::unknown;
      return head.find("Retry-After") != nullptr ? Code::aborted : Code::already_exists;
    case 421:
    case 501:
      return Code::unimplemented;
    case 429:
    case 431:
      return Code::resource_exhausted;
    case 503:
      return Code::unavailable;
    default:
      return Code::unknown;
  }
}

}  // namespace

Rpc rpc_of(const Head& head) {
  const std::string* field = head.find("Content-Type");
  if (field == nullptr) return Rpc::none;
  const std::string_view type = std::string_view(*field).substr(0, field->find_first_of("+; \t"));
  if (same_ignoring_case(type, "application/grpc")) return Rpc::grpc;
  if (same_ignoring_case(type, "application/grpc-web")) return Rpc::grpc_web;
  if (same_ignoring_case(type, "application/grpc-web-text")) return Rpc::grpc_web_text;
  return same_ignoring_case(type, "application/connect") ? Rpc::connect : Rpc::none;
}

std::optional<int> failure_status(const Head& metadata) {
  const std::string* text = metadata.find("grpc-status");
  std::uint32_t code = 0;
  if (text == nullptr || !absl::SimpleAtoi(*text, &code) || code == 0) return std::nullopt;
  const auto* const found = std::ranges::find_if(
      kStatuses, [&](const auto& entry) { return static_cast<std::uint32_t>(entry.first) == code; });
  return found != kStatuses.end() ? found->second : 500;
}

int equivalent_status(const Head& response) {
  const int status = rpc_of(response) != Rpc::none ? failure_status(response).value_or(0) : 0;
  return status == 401 || status == 403 || status == 429 || status == 503 ? status : response.status;
}

void make_grpc_refusal(Head& head, Refusal refusal) {
  head.set("grpc-status", absl::StrCat(static_cast<int>(code_for(refusal, head))));
  head.set("grpc-message",
           absl::StrCat(std::string(to_string(refusal)), ": ", std::string(meaning_of(refusal))));
  if (const std::string* seconds = head.find("Retry-After"))
    head.set("grpc-retry-pushback-ms", *seconds + "000");
  head.set("Content-Type", "application/grpc");
  head.status = 200;
}

}  // namespace seawall::proxy
