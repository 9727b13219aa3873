#include "gateway/shard/request_facts.hpp"

#include "proxy/http/forwarding.hpp"
#include "rules/patterns.hpp"

namespace seawall::gateway {
namespace {

using proxy::Field;
using proxy::reads_as;
using Kind = rules::RequestField::Kind;

auto named(std::string_view name) {
  return [name](const Field& field) { return reads_as(field.name, name); };
}

/// The gateway adds these to every request, so only the client's own tell one request from another.
bool is_always_added(std::string_view name) {
  return name == "via" || name == "x-forwarded-for" || name == "x-forwarded-proto" ||
         name == "seawall-request-id";
}

/// Rules on these are about the handshake, of which a client's own header says nothing.
bool is_of_certificate(std::string_view name) {
  return name == "client-cert" || name == "client-cert-subject";
}

/// Many frameworks take such a field's value for the method.
bool overrides_method(std::string_view name) {
  return reads_as(name, "X-HTTP-Method-Override") || reads_as(name, "X-HTTP-Method") ||
         reads_as(name, "X-Method-Override");
}

/// As against one that only goes because its client has named it in Connection.
bool is_always_removed(const Field& field) {
  return proxy::is_hop_by_hop(field) || proxy::describes_client(field) || field.is("grpc-timeout");
}

}  // namespace

RequestFacts::Condition::Condition(const RequestCondition& written) : RequestCondition(written) {
  if (field.kind == Kind::from) source = Prefix::parse(value).value();
  if (field.kind == Kind::account) account = std::stoull(value, nullptr, 16);
}

RequestFacts::RequestFacts(const proxy::Query& query, const TraitKey& key,
                           std::span<const std::uint64_t> restricted_accounts)
    : query_(query), key_(key), restricted_accounts_(restricted_accounts), kept_(query.head->fields) {
  if (query.sent == nullptr) return;
  kept_ = query.sent->kept_in(*query.head);
  removed_ = query.sent->removed();
}

bool RequestFacts::meet(const Condition& condition, bool allows) {
  const auto fits = [&](std::string_view text) { return rules::matches_pattern(condition.value, text); };
  const auto fits_name = [&](std::string_view name) {
    return fits(absl::AsciiStrToLower(std::string(name)));
  };
  switch (condition.field.kind) {
    case Kind::service:
      return fits_name(query_.service) || std::ranges::any_of(query_.former_names, fits_name);
    case Kind::method:
      return has_method(condition.value, allows);
    case Kind::from:
      return condition.source.contains(query_.client);
    case Kind::account:
      return has_account(condition.account, allows);
    case Kind::ja4:
      return !query_.fingerprint.empty() && fits(query_.fingerprint);
    case Kind::path:
      if (paths().empty()) return !allows;
      return allows ? std::ranges::all_of(paths(), fits) : std::ranges::any_of(paths(), fits);
    case Kind::header:
      return has_header(condition.field.header, condition.value, allows);
    case Kind::without:
      return lacks_header(condition.field.header, allows);
  }
  return false;
}

bool RequestFacts::has_method(std::string_view pattern, bool allows) const {
  const auto decides = [&](const std::string& method) {
    return rules::matches_pattern(pattern, absl::AsciiStrToUpper(method)) != allows;
  };
  const auto override_decides = [&](const Field& field) {
    return overrides_method(field.name) && decides(field.value);
  };
  return (decides(query_.head->method) || std::ranges::any_of(query_.head->fields, override_decides)) !=
         allows;
}

bool RequestFacts::has_header(std::string_view name, std::string_view pattern, bool allows) const {
  const auto fits = [&](const Field& field) {
    return reads_as(field.name, name) && rules::matches_pattern(pattern, field.value);
  };
  if (pattern == "*" && is_always_added(name)) return was_sent(fits);
  return std::ranges::any_of(query_.head->fields, fits) ||
         (!allows && !is_of_certificate(name) && std::ranges::any_of(removed_, fits));
}

bool RequestFacts::lacks_header(std::string_view name, bool allows) const {
  const bool arrives = std::ranges::any_of(query_.head->fields, named(name));
  if (is_of_certificate(name)) return !arrives;
  if (!was_sent(named(name))) return true;
  const auto is_withdrawn = [&](const Field& field) {
    return reads_as(field.name, name) && !is_always_removed(field);
  };
  return !allows && !arrives && std::ranges::any_of(removed_, is_withdrawn);
}

bool RequestFacts::has_account(std::uint64_t wanted, bool allows) {
  if (!allows) return std::ranges::any_of(accounts(), [&](const Account& one) { return one.may_be(wanted); });
  const auto proves_it = [&](const Account& one) { return one.is_proof && one.as_sent == wanted; };
  const auto hides_behind_it = [&](const Account& one) {
    return one.as_sent != wanted &&
           std::ranges::any_of(restricted_accounts_, std::bind_front(&Account::may_be, &one));
  };
  return std::ranges::any_of(accounts(), proves_it) && std::ranges::none_of(accounts(), hides_behind_it);
}

RequestFacts::Digests RequestFacts::digests_of(const rules::RequestField& per) {
  Digests digests;
  const auto add = [&](std::uint64_t digest) {
    if (digest != 0 && std::ranges::count(digests, digest) == 0) digests.push_back(digest);
  };
  switch (per.kind) {
    case Kind::service:
      return {key_.digest(query_.former_names.empty() ? query_.service : query_.former_names.front())};
    case Kind::method:
      return {key_.digest(absl::AsciiStrToUpper(query_.head->method))};
    case Kind::from: {
      const Prefix host(query_.client, query_.client.is_v4() ? 32 : 64);
      return {key_.digest(as_text(host.address().bytes()))};
    }
    case Kind::ja4:
      return {key_.digest(query_.fingerprint)};
    case Kind::account:
      for (const Account& account : accounts()) add(account.allowance);
      break;
    case Kind::path:
      for (const std::string& path : paths()) add(key_.digest(path));
      break;
    default:
      return {digest_of_header(per.header)};
  }
  constexpr size_t kMostValues = 4;
  return digests.empty() || digests.size() > kMostValues ? Digests{0} : digests;
}

// Also zero if there are several, or a decoy that the application ignores would buy a new allowance.
std::uint64_t RequestFacts::digest_of_header(std::string_view name) const {
  std::span<const Field> fields = query_.head->fields;
  if (std::ranges::none_of(fields, named(name)) && !lacks_header(name, false)) fields = removed_;
  if (std::ranges::count_if(fields, named(name)) != 1) return 0;
  return key_.digest(std::ranges::find_if(fields, named(name))->value);
}

const std::vector<Account>& RequestFacts::accounts() {
  if (!accounts_) accounts_ = accounts_of(query_, key_);
  return *accounts_;
}

const std::vector<std::string>& RequestFacts::paths() {
  if (!paths_) paths_ = rules::readings_of_path(query_.head->target);
  return *paths_;
}

}  // namespace seawall::gateway
