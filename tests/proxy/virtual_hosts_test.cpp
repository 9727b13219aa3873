#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "proxy/tls/hello_reader.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Io;

const Identity& identity_of(const std::string& name) {
  static std::map<std::string, Identity> made;
  return made.try_emplace(name, name).first->second;
}

/// "pay" has pay.example and is the rig's way in. "shop" has shop.example and *.shop.example.
class VirtualHosts : public testing::Test {
 protected:
  VirtualHosts() {
    pay.handle([](Peer& peer, const auto&) { return peer.send(answer_text(200, "pay")); });
    shop.handle([](Peer& peer, const auto&) { return peer.send(answer_text(200, "shop")); });
    setup.mutable_services(0)->add_hosts("pay.example");
    proxy::wire::Service& second = *setup.add_services() = plain_setup({shop.endpoint()}).services(0);
    second.set_name("shop");
    second.add_hosts("shop.example");
    second.add_hosts("*.shop.example");
    rig.set_up(setup);
  }

  void add_certificates() {
    for (proxy::wire::Service& service : *setup.mutable_services()) {
      service.set_certificate(identity_of(service.name()).certificate);
      service.set_key(identity_of(service.name()).key);
      service.set_ticket_key(std::string(proxy::kTicketKeyBytes, service.name()[0]));
    }
    rig.set_up(setup);
  }

  Peer connect(const std::string& server_name, const Identity* own = nullptr) {
    Peer client = rig.connect();
    EXPECT_TRUE(client.connect_tls(own, server_name)) << server_name;
    return client;
  }

  /// Who answered.
  static std::string get(Peer& client, std::string_view host, std::string_view target = "/") {
    const auto answer = client.ask(fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\n\r\n", target, host));
    if (!answer) return "nobody";
    const std::string* status = answer->head.find("Seawall-Status");
    return status != nullptr ? *status : answer->body;
  }
  static std::string get(Peer&& client, std::string_view host, std::string_view target = "/") {
    return get(client, host, target);
  }

  Application pay;
  Application shop;
  proxy::wire::Setup setup = plain_setup({pay.endpoint()});
  Rig rig{setup};
};

TEST_F(VirtualHosts, WithoutTlsEachRequestGoesByItsHost) {
  Peer client = rig.connect();
  for (const char* host : {"shop.example", "SHOP.Example.:443", "eu.shop.example"}) {
    EXPECT_EQ(get(client, host), "shop");
    EXPECT_EQ(get(client, "pay.example"), "pay");
  }
  EXPECT_EQ(get(client, "pay.example", "http://shop.example/x"), "shop");
  for (const char* host : {"other.example", "a.eu.shop.example", ".shop.example", "192.0.2.1", "[::1]:80"})
    EXPECT_EQ(get(rig.connect(), host), "misdirected") << host;
}

TEST_F(VirtualHosts, TheServerNameChoosesAndTheHostMustAgree) {
  add_certificates();
  EXPECT_EQ(connect("Pay.Example").peer_subject(), "CN=pay");
  Peer client = connect("eu.shop.example");
  EXPECT_EQ(client.peer_subject(), "CN=shop");
  EXPECT_EQ(get(client, "shop.example"), "shop");
  EXPECT_EQ(get(client, "pay.example"), "misdirected");
  EXPECT_EQ(get(connect("shop.example"), "shop.example", "https://pay.example/"), "misdirected");
  EXPECT_THAT(pay.receipts(), testing::IsEmpty());
  for (const char* name : {"other.example", ""}) EXPECT_FALSE(rig.connect().connect_tls(nullptr, name));
}

TEST_F(VirtualHosts, AServiceWithoutHostsGetsTheRest) {
  setup.mutable_services(0)->clear_hosts();
  add_certificates();
  for (const char* name : {"other.example", ""}) EXPECT_EQ(get(connect(name), "192.0.2.1"), "pay");
  EXPECT_EQ(get(connect(""), "shop.example"), "misdirected");
  EXPECT_EQ(get(connect("shop.example"), "other.example"), "misdirected");
}

TEST_F(VirtualHosts, OnlyItsOwnClientsNeedACertificate) {
  const Identity& merchant = identity_of("merchant");
  setup.mutable_services(1)->set_client_ca(merchant.certificate);
  add_certificates();
  EXPECT_EQ(get(connect("pay.example"), "pay.example"), "pay");
  EXPECT_EQ(get(connect("shop.example"), "shop.example"), "nobody");
  EXPECT_EQ(get(connect("pay.example"), "shop.example"), "misdirected");
  EXPECT_EQ(get(connect("shop.example", &merchant), "shop.example"), "shop");
}

TEST_F(VirtualHosts, AReloadTakesANameFromOpenConnections) {
  add_certificates();
  proxy::wire::Setup earlier = setup;
  earlier.mutable_services()->RemoveLast();
  earlier.mutable_services(0)->clear_hosts();
  rig.set_up(earlier);
  Peer client = connect("shop.example");
  EXPECT_EQ(get(client, "shop.example"), "pay");
  Peer other = connect("pay.example");
  EXPECT_EQ(get(other, "shop.example"), "pay");
  rig.set_up(setup);
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(get(connect("shop.example"), "shop.example"), "shop");
  EXPECT_EQ(get(other, "pay.example"), "pay");
  EXPECT_EQ(get(other, "shop.example"), "misdirected");
}

TEST_F(VirtualHosts, ANewClientCaEndsOnlyItsOwnServicesConnections) {
  add_certificates();
  Peer payer = connect("pay.example");
  Peer shopper = connect("shop.example");
  EXPECT_EQ(get(shopper, "shop.example"), "shop");
  setup.mutable_services(1)->set_client_ca(identity_of("merchant").certificate);
  rig.set_up(setup);
  EXPECT_EQ(get(shopper, "shop.example"), "nobody");
  EXPECT_EQ(get(payer, "pay.example"), "pay");
}

TEST_F(VirtualHosts, RemovingAServiceSparesTheOthersAtItsAddress) {
  Peer unused = rig.connect();
  Peer beginning = rig.connect();
  beginning.send("GET / HTTP/1.1\r\n");
  Peer sending = rig.connect();
  sending.send("POST / HTTP/1.1\r\nHost: shop.example\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
  ASSERT_EQ(sending.receive(), Io::done);
  sending.input = {};
  setup.mutable_services()->DeleteSubrange(0, 1);
  rig.set_up(setup);
  EXPECT_EQ(get(unused, "shop.example"), "shop");
  EXPECT_EQ(beginning.ask("Host: shop.example\r\n\r\n").value().body, "shop");
  EXPECT_EQ(sending.ask("x").value().body, "shop");
}

TEST_F(VirtualHosts, ATicketResumesOnlyAtItsOwnService) {
  add_certificates();
  const std::unique_ptr<SSL_CTX, proxy::TlsDeleter> context(SSL_CTX_new(TLS_client_method()));
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    SSL_CTX_set_max_proto_version(context.get(), version);
    const auto visit = [&](const std::string& name, SSL* earlier) {
      const Peer client = rig.connect();
      proxy::TlsSession session(SSL_new(context.get()));
      SSL_set_fd(session.get(), client.fd());
      SSL_set_tlsext_host_name(session.get(), name.c_str());
      if (earlier != nullptr) SSL_set_session(session.get(), SSL_get_session(earlier));
      EXPECT_EQ(SSL_connect(session.get()), 1);
      std::string text = "GET / HTTP/1.1\r\nHost: " + name + "\r\n\r\n";
      SSL_write(session.get(), text.data(), static_cast<int>(text.size()));
      EXPECT_GT(SSL_read(session.get(), text.data(), 1), 0);  // the ticket has come by then
      SSL_shutdown(session.get());
      return session;
    };
    EXPECT_EQ(SSL_session_reused(visit("shop.example", visit("shop.example", nullptr).get()).get()), 1);
    EXPECT_EQ(SSL_session_reused(visit("pay.example", visit("shop.example", nullptr).get()).get()), 0);
  }
}

TEST_F(VirtualHosts, AWebSocketGoesByName) {
  add_certificates();
  const std::string upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\n\r\n";
  shop.handle([upgrade](Peer& peer, const auto&) {
    peer.send("HTTP/1.1 101 Switching Protocols\r\n" + upgrade);
    while (peer.receive() == Io::done) peer.send(std::exchange(peer.input, {}).view());
    return false;
  });
  Peer client = connect("shop.example");
  ASSERT_EQ(client.ask("GET / HTTP/1.1\r\nHost: shop.example\r\n" + upgrade).value().head.status, 101);
  client.send("\x81\x02hi");
  client.finish_sending();
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(client.input.view(), "\x81\x02hi");
}

TEST(HelloReader, FindsTheNameInRecordsOfOneByte) {
  const auto context = proxy::TlsContext::for_application("shop.example", identity_of("shop").certificate);
  const proxy::TlsSession client = context.new_session();
  SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(client.get());
  std::string hello(4096, '\0');
  hello.resize(BIO_read(SSL_get_wbio(client.get()), hello.data(), static_cast<int>(hello.size())));
  proxy::HelloReader reader;
  for (const char byte : hello.substr(5)) {
    ASSERT_TRUE(reader.needs_input());
    reader.feed(hello.substr(0, 3) + '\0' + '\1');
    reader.feed({&byte, 1});
  }
  EXPECT_FALSE(reader.needs_input());
  EXPECT_EQ(reader.server_name(), "shop.example");

  proxy::HelloReader other;
  other.feed("GET / HTTP/1.1\r\n");
  EXPECT_FALSE(other.needs_input() || other.server_name());
}

}  // namespace
}  // namespace seawall::test
