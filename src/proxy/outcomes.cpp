#include "proxy/outcomes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.hpp"

namespace seawall::proxy {
namespace {

struct Wording {
  std::string_view name;
  int status;
  bool closes;
  std::string_view message;
};

constexpr std::array<Wording, kRefusalCount> kRefusals = {{
    {"malformed", 400, true, "The request is not valid HTTP/1.1, or its length is ambiguous."},
    {"bad_key", 400, false, "Send one idempotency key of 1 to 255 characters."},
    {"head_too_large", 431, true,
     "The request line and fields are limited to 32 KiB and 200 fields, or less by the application."},
    {"unsupported", 501, true, "CONNECT, and transfer codings other than chunked, are not supported."},
    {"misdirected", 421, true,
     "That host is not served on this connection. With TLS, the server name must be the same as the Host."},
    {"too_slow", 408, true, "The request did not arrive in time."},
    {"blocked", 403, false,
     "A rule of the service's operator refuses this request. This attempt was not carried out."},
    {"rate_limited", 429, false, "Too many requests of this kind. This attempt was not carried out."},
    {"over_cap", 503, false, "The service is at its limit. This attempt was not carried out."},
    {"slow_down", 503, false,
     "Too many requests from this address, which did not wait as it was told to. This attempt was not "
     "carried out."},
    {"gateway_busy", 503, true, "The gateway is at its limit. This attempt was not carried out."},
    {"no_application", 503, false, "The service cannot be reached. This attempt was not carried out."},
    {"ledger_unavailable", 503, false,
     "The key cannot be looked up now. This attempt was not carried out, but an earlier one may have been."},
    {"out_of_turn", 503, false,
     "An earlier request on this connection is not known to have reached the service. This one was not "
     "carried "
     "out."},
    {"key_running", 409, true, "An earlier request with this key may still be running. Try again."},
    {"key_held", 409, true,
     "This attempt was not carried out, but an earlier one may have been. The key may be held until a "
     "network fault ends. Try again with the same key."},
    {"key_outcome_lost", 409, true,
     "An earlier request with this key may have been carried out, and its answer was lost. This attempt was "
     "not."},
    {"key_answer_withheld", 409, false,
     "The service answered an earlier request with this key, and this attempt was not carried out. "
     "To read that answer, if it was kept, repeat that request with its original headers, even if their "
     "token has expired."},
    {"key_in_use", 409, false,
     "This key is taken by an earlier request that is not known to have had the same headers. "
     "This attempt was not carried out. If that request was yours, repeat its original headers. "
     "If clients may choose the same keys, the service's operator should set account_header, or "
     "stable_certificate_names if they have certificates."},
    {"key_mismatch", 422, false, "This key was used for a different request."},
    {"outcome_unknown", 502, true,
     "The service gave no valid answer. The request may have been carried out."},
    {"application_timeout", 504, true, "The service did not answer in time. The request may be carried out."},
}};

constexpr std::array<std::string_view, kEndingCount> kEndings = {
    "client_closed", "finished",  "broken",   "tls_failed", "answer_cut", "idle",       "silent",
    "stalled",       "trickling", "flooding", "banned",     "evicted",    "overloaded", "refused"};

const Wording& wording(Refusal refusal) {
  return kRefusals.at(static_cast<size_t>(refusal));
}

/// Stripe's SDKs, and the many that follow them, look in `error`. PayPal's and others look at the top.
std::string json_for(const Wording& words) {
  const std::string_view type = words.name.starts_with("key_") ? "idempotency_error"
                                : words.status < 500           ? "invalid_request_error"
                                                               : "api_error";
  return fmt::format(
             R"({{"error":{{"type":"{0}","code":"{1}","message":"{2}"}},"name":"{1}","message":"{2}"}})",
             type, words.name, words.message) +
         "\n";
}

}  // namespace

std::string_view to_string(Refusal refusal) {
  return wording(refusal).name;
}

std::string_view meaning_of(Refusal refusal) {
  return wording(refusal).message;
}

std::optional<Refusal> refusal_named(std::string_view name) {
  const auto* const found = std::ranges::find(kRefusals, name, &Wording::name);
  if (found == kRefusals.end()) return std::nullopt;
  return static_cast<Refusal>(found - kRefusals.begin());
}

Answer answer_for(Refusal refusal) {
  const Wording& words = wording(refusal);
  Answer answer = make_answer(words.status, "application/json", json_for(words));
  answer.head.set("Cache-Control", "no-store");
  answer.head.set("Seawall-Status", words.name);
  if (words.status == 503 || words.status == 429 || refusal == Refusal::key_running ||
      refusal == Refusal::key_held)
    answer.head.set("Retry-After", "1");
  return answer;
}

bool closes_connection(Refusal refusal) {
  return wording(refusal).closes;
}

bool implies_unused_key(Refusal refusal) {
  return !to_string(refusal).starts_with("key_") && refusal != Refusal::outcome_unknown &&
         refusal != Refusal::application_timeout;
}

bool is_clients_doing(Refusal refusal) {
  return refusal == Refusal::rate_limited || refusal == Refusal::key_running ||
         refusal == Refusal::key_in_use || refusal == Refusal::key_mismatch;
}

bool is_for_room(Refusal refusal) {
  return refusal == Refusal::over_cap || refusal == Refusal::slow_down || refusal == Refusal::gateway_busy ||
         refusal == Refusal::no_application;
}

std::uint64_t Counters::unavailable() const {
  std::uint64_t total = 0;
  for (size_t i = 0; i < kRefusalCount; ++i) {
    if (kRefusals.at(i).status == 503) total += values.at(kFirstRefusal + i);
  }
  return total;
}

ServiceCounts& Counters::service(std::string_view name) {
  const std::uint64_t hash = stable_hash(name);
  OfService& place = *std::find_if(services.begin(), services.end() - 1, [&](const OfService& some) {
    return some.name_hash == hash || some.name_hash == 0;
  });
  place.name_hash = hash;
  return place.counts;
}

std::string_view to_string(Ending ending) {
  return kEndings.at(static_cast<size_t>(ending));
}

}  // namespace seawall::proxy
