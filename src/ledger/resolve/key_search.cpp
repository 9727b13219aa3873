#include "ledger/resolve/key_search.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/error.hpp"
#include "ledger/keys/key_account.hpp"

namespace seawall::ledger {
namespace {

using config::KeyScope;

std::string_view without_quotes(std::string_view key) {
  return key.size() > 1 && key.starts_with('"') && key.ends_with('"') ? key.substr(1, key.size() - 2) : key;
}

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

/// What a request with the typed parts would have. Any other text would name a key that is never used.
std::string typed_account(const std::string& typed, const KeyScope& scope) {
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
  return account_text(has_subject ? lines[0] : "", fields, names.size());
}

/// The same request's account in the former scope, if that has no part which the present one lacks.
std::optional<std::string> former_account(const std::string& account, const KeyScope& present,
                                          const KeyScope& former) {
  if ((former.has_subject && !present.has_subject) ||
      !std::ranges::includes(present.account_fields, former.account_fields))
    return std::nullopt;
  std::vector<std::string> lines;
  if (!account.empty()) lines = absl::StrSplit(account, '\n');
  const size_t subjects = present.has_subject && !lines.empty() ? 1 : 0;
  AccountFields fields;
  for (const std::string_view line : std::span(lines).subspan(subjects)) {
    for (const std::string& name : former.account_fields) {
      const std::string label = present.account_fields.size() > 1 ? name + ": " : "";
      if (line.starts_with(label)) fields.emplace_back(name, line.substr(label.size()));
    }
  }
  return account_text(former.has_subject && subjects > 0 ? lines[0] : "", fields,
                      former.account_fields.size());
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

NamedKey find_key(const config::MeshConfig& mesh, const Keyring& keyring, const http::Json& fields) {
  const std::vector<KeyScope> scopes =
      config::key_scopes(mesh, find_service(mesh, fields.value("service", "")));
  const std::string text = bytes_in(fields, "key").value_or("");
  // A line's end cannot be part of a key, but a space within its quotes can.
  const std::string_view line = std::string_view(text).substr(0, text.find_last_not_of("\r\n") + 1);
  if (!line.empty() && (absl::ascii_isblank(line.front()) || absl::ascii_isblank(line.back())))
    throw InputError("the key begins or ends with a space; if that is part of it, put it in double quotes");
  const std::string_view key = without_quotes(line);
  if (key.empty() || key.size() > kMaxKeyBytes) throw InputError("a key has 1 to {} bytes", kMaxKeyBytes);
  const std::optional<std::string> given = bytes_in(fields, "account");
  const std::string account = typed_account(given.value_or(""), scopes[0]);
  NamedKey named{{keyring.key_of({.service = scopes[0].service, .key = key, .account = account})},
                 !given && scopes[0].has_accounts()};
  if (scopes.size() == 1) return named;

  if (named.lacks_account)
    throw InputError("{} has accounts: give --account, or --account '' for none", scopes[0].service);
  std::optional<std::string> earlier = bytes_in(fields, "former_account");
  named.is_former_shared = !earlier && had_wider_accounts(scopes);
  earlier = earlier ? typed_account(*earlier, scopes[1]) : former_account(account, scopes[0], scopes[1]);
  if (!earlier) {
    throw InputError(
        "{} also stores its keys under ({}): give --former-account, or --former-account '' for none",
        scopes[0].service, to_string(scopes[1]));
  }
  const Key twin = keyring.key_of({.service = scopes[1].service, .key = key, .account = *earlier});
  if (twin != named.keys[0]) named.keys.push_back(twin);
  return named;
}

bool had_wider_accounts(const std::vector<KeyScope>& scopes) {
  return (scopes.front().has_subject && !scopes.back().has_subject) ||
         !std::ranges::includes(scopes.back().account_fields, scopes.front().account_fields);
}

}  // namespace seawall::ledger
