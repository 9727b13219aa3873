#include "identity/provision.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <openssl/conf.h>

#include <future>

#include "identity/profile.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::identity {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

class ProvisionTest : public testing::Test {
 protected:
  Profile load(const std::string& name) { return Profile::load(mesh.profiles() / name); }
  Provisioned provision_after_replacing(const std::string& from, const std::string& to) {
    write_file(mesh.description(), absl::StrReplaceAll(read_file(mesh.description()), {{from, to}}));
    return provision(mesh.description(), mesh.profiles());
  }

  test::LoopbackMesh mesh;
};

TEST_F(ProvisionTest, EachProfileHoldsOnlyTheSecretsOfItsRole) {
  const auto holds = [&](const char* name, const char* file) {
    return exists(mesh.profiles() / name / file);
  };
  EXPECT_TRUE(holds("gateway-0", files::kLedgerKey));
  EXPECT_FALSE(holds("site-0", files::kLedgerKey));
  EXPECT_FALSE(holds("admin", files::kKnockKey));
  EXPECT_FALSE(holds("controller-0", "ca.key"));
  EXPECT_EQ(status(mesh.profiles() / "site-0/node.key").permissions(), std::filesystem::perms(0600));
  EXPECT_EQ(load("viewer").self.role, config::Role::reader);
}

TEST_F(ProvisionTest, RunsAtOnceLoseNoRevocation) {
  const auto renew = [&](const char* name) {
    std::vector<std::string> replaced;
    for (int round = 0; round < 20; ++round) {
      const KeyPair pair = KeyPair::read(mesh.profiles() / name / files::kOwnStem);
      replaced.push_back(identity_of(pair.certificate.get()).value().serial);
      provision(mesh.description(), mesh.profiles(), {name});
    }
    return replaced;
  };
  auto viewers = std::async(std::launch::async, renew, "viewer");
  std::vector<std::string> replaced = renew("admin");
  std::ranges::move(viewers.get(), std::back_inserter(replaced));
  EXPECT_THAT(load("controller-0").revoked_serials, testing::UnorderedElementsAreArray(replaced));
}

TEST_F(ProvisionTest, TheHandshakeDoesNotFollowTheHostsTlsDefaults) {
  const Path settings = mesh.profiles() / "openssl.cnf";
  write_file(settings, "openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\nGroups=ffdhe8192\n");
  OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr);
  ASSERT_EQ(CONF_modules_load_file(settings.c_str(), nullptr, 0), 1);
  const Owned<SSL, SSL_free> tls(SSL_new(load("site-0").tls.get()));
  CONF_modules_finish();

  SSL_set_bio(tls.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(tls.get());
  const size_t hello_bytes = BIO_ctrl_pending(SSL_get_wbio(tls.get()));
  EXPECT_THAT(hello_bytes, testing::AllOf(testing::Gt(100), testing::Lt(600)));
}

TEST_F(ProvisionTest, RunningItAgainChangesNoSecret) {
  const Profile before = load("site-0");
  EXPECT_THAT(provision(mesh.description(), mesh.profiles()).issued, IsEmpty());
  EXPECT_EQ(load("site-0").self.serial, before.self.serial);
  EXPECT_EQ(load("site-0").knock_key, before.knock_key);
}

TEST_F(ProvisionTest, AChangeThatWouldHideEarlierKeysIsRefusedWithItsRemedy) {
  const std::string original = read_file(mesh.description());
  const auto refusal_of = [&](const std::string& service, const std::string& settings) -> std::string {
    const std::string fingerprint = load("gateway-0").fingerprint;
    write_file(mesh.description(),
               absl::StrReplaceAll(original + "[gateway.service.api]\n", {{"api", service}}) + settings);
    try {
      provision(mesh.description(), mesh.profiles());
      return "";
    } catch (const InputError& error) {
      EXPECT_EQ(load("gateway-0").fingerprint, fingerprint);
      return error.what();
    }
  };
  EXPECT_THAT(refusal_of("api", "account_header = 'Shop'\n"), EndsWith("\nformer_account_header = []"));
  EXPECT_EQ(refusal_of("api", "account_header = 'Shop'\nformer_account_header = []\n"), "");
  EXPECT_EQ(refusal_of("api", "account_header = ['SHOP']\n"), "");
  const std::string remedy = "\nformer_name = \"api\"\nformer_account_header = [\"shop\"]";
  EXPECT_THAT(refusal_of("pay", ""), EndsWith(remedy));
  EXPECT_EQ(refusal_of("pay", remedy), "");
  EXPECT_THAT(refusal_of("payments", "former_name = 'pay'"), EndsWith(remedy));
  EXPECT_EQ(refusal_of("payments", remedy), "");
}

TEST_F(ProvisionTest, ARenameIsNoticedWhoeverTakesTheNameAndWhereverItMoves) {
  const std::string original = read_file(mesh.description());
  const auto provision_with = [&](const std::map<std::string, std::string>& changes) {
    write_file(mesh.description(), absl::StrReplaceAll(original, changes));
    provision(mesh.description(), mesh.profiles());
  };
  const auto asks_for_name = testing::ThrowsMessage<InputError>(testing::HasSubstr("former_name = \"api\""));
  EXPECT_THAT(
      [&] {
        provision_with({{"api = ", "v1 = ['10.0.0.1:80'], api = "},
                        {"{ name = 'api', address = '203.0.113.1', port = 80 }",
                         "{ name = 'v1', address = '203.0.113.1', port = 80 }, { name = 'api', address = "
                         "'203.0.113.1', port = 81 }"}});
      },
      asks_for_name);
  EXPECT_THAT([&] { provision_with({{"api = ", "v1 = "}, {"'api'", "'v1'"}, {"port = 80 ", "port = 81 "}}); },
              asks_for_name);
}

TEST_F(ProvisionTest, WhatAnEarlierReleaseAcceptedCanBeMended) {
  const std::string mended = read_file(mesh.description());
  const char* mistake = "[filter]\nhost_ports = [1, 2, 3, 4, 5, 6, 7, 8, 9]\n";
  write_file(mesh.description(), mended + mistake);
  EXPECT_THROW(provision(mesh.description(), mesh.profiles()), InputError);
  write_file(mesh.profiles() / ".authority/mesh.toml", mended + mistake);
  write_file(mesh.description(), mended);
  EXPECT_NO_THROW(provision(mesh.description(), mesh.profiles()));
}

TEST_F(ProvisionTest, AMistypedAccountHeaderOfTheFirstReleaseCanBeMended) {
  const std::string text = read_file(mesh.description());
  write_file(mesh.profiles() / ".authority/mesh.toml", text + "[gateway]\naccount_header = 'Shop:'\n");
  write_file(mesh.description(), text + "[gateway.service.api]\nformer_account_header = ['shop:']\n");
  EXPECT_NO_THROW(provision(mesh.description(), mesh.profiles()));
}

TEST_F(ProvisionTest, ALostFileOfTheAuthorityIsNotMadeAnew) {
  const std::string key = read_file(mesh.profiles() / "gateway-0" / files::kLedgerKey);
  const Path aside = mesh.description().parent_path() / "aside";
  for (const char* lost :
       {".authority/ledger.key", ".authority/revoked.txt", ".authority/ca.pem", ".authority"}) {
    rename(mesh.profiles() / lost, aside);
    ASSERT_THROW(provision(mesh.description(), mesh.profiles()), InputError) << lost;
    rename(aside, mesh.profiles() / lost);
  }
  EXPECT_EQ(read_file(mesh.profiles() / "gateway-0" / files::kLedgerKey), key);
}

TEST_F(ProvisionTest, ANameThatGetsAnotherRoleLosesTheSecretsOfTheOld) {
  provision_after_replacing("gateway-0", "gateway-9");
  provision_after_replacing("viewer", "gateway-0");
  EXPECT_FALSE(exists(mesh.profiles() / "gateway-0" / files::kLedgerKey));
  EXPECT_FALSE(exists(mesh.profiles() / "gateway-0" / files::kKnockKey));
}

class SlotsTest : public testing::TestWithParam<bool> {
 protected:
  /// Each change replaces text in the description, as an operator would.
  std::vector<std::string> slots_after(const std::map<std::string, std::string>& changes) {
    write_file(mesh.description(), absl::StrReplaceAll(read_file(mesh.description()), changes));
    provision(mesh.description(), mesh.profiles());
    return slots();
  }
  std::vector<std::string> slots() {
    const Profile profile = Profile::load(mesh.profiles() / "site-0");
    std::vector<std::string> names;
    for (const config::Gateway* gateway : profile.mesh.gateway_slots())
      names.push_back(gateway != nullptr ? gateway->name : "");
    return names;
  }
  [[nodiscard]] std::string entry_of(const std::string& gateway) const {
    const std::string text = read_file(mesh.description());
    const size_t start = text.rfind("[[", text.find(gateway));
    return text.substr(start, text.find("[[", start + 2) - start);
  }

  test::LoopbackMesh mesh{{.gateways_per_origin = 3}};
};

TEST_P(SlotsTest, AGatewayKeepsItsSlotWhateverBecomesOfTheOthers) {
  if (GetParam()) {
    for (const auto& folder : std::filesystem::directory_iterator(mesh.profiles()))
      remove(folder.path() / files::kSlots);
    remove(mesh.profiles() / ".authority" / files::kMesh);
  }
  EXPECT_THAT(slots(), ElementsAre("gateway-0", "gateway-1", "gateway-2"));
  const std::string first = entry_of("gateway-0");
  EXPECT_THAT(slots_after({{first, ""}}), ElementsAre("", "gateway-1", "gateway-2"));
  const std::string second = entry_of("gateway-1");
  const std::string third = entry_of("gateway-2");
  EXPECT_THAT(slots_after({{second, third}, {third, second}}), ElementsAre("", "gateway-1", "gateway-2"));
  EXPECT_THAT(slots_after({{second, second + absl::StrReplaceAll(first, {{"gateway-0", "gateway-3"}})}}),
              ElementsAre("gateway-3", "gateway-1", "gateway-2"));
}

INSTANTIATE_TEST_SUITE_P(OfTheFirstRelease, SlotsTest, testing::Bool());

TEST_F(ProvisionTest, ARetiredNameStaysRevokedWhenItIsUsedAgain) {
  const Identity retired = load("site-1").self;
  const Provisioned result = provision_after_replacing("site-1", "site-9");
  EXPECT_THAT(result.issued, ElementsAre("site-9"));
  EXPECT_THAT(result.revoked, ElementsAre("site-1"));
  provision_after_replacing("site-9", "site-1");
  EXPECT_FALSE(load("gateway-0").admits(retired));
  EXPECT_TRUE(load("gateway-0").admits(load("site-1").self));
}

TEST_F(ProvisionTest, AWriterWhoIsDemotedLosesTheOldCertificate) {
  const Identity writer = load("admin").self;
  provision_after_replacing("'writer'", "'reader'");
  EXPECT_FALSE(load("controller-0").admits(writer));
}

TEST_F(ProvisionTest, BadInputChangesNothing) {
  const std::string before = read_file(mesh.profiles() / "site-0/mesh.toml");
  EXPECT_THROW(provision(mesh.description(), mesh.profiles(), {"site-0", "nobody"}), InputError);
  EXPECT_THROW(provision_after_replacing("64512", "0"), InputError);
  EXPECT_EQ(read_file(mesh.profiles() / "site-0/mesh.toml"), before);
  EXPECT_EQ(read_file(mesh.profiles() / "site-0/revoked.txt"), "");
}

}  // namespace
}  // namespace seawall::identity
