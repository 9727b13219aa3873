#include "proxy/http/grpc.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace seawall::proxy {
namespace {

enum class Code : std::uint8_t {
  unknown = 2,
  invalid_argument = 3,
  deadline_exceeded = 4,
  already_exists = 6,
  permission_denied = 7,
  resource_exhausted = 8,
  aborted = 10,
  unimplemented = 12,
  unavailable = 14,
  unauthenticated = 16,
};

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

bool is_grpc(const Head& head) {
  constexpr std::string_view kType = "application/grpc";
  const std::string* type = head.find("Content-Type");
  return type != nullptr && starts_ignoring_case(*type, kType) &&
         (type->size() == kType.size() || (*type)[kType.size()] == '+' || (*type)[kType.size()] == ';');
}

int equivalent_status(const Head& response) {
  const std::string* text = is_grpc(response) ? response.find("grpc-status") : nullptr;
  int code = 0;
  if (text == nullptr || !absl::SimpleAtoi(*text, &code)) return response.status;
  for (const auto& [failure, status] : {std::pair(Code::unauthenticated, 401),
                                        {Code::permission_denied, 403},
                                        {Code::resource_exhausted, 429},
                                        {Code::unavailable, 503}}) {
    if (code == static_cast<int>(failure)) return status;
  }
  return response.status;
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
