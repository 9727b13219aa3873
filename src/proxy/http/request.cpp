#include "proxy/http/request.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <array>

#include "ledger/request.hpp"
#include "proxy/http/forwarding.hpp"

namespace seawall::proxy {
namespace {

constexpr std::string_view kKeyField = "Idempotency-Key";

bool is_authority(std::string_view text) {
  constexpr std::string_view kPunctuation = "-._~:[]";
  return !text.empty() && std::ranges::all_of(text, [&](char c) {
    return absl::ascii_isalnum(c) || kPunctuation.find(c) != std::string_view::npos;
  });
}

/// "http://host/path" becomes "/path", and its host overrules the Host field.
bool make_target_relative(Head& head) {
  if (head.target.starts_with('/')) return true;
  if (head.target == "*") return head.method == "OPTIONS";
  if (!starts_ignoring_case(head.target, "http://") && !starts_ignoring_case(head.target, "https://")) {
    return false;
  }
  const size_t host = head.target.find("//") + 2;
  const size_t path = std::min(head.target.find_first_of("/?", host), head.target.size());
  head.set("Host", std::string_view(head.target).substr(host, path - host));
  head.target.erase(0, path);
  if (!head.target.starts_with('/')) head.target.insert(0, "/");
  return true;
}

std::string_view without_quotes(std::string_view key) {
  const bool quoted = key.size() >= 2 && key.starts_with('"') && key.ends_with('"');
  return quoted ? key.substr(1, key.size() - 2) : key;
}

/// APIs name their credentials in many ways, and counting a field too many only withholds a stored answer.
bool may_be_credential(const std::string& lower_case_name) {
  static constexpr std::array<std::string_view, 7> kWords = {"auth",   "key",     "token",   "secret",
                                                             "cookie", "session", "password"};
  return std::ranges::any_of(
      kWords, [&](std::string_view word) { return lower_case_name.find(word) != std::string::npos; });
}

}  // namespace

std::optional<Refusal> prepare_request(Head& head, const Sender& sender) {
  if (head.method == "CONNECT") return Refusal::unsupported;
  const size_t hosts = head.count("Host");
  if (hosts > 1 || (hosts == 0 && head.version >= 11)) return Refusal::malformed;
  const size_t keys = head.count(kKeyField);
  begin_next_hop(head);
  if (head.count(kKeyField) != keys) return Refusal::bad_key;  // Connection named it
  if (!make_target_relative(head)) return Refusal::malformed;
  // Without a Host, an application would name itself in redirects.
  if (head.find("Host") == nullptr) head.set("Host", sender.service.to_string());
  if (!is_authority(*head.find("Host"))) return Refusal::malformed;

  std::erase_if(head.fields, describes_client);
  head.fields.push_back({"X-Forwarded-For", sender.address.to_string()});
  head.fields.push_back({"X-Forwarded-Proto", sender.uses_tls ? "https" : "http"});
  if (sender.certificate) {  // RFC 9440
    head.fields.push_back({"Client-Cert", ":" + absl::Base64Escape(sender.certificate->der) + ":"});
    head.fields.push_back({"Client-Cert-Subject", sender.certificate->subject});
  }
  return std::nullopt;
}

bool has_valid_key_or_none(const Head& head) {
  const std::string* key = head.find(kKeyField);
  if (key == nullptr) return true;
  const size_t size = without_quotes(*key).size();
  return size > 0 && size <= ledger::kMaxKeyBytes && head.count(kKeyField) == 1;
}

std::optional<RetryKey> retry_key(const Head& head, const Sender& sender, std::string_view account_header) {
  const std::string* key = head.find(kKeyField);
  if (key == nullptr) return std::nullopt;
  RetryKey found{.key = std::string(without_quotes(*key))};
  if (sender.certificate) found.account = sender.certificate->subject;
  std::vector<std::string> proofs;
  for (const Field& field : head.fields) {
    if (field.is(account_header)) found.account.append(found.account.empty() ? "" : "\n").append(field.value);
    if (field.is(kKeyField)) continue;
    const std::string name = absl::AsciiStrToLower(field.name);
    if (may_be_credential(name)) proofs.push_back(absl::StrCat(name, ":", field.value, "\n"));
  }
  std::ranges::sort(proofs);
  for (const std::string& proof : proofs) found.credential += proof;
  return found;
}

}  // namespace seawall::proxy
