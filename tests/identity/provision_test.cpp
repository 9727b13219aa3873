#include "identity/provision.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <openssl/conf.h>

#include "identity/profile.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::identity {
namespace {

using testing::ElementsAre;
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
