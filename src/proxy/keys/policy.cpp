#include "proxy/keys/policy.hpp"

#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <array>
#include <ranges>

#include "config/gateway_settings.hpp"
#include "ledger/keys/key_account.hpp"
#include "ledger/request.hpp"
#include "proxy/http/grpc.hpp"
#include "proxy/http/request_id.hpp"
#include "proxy/keys/credentials.hpp"
#include "proxy/keys/digests.hpp"
#include "proxy/keys/redirect.hpp"
#include "proxy/tls/client_names.hpp"

namespace seawall::proxy {
namespace {

using ledger::without_quotes;

template <class... Names>
constexpr auto names(Names... each) {
  return std::array{std::string_view(each)...};
}

constexpr auto kSafeMethods = names("GET", "HEAD", "OPTIONS", "TRACE", "QUERY");
/// Not those that ordinary software gives after a handler has begun: 307 and 308 from the handler itself, 408
/// from a timeout around it, 429 from a service that it calls, and 503 from a proxy's error page.
constexpr std::array kUsuallyDeclining = {401, 407, 421, 425};
constexpr std::string_view kNotRunField = "Seawall-Not-Run";

// Any field may say who is asking, so all must be equal but these, which differ between the tries of real
// clients. A name that is missing here withholds an answer; a name too many could hand one to a stranger.
constexpr auto kVaryingFields = names(
    // The message's form and path. The host and the body are compared by themselves.
    "Host", "Content-Length", "Trailer", "TE", "Connection", "Accept-Encoding", "Priority", "Via",
    "X-Forwarded-For",
    // Dates
    "Date", "X-Date", "X-Amz-Date", "X-Request-Start",
    // Tracing
    "Seawall-Request-Id", "traceparent", "tracestate", "baggage", "b3", "Request-Id", "X-Request-Id",
    "Correlation-Id", "X-Correlation-Id", "X-Amzn-Trace-Id", "X-Cloud-Trace-Context", "sentry-trace",
    "uber-trace-id", "newrelic", "elastic-apm-traceparent", "X-Stripe-Client-Telemetry",
    // Retry counts
    "X-Attempt", "Retry-Count", "X-Retry-Count", "Retry-Attempt", "X-Retry-Attempt",
    "X-Stainless-Retry-Count", "amz-sdk-request", "X-Envoy-Attempt-Count",
    // gRPC's retry count and tracing
    "grpc-previous-rpc-attempts", "grpc-trace-bin", "grpc-tags-bin");
constexpr auto kVaryingPrefixes = names("X-B3-", "X-Datadog-");
/// Releases up to 0.3.0 compared these too, and passed a client's own request id on.
constexpr auto kOnceCompared =
    names(kRequestIdField, "grpc-previous-rpc-attempts", "grpc-trace-bin", "grpc-tags-bin");
/// Each doubles the digests of a request that has it.
constexpr size_t kMostNewlyVarying = 4;

std::string host_of(const Head& request, const Sender& sender) {
  std::string host = absl::AsciiStrToLower(*request.find("Host"));
  if (host.ends_with(sender.uses_tls ? ":443" : ":80")) host.erase(host.rfind(':'));
  return host;
}

/// Several layers may each add the field, and all must agree.
bool says_not_run(const Head& answer) {
  const std::vector<std::string_view> values = answer.items(kNotRunField);
  return !values.empty() && std::ranges::all_of(values, [](std::string_view value) {
    bool is_true = false;
    return absl::SimpleAtob({value.data(), value.size()}, &is_true) && is_true;
  });
}

// Each name is an account, so that a retry is known after a renewal has added or dropped some.
std::vector<ledger::KeyHolder> holders_of(const Sender& sender) {
  if (!sender.certificate) return {};
  const std::string& subject = sender.certificate->subject;
  if (sender.certificate->names.empty()) return {{subject}};
  const std::vector<std::string> each = absl::StrSplit(sender.certificate->names, ',');
  std::vector<ledger::KeyHolder> holders;
  holders.reserve(each.size() + 1);
  for (const std::string& name : each)
    holders.push_back(
        {absl::StrCat(subject, subject.empty() ? "" : ",", name), are_of_one_kind(name, each.front())});
  holders.push_back({subject, false});
  return holders;
}

std::string first_holder(const std::vector<ledger::KeyHolder>& holders) {
  return holders.empty() ? "" : holders.front().name;
}

using Fields = absl::InlinedVector<const Field*, 32>;

/// "name:value" for each, with the name in lower case.
std::string lines_of(const Fields& fields) {
  size_t bytes = 0;
  for (const Field* field : fields) bytes += field->name.size() + field->value.size() + 2;
  std::string lines(bytes, '\n');
  char* at = lines.data();
  for (const Field* field : fields) {
    at = std::ranges::transform(field->name, at, absl::ascii_tolower).out;
    *at++ = ':';
    at = std::ranges::copy(field->value, at).out + 1;
  }
  return lines;
}

// Another service may have had other account headers, which only the ledger knows.
std::string possible_account_fields(const Head& request) {
  Fields fields;
  for (const Field& field : request.fields) {
    if (!field.is("Seawall-Request-Id") && !field.is("Content-Length")) fields.push_back(&field);
  }
  return lines_of(fields);
}

template <class Range>
auto to_vector(const Range& range) {
  return std::vector(range.begin(), range.end());
}

}  // namespace

std::string KeyPolicy::AccountRule::of(const Head& request, const std::string& holder) const {
  ledger::AccountFields found;
  for (const Field& field : request.fields) {
    const auto name = std::ranges::find_if(fields, [&](const std::string& one) { return field.is(one); });
    if (name != fields.end()) found.emplace_back(*name, field.value);
  }
  return ledger::account_text(ignores_subject ? "" : holder, found, fields.size());
}

bool KeyPolicy::AccountRule::names_client(const Head& request) const {
  return std::ranges::any_of(request.fields, [&](const Field& field) {
    return std::ranges::any_of(fields, [&](const std::string& name) { return field.is(name); }) &&
           holds_token(field);
  });
}

KeyPolicy::KeyPolicy(const wire::KeySettings& settings)
    : key_fields_(to_vector(settings.key_fields())),
      account_{to_vector(settings.account_fields()), settings.ignores_subject()},
      former_service_(settings.former().service()),
      former_account_{to_vector(settings.former().account_fields()), settings.former().ignores_subject()},
      edition_(settings.edition()),
      varying_fields_(to_vector(settings.varying_fields())),
      credential_fields_(to_vector(settings.credential_fields())),
      declining_(to_vector(settings.declining().always())),
      declining_with_retry_after_(to_vector(settings.declining().with_retry_after())) {
  if (key_fields_.empty()) key_fields_.assign(config::kUsualKeyFields.begin(), config::kUsualKeyFields.end());
  if (settings.ledger_off()) key_fields_.clear();
  if (!settings.has_declining()) declining_ = to_vector(kUsuallyDeclining);
}

bool is_safe_method(std::string_view method) {
  return std::ranges::count(kSafeMethods, method) > 0;
}

const std::string* KeyPolicy::key_field(const Head& request) const {
  if (is_safe_method(request.method)) return nullptr;
  const auto found = std::ranges::find_if(
      key_fields_, [&](const std::string& name) { return request.find(name) != nullptr; });
  return found == key_fields_.end() ? nullptr : &*found;
}

std::string_view KeyPolicy::key_of(const Head& request) const {
  const std::string* name = key_field(request);
  return name == nullptr ? "" : without_quotes(*request.find(*name));
}

bool KeyPolicy::has_bad_key(const Head& request) const {
  const std::string* name = key_field(request);
  if (name == nullptr) return false;
  return !ledger::has_length_of_key(without_quotes(*request.find(*name))) || request.count(*name) > 1 ||
         request.has_item("Connection", *name);
}

std::string KeyPolicy::key_account_of(const Head& request, const Sender& sender) const {
  if ((account_.fields.empty() && account_.ignores_subject) || !has_key(request)) return {};
  return "key account\n" + account_.of(request, first_holder(holders_of(sender)));
}

std::string_view KeyPolicy::credential_of(const Head& request, const Sender& sender) const {
  for (const std::string& name : credential_fields_) {
    if (const std::string* value = request.find(name)) return *value;
  }
  // A signature differs each time, so it does not tell one client's requests from another's.
  const auto usual = std::ranges::find_if(request.fields, [](const Field& field) {
    return is_usual_credential(field) && !field.is("Signature");
  });
  if (usual != request.fields.end()) return usual->value;
  return sender.certificate ? std::string_view(sender.certificate->subject) : "";
}

Keyed KeyPolicy::describe(const Head& request, const Sender& sender, std::string body_digest,
                          std::span<const Field> removed) const {
  const std::string& name = *key_field(request);
  Keyed keyed;
  keyed.key = without_quotes(*request.find(name));
  keyed.edition = edition_;
  keyed.holders = holders_of(sender);
  if (sender.certificate) keyed.holders.front().public_key = public_key_in(sender.certificate->der);
  keyed.account = account_.of(request, first_holder(keyed.holders));
  keyed.fields = possible_account_fields(request);
  set_credentials(keyed, request, sender, name, removed);
  keyed.method = request.method;
  keyed.host = host_of(request, sender);
  keyed.target = request.target;
  keyed.cookies = cookies_of(request);
  keyed.body_digest = std::move(body_digest);
  static const std::string of_no_body = digest_of("");
  keyed.may_seek_challenge = keyed.body_digest == of_no_body && request.find("Authorization") == nullptr;
  return keyed;
}

// Where nothing else says who the client is, its address must be equal too.
void KeyPolicy::set_credentials(Keyed& keyed, const Head& request, const Sender& sender,
                                std::string_view key_field, std::span<const Field> removed) const {
  keyed.credential = digest_of_fields(request, key_field, {});
  for (std::string& digest : earlier_digests(request, key_field, removed))
    keyed.earlier_credentials.push_back(std::move(digest));
  const auto has_credential = [&](const auto& is_named) {
    return std::ranges::any_of(request.fields, [&](const Field& field) {
      return is_named(field) && holds_token(field) && (field.is(key_field) || !may_vary(field, {}));
    });
  };
  if (sender.certificate || has_credential(is_usual_credential)) return;

  const bool has_own_credential = has_credential([this](const Field& field) {
    return std::ranges::any_of(credential_fields_, [&](const std::string& name) { return field.is(name); });
  });
  const bool has_account = account_.names_client(request);
  const bool had_account = former_service_.empty() ? has_account : former_account_.names_client(request);
  const std::string_view address = as_text(sender.address.bytes());
  if (!has_own_credential && !has_account && !had_account) {
    keyed.credential.append(address);
    for (std::string& earlier : keyed.earlier_credentials) earlier.append(address);
    return;
  }
  // Only the settings make this client known, and another try may meet a gateway that has others.
  for (size_t i = keyed.earlier_credentials.size(); i-- > 0;)
    keyed.earlier_credentials.push_back(std::string(keyed.earlier_credentials[i]).append(address));
  std::string other = std::string(keyed.credential).append(address);
  if (!has_own_credential && has_account != had_account) keyed.credential.swap(other);
  keyed.earlier_credentials.push_back(std::move(other));
}

// The first attempt may be from before any of the service's own varying fields were listed.
std::vector<std::string> KeyPolicy::earlier_digests(const Head& request, std::string_view key_field,
                                                    std::span<const Field> removed) const {
  std::vector<std::string_view> present;
  for (const std::string& name : std::views::reverse(varying_fields_)) {
    if (present.size() < kMostNewlyVarying && request.find(name) != nullptr) present.push_back(name);
  }
  std::vector<std::string> digests;
  for (unsigned choice = 1; choice < 1U << present.size(); ++choice) {
    std::vector<std::string_view> unlisted;
    for (size_t i = 0; i < present.size(); ++i) {
      if ((choice >> i & 1U) != 0) unlisted.push_back(present[i]);
    }
    digests.push_back(digest_of_fields(request, key_field, unlisted));
  }
  const auto is_own_id = [](const Field& field) { return field.is(kRequestIdField); };
  const auto is_sent = [&](std::string_view name) {
    return name != kRequestIdField && request.find(name) != nullptr;
  };
  if (std::ranges::any_of(removed, is_own_id) || std::ranges::any_of(kOnceCompared, is_sent)) {
    Head as_then = request;
    as_then.remove(kRequestIdField);
    std::ranges::copy_if(removed, std::back_inserter(as_then.fields), is_own_id);
    digests.push_back(digest_of_fields(as_then, key_field, kOnceCompared));
  }
  return digests;
}

// Only fields of one name have an order that means anything.
std::string KeyPolicy::digest_of_fields(const Head& request, std::string_view key_field,
                                        Names unlisted) const {
  Fields fields;
  for (const Field& field : request.fields) {
    if (!field.is(key_field) && !may_vary(field, unlisted)) fields.push_back(&field);
  }
  std::ranges::sort(fields, [](const Field* a, const Field* b) {
    const auto lower = [](char c) -> unsigned char { return absl::ascii_tolower(c); };
    return a->is(b->name) ? a < b : std::ranges::lexicographical_compare(a->name, b->name, {}, lower, lower);
  });
  return digest_of(lines_of(fields));
}

bool KeyPolicy::may_vary(const Field& field, Names unlisted) const {
  const auto is_named = [&](std::string_view name) { return field.is(name); };
  const auto begins = [&](std::string_view start) { return starts_ignoring_case(field.name, start); };
  return (std::ranges::any_of(kVaryingFields, is_named) || std::ranges::any_of(kVaryingPrefixes, begins) ||
          std::ranges::any_of(varying_fields_, is_named)) &&
         std::ranges::none_of(unlisted, is_named);
}

// A signature over the body can only come after it.
bool KeyPolicy::belongs_in_head(const Field& trailer) const {
  const auto lists_it = [&](const auto& list) {
    return std::ranges::any_of(list, [&](std::string_view name) { return reads_as(trailer.name, name); });
  };
  return (lists_it(kUsualCredentials) && !trailer.is("Signature")) || lists_it(credential_fields_) ||
         lists_it(account_.fields) || lists_it(key_fields_);
}

bool KeyPolicy::declines(const Head& answer) const {
  const int status = equivalent_status(answer);
  return says_not_run(answer) || std::ranges::count(declining_, status) > 0 ||
         (std::ranges::count(declining_with_retry_after_, status) > 0 &&
          answer.find("Retry-After") != nullptr);
}

}  // namespace seawall::proxy
