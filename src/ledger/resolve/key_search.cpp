#include "ledger/resolve/key_search.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/error.hpp"
#include "ledger/keys/key_account.hpp"
#include "ledger/keys/scopes.hpp"

namespace seawall::ledger {
namespace {

using config::KeyScope;

const config::Service& find_service(const config::MeshConfig& mesh, const std::string& name) {
  if (name.empty() && mesh.services.size() == 1) return mesh.services.front();
  const auto had_name = [&](const config::Service& service) {
    return config::key_scopes(mesh, service).back().service == name;
  };
  auto found = std::ranges::find(mesh.services, name, &config::Service::name);
  if (found == mesh.services.end()) found = std::ranges::find_if(mesh.services, had_name);
  if (found != mesh.services.end()) return *found;
  std::vector<std::string> names(mesh.services.size());
  std::ranges::transform(mesh.services, names.begin(), &config::Service::name);
  throw InputError("the service must be one of {}", fmt::join(names, ", "));
}

/// As RFC 2253 writes one, and not as `openssl x509 -subject` does by default.
bool is_subject(const std::string& line) {
  const std::vector<std::string> parts =
      absl::StrSplit(absl::StrReplaceAll(line, {{R"(\\)", ""}, {R"(\,)", ""}}), ',');
  return std::ranges::all_of(parts, [](const std::string& part) {
    const size_t end = part.find_first_of("=/ ");
    return end != 0 && end != std::string::npos && part[end] == '=' && !part.starts_with("subject=");
  });
}

/// The parts of a request that give its account.
struct Account {
  std::string text;
  std::vector<KeyHolder> holders;
  std::string fields;
};

/// The certificate's name, and its subject alone if that differs.
std::vector<KeyHolder> holders_in(const std::string& name) {
  if (const size_t end = name.find(",URI=spiffe://"); end != std::string::npos)
    return {{name}, {name.substr(0, end), false}};
  for (const char* kind : {"URI=", "email=", "DNS=", "other=", "IP="}) {
    if (name.starts_with(kind)) return {{name}, {"", false}};
  }
  return {{name}};
}

/// What a request with the typed parts would have. Any other text would name a key that is never used.
Account typed_account(const std::string& typed, const KeyScope& scope) {
  const std::vector<std::string>& names = scope.account_fields;
  std::vector<std::string> lines = absl::StrSplit(typed, '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  if (lines.empty()) return {};
  if (!scope.has_accounts()) throw InputError("{} has no accounts, so leave --account out", scope.service);
  // A certificate may have no subject, and then the first line is a header's.
  const bool has_subject = scope.has_subject && is_subject(lines[0]);
  if (scope.has_subject && !has_subject && (names.empty() || lines.size() > names.size()))
    throw InputError(
        "give the subject as `openssl x509 -subject -nameopt RFC2253` prints it, such as CN=shop,O=Acme");
  AccountFields fields;
  for (const std::string& line : std::span(lines).subspan(has_subject ? 1 : 0)) {
    if (names.empty()) throw InputError("an account of {} is a subject alone", scope.service);
    const auto name = std::ranges::find_if(names, [&](const std::string& one) {
      return names.size() == 1 || absl::StartsWithIgnoreCase(line, one + ':');
    });
    if (name == names.end())
      throw InputError("give each of the account's headers as `name: value`, with a name of {}",
                       fmt::join(names, ", "));
    const std::string value = line.substr(names.size() == 1 ? 0 : name->size() + 1);
    const size_t start = line.size() - absl::StripLeadingAsciiWhitespace(value).size();
    fields.emplace_back(*name, std::string_view(line).substr(start));
  }
  const std::string holder = has_subject ? lines[0] : "";
  Account account{account_text(holder, fields, names.size()), holders_in(holder)};
  for (const auto& [name, value] : fields) account.fields += fmt::format("{}:{}\n", name, value);
  return account;
}

/// Whether an account in `scope` has every part of one in `other`.
bool includes(const KeyScope& scope, const KeyScope& other) {
  return (scope.has_subject || !other.has_subject) &&
         std::ranges::includes(scope.account_fields, other.account_fields);
}

/// The usual spellings of the names that the service may have taken from others.
std::set<std::string> moved_hosts(const KeyEditions::Edition& edition, std::uint16_t port) {
  const config::Clients& own = edition.clients;
  std::set<std::string> spellings;
  for (const OtherScopes& other : edition.relations().others) {
    for (const auto* hosts : {&own.hosts, &other.clients.hosts}) {
      for (const std::string& host : *hosts) {
        if (own.gets(host) && other.may_hold(host)) spellings.insert({host, absl::StrCat(host, ":", port)});
      }
    }
  }
  return spellings;
}

std::string typed_key(const http::Json& fields) {
  const std::string text = bytes_in(fields, "key").value_or("");
  // A line's end cannot be part of a key, but a space within its quotes can.
  const std::string_view line = std::string_view(text).substr(0, text.find_last_not_of("\r\n") + 1);
  if (!line.empty() && (absl::ascii_isblank(line.front()) || absl::ascii_isblank(line.back())))
    throw InputError("the key begins or ends with a space; if that is part of it, put it in double quotes");
  const std::string_view key = without_quotes(line);
  if (!has_length_of_key(key)) throw InputError("a key has 1 to {} characters", kMaxKeyCharacters);
  return std::string(key);
}

std::string from_base64(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw InputError("{:.40?} is not base64", text);
  return bytes;
}

}  // namespace

std::optional<std::string> bytes_in(const http::Json& fields, const std::string& name) {
  if (fields.contains(name + "_base64")) return from_base64(fields[name + "_base64"]);
  return fields.contains(name) ? std::optional(fields[name].get<std::string>()) : std::nullopt;
}

NamedKey find_key(const config::MeshConfig& mesh, const KeyEditions& editions, const Keyring& keyring,
                  const http::Json& fields) {
  const config::Service& service = find_service(mesh, fields.value("service", ""));
  const KeyEditions::Edition* edition = editions.find_present(service.name);
  if (edition == nullptr) throw InputError("{} does not use the ledger", service.name);
  const KeyScope& present = edition->scopes.front();
  const std::string key = typed_key(fields);
  const std::optional<std::string> given = bytes_in(fields, "account");
  const std::optional<std::string> earlier = bytes_in(fields, "former_account");
  const Account account = typed_account(given.value_or(""), present);
  std::optional<std::string> host = bytes_in(fields, "host");
  if (host) absl::AsciiStrToLower(&*host);
  if (host && !clients_in(edition->use).gets(config::host_in(*host)))
    throw InputError("{:.260?} is not a host of {}", *host, service.name);

  NamedKey named{.present_scope = to_string(present), .may_lack_places = editions.is_behind(*edition)};
  if (account.text.starts_with("URI=spiffe://"))
    named.doubt =
        "no certificate with that ID and no subject holds this key. If the client's has a subject, "
        "put it first, as in --account O=SPIRE,URI=spiffe://pay.example/shop";
  if (!given && present.has_accounts()) {
    if (edition->scopes.size() > 1)
      throw InputError("{} has accounts: give --account, or --account '' for none", service.name);
    named.doubt = "no request without an account holds this key; give --account, or --account '' for none";
  }
  const auto scopes = scopes_of(
      *edition, {.account = account.text, .fields = account.fields, .holders = account.holders}, host);
  if (!scopes)
    throw InputError("this gateway cannot look up the keys of that host now; see `seawall ledger status`");
  for (Scope scope : *scopes) {
    const bool is_present = scope.rule == present;
    if (earlier && !is_present && (scope.rule.has_accounts() || !scope.is_anothers)) {
      scope.account = typed_account(*earlier, scope.rule).text;
    } else if (!includes(present, scope.rule)) {
      named.doubt = fmt::format(
          "{} also stores its keys under ({}): give --former-account, or --former-account '' for none",
          service.name, to_string(scope.rule));
      if (scope.is_anothers) continue;
      throw InputError("{}", named.doubt);
    }
    const Key hashed = keyring.key_of({.service = scope.rule.service, .key = key, .account = scope.account});
    const bool is_shared = !earlier && (is_present ? !scope.always_claims : !includes(scope.rule, present));
    if (std::ranges::count(named.places, hashed, &NamedKey::Place::key) == 0)
      named.places.push_back({hashed, scope.rule.service, scope.is_anothers, is_shared,
                              edition->repeat_lost && edition->own_names.contains(scope.rule.service)});
  }
  for (const std::string& spelling :
       host ? std::set{*host, config::host_in(*host)} : moved_hosts(*edition, service.endpoint.port))
    named.host_bindings.push_back(keyring.binding_of({.key = key, .host = spelling}));
  return named;
}

bool had_wider_accounts(const std::vector<KeyScope>& scopes) {
  return !includes(scopes.back(), scopes.front());
}

}  // namespace seawall::ledger
