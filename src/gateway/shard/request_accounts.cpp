#include "gateway/shard/request_accounts.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "proxy/coding/base64_letters.hpp"
#include "proxy/coding/decoder.hpp"
#include "proxy/keys/credentials.hpp"

namespace seawall::gateway {
namespace {

/// As lenient decoders read it: in either alphabet, and without stray characters or spare bits.
std::string from_base64(std::string_view text) {
  std::string letters(text);
  std::erase_if(letters, [](char c) { return proxy::base64::value_of(c) == proxy::base64::kNoLetter; });
  const auto decoder = proxy::make_base64_decoder();
  std::string bytes;
  for (std::string_view unread = letters; !unread.empty();) decoder->step(unread, bytes);
  return bytes;
}

void add_spellings_of_basic(Account& account, std::string_view text, const TraitKey& key) {
  const auto add = [&](const std::string& bytes) {
    const std::string padded = absl::Base64Escape(bytes);
    account.other_spellings.push_back(key.digest(padded.substr(0, padded.find('='))));
    return account.other_spellings.emplace_back(key.digest(padded));
  };
  // Some decoders stop at the first padding, and others read on.
  const std::string whole = from_base64(text);
  const std::string start = from_base64(text.substr(0, text.find('=')));
  const std::string& pair = absl::StrContains(start, ':') ? start : whole;
  account.allowance = add(pair);
  if (pair != whole) add(whole);
  // Some APIs take their key as the user, and ignore the password.
  const std::string user = pair.substr(0, pair.find(':'));
  add(user + ":");
  account.other_spellings.push_back(key.digest(user));
}

Account account_in(const proxy::Field& field, const TraitKey& key) {
  const std::string_view token = TraitKey::without_scheme(field.value);
  const std::uint64_t digest = key.digest(token);
  Account account{digest, digest, !token.starts_with("CN=") && token.find(",CN=") == std::string_view::npos};
  if (token.size() < field.value.size() && proxy::starts_ignoring_case(field.value, "Basic"))
    add_spellings_of_basic(account, token, key);
  if (!account.is_proof) account.allowance = ~account.allowance;  // or it would spend that certificate's
  if (field.is("Signature") || !proxy::holds_token(field)) account.allowance = 0;
  return account;
}

}  // namespace

bool reads_as(std::string_view name, std::string_view other) {
  const auto fold = [](char c) { return c == '_' ? '-' : absl::ascii_tolower(c); };
  return std::ranges::equal(name, other, {}, fold, fold);
}

std::vector<Account> accounts_of(const proxy::Query& query, const TraitKey& key) {
  std::vector<Account> accounts;
  if (const std::uint64_t subject = key.account_of(query.subject)) accounts.push_back({subject, subject});
  for (const proxy::Field& field : query.head->fields) {
    const auto names_it = [&](std::string_view name) { return reads_as(field.name, name); };
    if (std::ranges::any_of(proxy::kUsualCredentials, names_it) ||
        std::ranges::any_of(query.credential_fields, names_it))
      accounts.push_back(account_in(field, key));
  }
  return accounts;
}

}  // namespace seawall::gateway
