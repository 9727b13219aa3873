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

/// Servers strip bytes such as 0xA0 as spaces, and applications split at spaces and take quotes off.
std::vector<std::string_view> words_of(std::string_view value, std::string_view separators) {
  const auto is_in_word = [&](char c) {
    return absl::ascii_isgraph(c) && separators.find(c) == std::string_view::npos;
  };
  constexpr size_t kMostWords = 8;
  std::vector<std::string_view> words;
  for (const auto* at = value.begin(); (at = std::find_if(at, value.end(), is_in_word)) != value.end();) {
    std::string_view word(at, std::find_if_not(at, value.end(), is_in_word));
    at = word.end();
    if (proxy::starts_ignoring_case(word, "token=")) word.remove_prefix(word.find('=') + 1);
    if (word.empty()) continue;
    if (words.size() == kMostWords) words.pop_back();  // the last word stays
    words.push_back(word);
  }
  return words;
}

void add_spellings(Account& account, std::string_view value, const TraitKey& key) {
  const std::vector<std::string_view> words = words_of(value, "\"");
  const auto has_scheme = [&](std::string_view scheme) {
    return words.size() > 1 && proxy::same_ignoring_case(words[0], scheme);
  };
  if (words.size() == 1 || has_scheme("Bearer") || has_scheme("Token"))
    account.allowance = account.other_spellings.emplace_back(key.digest(words[words.size() == 1 ? 0 : 1]));
  for (const std::string_view word : words_of(value, "\",;"))
    account.other_spellings.push_back(key.digest(word));
  if (has_scheme("Basic")) add_spellings_of_basic(account, {words[1].begin(), value.end()}, key);
}

Account account_in(const proxy::Field& field, const TraitKey& key) {
  const std::string_view token = TraitKey::without_scheme(field.value);
  const std::uint64_t digest = key.digest(token);
  Account account{digest, digest, !token.starts_with("CN=") && token.find(",CN=") == std::string_view::npos};
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.'; };
  if (proxy::starts_ignoring_case(field.value, "Basic") || !std::ranges::all_of(token, is_plain))
    add_spellings(account, field.value, key);
  if (!account.is_proof) account.allowance = ~account.allowance;  // or it would spend that certificate's
  if (field.is("Signature") || !proxy::holds_token(field)) account.allowance = 0;
  return account;
}

}  // namespace

std::vector<Account> accounts_of(const proxy::Query& query, const TraitKey& key) {
  std::vector<Account> accounts;
  if (const std::uint64_t subject = key.account_of(query.subject)) accounts.push_back({subject, subject});
  for (const proxy::Field& field : query.head->fields) {
    const auto names_it = [&](std::string_view name) { return proxy::reads_as(field.name, name); };
    if (std::ranges::any_of(proxy::kUsualCredentials, names_it) ||
        std::ranges::any_of(query.credential_fields, names_it))
      accounts.push_back(account_in(field, key));
  }
  return accounts;
}

}  // namespace seawall::gateway
