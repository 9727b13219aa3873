#include "lab/traffic/persona.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>

#include "base/bytes.hpp"

namespace seawall::lab::traffic {
namespace {

using scenario::BotDisguise;

constexpr auto kOfShoppers = std::to_array<std::string_view>(
    {"/v1/tokens", "/v1/tokens", "/v1/payment_methods", "/v1/payments/#/confirm"});
constexpr auto kOfServers =
    std::to_array<std::string_view>({"/v1/payments", "/v1/payments", "/v1/payments", "/v1/payments/#/capture",
                                     "/v1/customers", "/v1/refunds"});
constexpr auto kOfCardTesters = std::span(kOfShoppers).first<1>();

constexpr std::string_view kChrome =
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/141.0.0.0 "
    "Safari/537.36";
constexpr std::string_view kChromeBefore = "sec-ch-ua-mobile: ?0\r\n";
constexpr std::string_view kChromeAfter = "Accept: */*\r\nSec-Fetch-Site: cross-site\r\n";

/// In each list the commonest is first.
constexpr auto kBrowsers = std::to_array<Software>({
    {kChrome, kChromeBefore, kChromeAfter, kOfShoppers},
    {"Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 Version/18.6 Safari/604.1",
     "Accept: */*\r\n", "Sec-Fetch-Site: cross-site\r\nAccept-Language: en-GB\r\n", kOfShoppers},
    {"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 Chrome/141.0.0.0 Mobile Safari/537.36",
     "sec-ch-ua-mobile: ?1\r\n", kChromeAfter, kOfShoppers},
    {"Mozilla/5.0 (X11; Linux x86_64; rv:143.0) Gecko/20100101 Firefox/143.0",
     "Accept: */*\r\nAccept-Language: de\r\n", "Sec-Fetch-Site: cross-site\r\n", kOfShoppers},
    {"pay-android/21.3.0", "Pay-Version: 2025-03-01\r\n", "", kOfShoppers},
    {"pay-ios/24.1.2", "", "Pay-Version: 2025-03-01\r\nAccept-Language: fr\r\n", kOfShoppers},
});
constexpr auto kLibraries = std::to_array<Software>({
    {"pay-node/14.2.0", "Accept: application/json\r\nPay-Version: 2025-03-01\r\n", "", kOfServers},
    {"pay-python/9.1.0", "Accept: */*\r\n", "Pay-Version: 2024-06-20\r\n", kOfServers},
    {"pay-java/26.4.0", "", "Accept: application/json\r\nPay-Version: 2025-03-01\r\n", kOfServers},
    {"pay-php/13.0.1", "Pay-Version: 2023-10-16\r\n", "Accept: */*\r\n", kOfServers},
    {"Go-http-client/1.1", "", "", kOfServers},
});
constexpr double kBrowserShare = 0.7;

constexpr Software kScript{"cardcheck/1.0", "", "X-Try: 1\r\n", kOfCardTesters};
constexpr Software kBorrowedBrowser{kChrome, kChromeBefore, kChromeAfter, kOfCardTesters};

/// From 0, about by Zipf's law.
size_t draw_rank(size_t count, Random& random) {
  return std::min<size_t>(std::pow(count + 1.0, random.uniform()), count) - 1;
}

std::uint64_t public_key_of(size_t account) {
  return Random(account, "public key")();
}

/// Without a digit, which would make it look like an identifier.
std::string word_of(std::uint64_t number) {
  std::string word;
  for (; number > 0; number /= 26) word += static_cast<char>('a' + number % 26);
  return word;
}

}  // namespace

Persona Persona::of_client(const scenario::Clients& clients, const SourceHost& host, std::uint64_t seat) {
  const std::uint64_t own = Random(stable_hash(as_text(host.address.bytes())), "token")();
  if (clients.accounts == 0) return {.credential = own};
  Random random(own + (host.merchant ? 0 : seat), "persona");
  if (host.merchant || !random.chance(kBrowserShare)) {
    const size_t rank = draw_rank(kLibraries.size(), random);
    return {&kLibraries[rank], own, 1 + kBrowsers.size() + rank};
  }
  const size_t rank = draw_rank(kBrowsers.size(), random);
  return {&kBrowsers[rank], public_key_of(draw_rank(clients.accounts, random)), 1 + rank};
}

Persona Persona::of_bot(const scenario::Attack& attack, const scenario::Clients& clients,
                        const SourceHost& host, Random& random) {
  switch (attack.bot_disguise) {
    case BotDisguise::script:
      return {&kScript, 1, 1 + kBrowsers.size() + kLibraries.size()};
    case BotDisguise::borrowed:
      return {&kBorrowedBrowser, public_key_of(0), 1};
    case BotDisguise::random:
      return {&kBrowsers[random.below(kBrowsers.size())], random(), random(), random()};
    default:
      return of_client(clients, host, clients.accounts == 0 ? 0 : random());
  }
}

std::string Persona::target(std::uint64_t request) const {
  if (software == nullptr) return "/v1/payments";
  if (made_up != 0) return "/v1/" + word_of(made_up);
  const std::string_view form = software->targets[Random(request, "target").below(software->targets.size())];
  return absl::StrReplaceAll({form.data(), form.size()}, {{"#", fmt::format("p_{}", request)}});
}

std::string Persona::first_headers() const {
  if (software == nullptr) return "";
  return fmt::format("User-Agent: {}{}\r\n{}", software->agent, word_of(made_up), software->before);
}

}  // namespace seawall::lab::traffic
