// Certificates, keys and revocation lists as `openssl` makes them, against OpenSSL's client and a real
// worker.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "base/error.hpp"
#include "base/process.hpp"
#include "proxy/checks/health.hpp"
#include "proxy/tls/certificates.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
namespace wire = proxy::wire;

/// Holders are named by their files' stem.
class Authorities {
 public:
  Authorities() { shell("{} -x509 -subj /CN=root -keyout root.key -out root.pem", request(kEcdsa)); }

  void issue(std::string_view name, std::string_view issuer, std::string_view extension,
             std::string_view key = kEcdsa) {
    shell(
        "{0} -subj /CN={1} -addext {3} -keyout {1}.key | openssl x509 -req -copy_extensions copy "
        "-CA {2}.pem -CAkey {2}.key -out {1}.pem",
        request(key), name, issuer, extension);
  }

  /// A list of its own, with only that holder.
  std::string revoke(std::string_view name, std::string_view issuer, std::string_view options = "") {
    shell(
        ": >index; printf '[ca]\\ndefault_ca=it\\n[it]\\ndatabase=index\\ndefault_md=sha256\\n' >config; "
        "ca='openssl ca -config config -cert {1}.pem -keyfile {1}.key'; "
        "$ca -revoke {0}.pem; $ca -gencrl -crldays 1 {2} -out list",
        name, issuer, options);
    return read_file(folder_.path() / "list");
  }

  /// Its certificate with OpenSSL's trust settings, and so under the label TRUSTED CERTIFICATE.
  std::string trusted(std::string_view name, std::string_view settings) {
    shell("openssl x509 -in {}.pem -trustout {} -out trusted", name, settings);
    return read_file(file("trusted"));
  }

  /// Its certificate and the last revocation list, in PKCS7.
  std::string bundle(std::string_view name) {
    shell("openssl crl2pkcs7 -in list -certfile {}.pem -out bundle", name);
    return read_file(file("bundle"));
  }

  [[nodiscard]] std::string certificate(const std::string& name) const {
    return read_file(file(name + ".pem"));
  }
  [[nodiscard]] std::string key(const std::string& name) const { return read_file(file(name + ".key")); }
  [[nodiscard]] Path file(const std::string& name) const { return folder_.path() / name; }

  static constexpr std::string_view kEcdsa = "ec -pkeyopt ec_paramgen_curve:P-256";
  static constexpr std::string_view kAuthority = "basicConstraints=CA:TRUE";
  static constexpr std::string_view kHolder = "basicConstraints=CA:FALSE";

 private:
  static std::string request(std::string_view key) {
    return fmt::format("openssl req -nodes -newkey {}", key);
  }

  template <class... Args>
  void shell(fmt::format_string<Args...> script, Args&&... args) {
    run_checked(
        {{"sh", "-ec", "cd \"$0\"; " + fmt::format(script, std::forward<Args>(args)...), folder_.path()}});
  }

  TempDirectory folder_;
};

/// It verifies the server, and resumes its last session where it can.
class Client {
 public:
  explicit Client(const Authorities& authorities) : authorities_(authorities) {
    SSL_CTX_load_verify_file(context(), authorities.file("root.pem").c_str());
    SSL_CTX_set_verify(context(), SSL_VERIFY_PEER, nullptr);
  }

  Client& as(const std::string& name, const std::string& issuer = "root") {
    write_file(authorities_.file("chain"), authorities_.certificate(name) + authorities_.certificate(issuer));
    SSL_CTX_use_certificate_chain_file(context(), authorities_.file("chain").c_str());
    SSL_CTX_use_PrivateKey_file(context(), authorities_.file(name + ".key").c_str(), SSL_FILETYPE_PEM);
    return *this;
  }

  bool is_served_anew(Rig& rig) {
    proxy::TlsSession next(SSL_new(context()));
    if (tls_) {
      SSL_set_shutdown(tls_.get(), SSL_SENT_SHUTDOWN);
      SSL_set_session(next.get(), SSL_get_session(tls_.get()));
    }
    tls_ = std::move(next);
    peer_.emplace(rig.connect());
    SSL_set_fd(tls_.get(), peer_->fd());
    return SSL_connect(tls_.get()) == 1 && is_served();
  }

  bool is_served() {
    constexpr std::string_view kHead = "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n";
    std::string answer(4096, '\0');
    SSL_write(tls_.get(), kHead.data(), kHead.size());
    return SSL_read(tls_.get(), answer.data(), answer.size()) > 0 && answer.starts_with("HTTP/1.1 204");
  }

  [[nodiscard]] bool resumed() const { return SSL_session_reused(tls_.get()) == 1; }
  SSL_CTX* context() { return context_.get(); }

 private:
  const Authorities& authorities_;
  std::unique_ptr<SSL_CTX, proxy::TlsDeleter> context_{SSL_CTX_new(TLS_client_method())};
  std::optional<Peer> peer_;
  proxy::TlsSession tls_;
};

class Certificates : public testing::Test {
 protected:
  Certificates() {
    application.handle(
        [](Peer& peer, const proxy::Answer&) { return peer.send("HTTP/1.1 204 Done\r\n\r\n"); });
    pki.issue("server", "root", "subjectAltName=DNS:*.pay.example,DNS:pay.example,DNS:api.pay.example");
    service.set_certificate(pki.certificate("server"));
    service.set_key(pki.key("server"));
    service.set_ticket_key(std::string(proxy::kTicketKeyBytes, 'k'));
  }

  void trust(Rig& rig, const std::string& client_ca) {
    service.set_client_ca(client_ca);
    rig.set_up(setup);
  }

  /// Whether the application is healthy after it has had that many checks.
  bool is_healthy_after(size_t checks) {
    service.set_health_path("/ready");
    Loop loop;
    proxy::UnconfirmedRequests unconfirmed_requests(loop, setup, 0s);
    const proxy::HealthChecks health(loop, setup, unconfirmed_requests,
                                     [](auto, const auto& decide) { decide(std::make_shared<int>()); });
    EXPECT_TRUE(eventually([&] {
      loop.poll();
      return application.receipts().size() > checks;
    }));
    return health.findings().at(0).healthy;
  }

  void answer_by_host(const std::string& host, int if_known, int otherwise) {
    application.handle([=](Peer& peer, const proxy::Answer& request) {
      return peer.send(answer_text(*request.head.find("Host") == host ? if_known : otherwise, ""));
    });
  }

  Authorities pki;
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  wire::Service& service = *setup.mutable_services(0);
};

TEST_F(Certificates, AreNotShownToAClientThatOffersOnlyCostlyGroups) {
  Rig rig(setup);
  const auto is_served_with = [&](const char* groups) {
    Client client(pki);
    SSL_CTX_set1_groups_list(client.context(), groups);
    return client.is_served_anew(rig);
  };
  for (const char* groups : {"X25519", "P-256", "P-384", "ffdhe8192:P-521:X25519"})
    EXPECT_TRUE(is_served_with(groups)) << groups;
  for (const char* groups : {"ffdhe8192", "P-521"}) EXPECT_FALSE(is_served_with(groups)) << groups;
}

TEST_F(Certificates, ClientsOfEitherKeyTypeGetTheirOwnChain) {
  pki.issue("middle", "root", Authorities::kAuthority);
  pki.issue("rsa", "middle", Authorities::kHolder, "rsa:2048");
  service.set_certificate(pki.certificate("rsa") + pki.certificate("server") + pki.certificate("middle"));
  service.set_key(pki.key("rsa") + pki.key("server"));
  Rig rig(setup);
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    for (const char* signature : {"ECDSA+SHA256", "rsa_pss_rsae_sha256"}) {
      Client client(pki);
      SSL_CTX_set_max_proto_version(client.context(), version);
      SSL_CTX_set1_sigalgs_list(client.context(), signature);
      EXPECT_TRUE(client.is_served_anew(rig)) << signature << " " << version;
    }
  }
}

TEST_F(Certificates, OneThatCouldNeverBeServedIsAnError) {
  pki.issue("other", "root", Authorities::kHolder);
  service.set_certificate(pki.certificate("server") + pki.certificate("other"));
  const auto load = [&] { proxy::client_tls(service); };
  EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr("no key for certificate 2")));
  service.set_key(pki.key("server") + pki.key("other"));
  EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr("two EC keys")));
}

TEST_F(Certificates, ABlockThatWouldBeSkippedIsAnError) {
  const std::string root = pki.certificate("root");
  const std::string list = pki.revoke("server", "root");
  const std::string mark = "\xef\xbb\xbf";
  const auto load = [&] { proxy::client_tls(service); };
  for (const std::string& before : {std::string(" "), "\n" + mark, std::string("text")}) {
    service.set_client_ca(fmt::format("{}{}{}", root, before, list));
    EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr("with nothing before it")));
  }
  service.set_client_ca(root + std::string("0\x82\x01\0\x30", 5));
  EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr("DER or UTF-16")));
  for (const auto& [label, problem] : {std::pair{"CMS", "neither a CERTIFICATE nor an X509 CRL"},
                                       {"CRL", "damaged"},
                                       {"PKCS7", "no bundle"}}) {
    service.set_client_ca(root + fmt::format("-----BEGIN {0}-----\nAAAA\n-----END {0}-----\n", label));
    EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr(problem))) << label;
  }
  const std::string as_saved =
      mark + root + mark + list + "# -----BEGIN CERTIFICATE-----\nsubject=CN=root\n" + '\0';
  service.set_client_ca(as_saved);
  EXPECT_NO_THROW(load());
  EXPECT_EQ(proxy::read_revocation_lists(as_saved, "").size(), 1);
}

TEST_F(Certificates, ABundleAndAListLabelledCrlAreReadAndCount) {
  for (const char* name : {"good", "stolen"}) pki.issue(name, "root", Authorities::kHolder);
  const std::string list = absl::StrReplaceAll(pki.revoke("stolen", "root"), {{"X509 CRL", "CRL"}});
  service.set_certificate(pki.certificate("server") + pki.bundle("server") + list);
  Rig rig(setup);
  for (const std::string& ca : {pki.certificate("root") + list, pki.bundle("root")}) {
    trust(rig, ca);
    EXPECT_TRUE(Client(pki).as("good").is_served_anew(rig));
    EXPECT_FALSE(Client(pki).as("stolen").is_served_anew(rig));
  }
}

TEST_F(Certificates, OneWithTrustSettingsIsReadAndTheyCount) {
  pki.issue("good", "root", Authorities::kHolder);
  service.set_certificate(pki.certificate("server") + pki.trusted("root", ""));
  Rig rig(setup);
  trust(rig, pki.trusted("root", "-addtrust clientAuth"));
  EXPECT_TRUE(Client(pki).as("good").is_served_anew(rig));
  trust(rig, pki.trusted("root", "-addreject clientAuth"));
  EXPECT_FALSE(Client(pki).as("good").is_served_anew(rig));
}

TEST_F(Certificates, ARevokedClientIsRefusedEvenByAStaleListAndSoAreThoseOfARevokedAuthority) {
  for (const char* name : {"kept", "lost"}) pki.issue(name, "root", Authorities::kAuthority);
  for (const char* name : {"good", "stolen"}) pki.issue(name, "root", Authorities::kHolder);
  pki.issue("under-kept", "kept", Authorities::kHolder);
  pki.issue("under-lost", "lost", Authorities::kHolder);
  service.set_client_ca(
      pki.revoke("stolen", "root", "-crl_lastupdate 20200101000000Z -crl_nextupdate 20200102000000Z") +
      pki.certificate("root") + pki.revoke("lost", "root"));
  Rig rig(setup);
  EXPECT_TRUE(Client(pki).as("good").is_served_anew(rig));
  EXPECT_TRUE(Client(pki).as("under-kept", "kept").is_served_anew(rig));
  EXPECT_FALSE(Client(pki).as("stolen").is_served_anew(rig));
  EXPECT_FALSE(Client(pki).as("under-lost", "lost").is_served_anew(rig));
  EXPECT_EQ(application.receipts().size(), 2);
}

TEST_F(Certificates, ARevocationReachesOpenAndResumedSessionsAndSparesTheOthers) {
  pki.issue("middle", "root", Authorities::kAuthority);
  for (const char* name : {"good", "stolen"}) pki.issue(name, "middle", Authorities::kHolder);
  Rig rig(setup);
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    trust(rig, pki.certificate("root"));
    Client good(pki);
    Client thief(pki);
    for (Client* client : {&good.as("good", "middle"), &thief.as("stolen", "middle")}) {
      SSL_CTX_set_max_proto_version(client->context(), version);
      ASSERT_TRUE(client->is_served_anew(rig));
      ASSERT_TRUE(client->is_served_anew(rig));
      ASSERT_TRUE(client->resumed());
    }
    trust(rig, pki.certificate("root") + pki.revoke("stolen", "middle"));
    ASSERT_FALSE(Client(pki).as("stolen", "middle").is_served_anew(rig));
    EXPECT_TRUE(good.is_served());
    EXPECT_FALSE(thief.is_served());
    EXPECT_TRUE(good.is_served_anew(rig) && good.resumed());  // the thief's ticket can be opened too
    EXPECT_FALSE(thief.is_served_anew(rig));
  }
}

TEST_F(Certificates, AHealthCheckFindsTheNameThatTheApplicationKnows) {
  answer_by_host("api.pay.example", 200, 404);
  EXPECT_TRUE(is_healthy_after(4));
}

TEST_F(Certificates, AnApplicationThatKnowsNoNameOfOursIsNotSickForThat) {
  answer_by_host("eu.pay.example", 200, 400);
  EXPECT_TRUE(is_healthy_after(4));
}

TEST_F(Certificates, AnApplicationThatFailsUnderItsOwnNameIsSick) {
  answer_by_host("api.pay.example", 503, 400);
  EXPECT_FALSE(is_healthy_after(4));
}

TEST_F(Certificates, AHealthCheckWaitsForTheAnswerBehindEarlyHints) {
  application.handle([](Peer& peer, const proxy::Answer&) {
    return peer.send("HTTP/1.1 103 Early Hints\r\n\r\n") &&
           peer.send("HTTP/1.1 103 Early Hints\r\n\r\n" + answer_text(200, ""));
  });
  EXPECT_TRUE(is_healthy_after(2));
}

TEST_F(Certificates, AHealthCheckUsesTheHostThatIsSet) {
  service.set_health_host("eu.pay.example");
  answer_by_host("eu.pay.example", 403, 200);
  EXPECT_FALSE(is_healthy_after(2));
}

}  // namespace
}  // namespace seawall::test
