#include "ledger/keyring.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

TEST(Keyring, ARequestIsTheSameInBothItsScopes) {
  const Keyring keyring({});
  const auto request_of = [&](std::string_view account, std::string_view credential) {
    const KeyedRequest request{.service = "api", .key = "k", .account = account, .credential = credential};
    return Keyring::request_of(keyring.key_of(request), keyring.binding_of(request));
  };
  EXPECT_EQ(request_of("A", "fields of A"), request_of("", "fields of A"));
  EXPECT_NE(request_of("A", "fields of A"), request_of("B", "fields of B"));
}

TEST(Keyring, EntriesOfTheFirstReleaseHaveNoTwins) {
  const std::string binding(32, 'x');
  EXPECT_NE(Keyring::request_of({1}, binding), Keyring::request_of({2}, binding));
}

}  // namespace
}  // namespace seawall::ledger
