#include <openssl/ssl.h>

#include "identity/openssl.hpp"
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using Ticket = identity::Owned<SSL_SESSION, SSL_SESSION_free>;

class Tickets : public Origins, public testing::WithParamInterface<int> {
 protected:
  Tickets() {
    const Identity service("pay.example");
    write_file(file, service.certificate + service.key);
    SSL_CTX_set_max_proto_version(context.get(), GetParam());
  }

  /// Connects and closes. Returns the ticket that it got, and whether `offered` was taken.
  std::pair<Ticket, bool> visit(int gateway, size_t shard, const Ticket& offered) {
    const Peer peer = connect(gateway, 0, shard);
    const proxy::TlsSession tls(SSL_new(context.get()));
    const Ticket copy(offered ? SSL_SESSION_dup(offered.get()) : nullptr);  // OpenSSL uses each once
    SSL_set_session(tls.get(), copy.get());
    SSL_set_fd(tls.get(), peer.fd());
    EXPECT_EQ(SSL_connect(tls.get()), 1);
    SSL_shutdown(tls.get());
    char byte = 0;
    EXPECT_EQ(SSL_get_error(tls.get(), SSL_read(tls.get(), &byte, 1)), SSL_ERROR_ZERO_RETURN);
    return {Ticket(SSL_get1_session(tls.get())), SSL_session_reused(tls.get()) == 1};
  }

  bool comes_to_resume(int gateway, size_t shard, const Ticket& ticket) {
    for (int tries = 0; tries < 100; ++tries) {
      if (visit(gateway, shard, ticket).second) return true;
      run_until(nodes, [] { return false; }, 200ms);
    }
    return false;
  }

  TempDirectory folder;
  Path file = folder.path() / "service.pem";
  identity::TlsContext context{SSL_CTX_new(TLS_client_method())};
};

TEST_P(Tickets, ASessionResumesAtEveryShardOfEveryGatewayAlsoAfterAReload) {
  start_apart(1000, "", [&](std::string& text) {
    replace_first(text, "port = 80", fmt::format("certificate = '{0}', key = '{0}'", file.string()));
  });
  const auto [first, resumed] = visit(0, 0, nullptr);
  ASSERT_FALSE(resumed);
  for (int gateway = 0; gateway < 3; ++gateway) {
    for (size_t shard = 0; shard < 2; ++shard) EXPECT_TRUE(comes_to_resume(gateway, shard, first));
  }

  const auto key_name = [](const Ticket& ticket) {
    const unsigned char* bytes = nullptr;
    size_t size = 0;
    SSL_SESSION_get0_ticket(ticket.get(), &bytes, &size);
    return std::string(bytes, bytes + std::min<size_t>(size, 16));
  };
  ASSERT_EQ(meanwhile([&] { return run({mesh->command("gateway-0", {"reload"})}); }).exit_code, 0);
  Ticket second;
  for (int tries = 0; tries < 100 && (!second || key_name(second) == key_name(first)); ++tries)
    second = visit(0, 0, nullptr).first;
  ASSERT_NE(key_name(second), key_name(first));
  EXPECT_TRUE(comes_to_resume(2, 1, second));
  EXPECT_TRUE(visit(2, 1, first).second);
  EXPECT_TRUE(visit(0, 0, first).second);
}

INSTANTIATE_TEST_SUITE_P(All, Tickets, testing::Values(TLS1_2_VERSION, TLS1_3_VERSION));

}  // namespace
}  // namespace seawall::test
