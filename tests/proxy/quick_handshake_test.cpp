// Our handshake against OpenSSL's client, and beside OpenSSL's server, in memory.
#include "proxy/tls/quick_handshake.hpp"

#include <absl/strings/escaping.h>

#include "base/process.hpp"
#include "proxy/tls/wire.hpp"
#include "tests/proxy/tls_ends.hpp"

namespace seawall::proxy {
namespace {

using Step = Handshake::Step;
using Content = Records::Content;

class QuickHandshakes : public testing::Test {
 protected:
  QuickHandshakes() {
    SSL_CTX_set1_groups_list(clients.get(), "X25519:P-256");
    SSL_CTX_set_keylog_callback(clients.get(), [](const SSL*, const char* text) {
      const std::string line = text;
      if (line.starts_with("CLIENT_HANDSHAKE_TRAFFIC_SECRET "))
        std::ranges::copy(absl::HexStringToBytes(line.substr(line.rfind(' ') + 1)), clients_secret.begin());
    });
  }

  static TlsContext context_with(char ticket_key, const std::string& client_ca = "") {
    return TlsContext::for_clients(own_identity().certificate, own_identity().key, client_ca,
                                   std::string(kTicketKeyBytes, ticket_key));
  }

  /// It has written its hello.
  Theirs client(const std::function<void(SSL*)>& adjust = [](SSL*) {}) const {
    Theirs made(TlsSession(SSL_new(clients.get())));
    SSL_set_connect_state(made.ssl());
    adjust(made.ssl());
    made.receive("");
    return made;
  }

  Theirs client_after(const Theirs& earlier) const {
    const identity::Owned<SSL_SESSION, SSL_SESSION_free> copy(
        SSL_SESSION_dup(SSL_get_session(earlier.ssl())));
    SSL_SESSION_set_timeout(copy.get(), 3600);
    return client([&](SSL* it) { SSL_set_session(it, copy.get()); });
  }

  static bool is_quick(const TlsContext& server, const Theirs& peer) {
    char* bytes = nullptr;
    const long size = BIO_get_mem_data(SSL_get_wbio(peer.ssl()), &bytes);
    const auto hello = UsualHello::parse(std::string_view(bytes, size));
    std::string out;
    return hello && server.answer(*hello, out) != nullptr;
  }

  bool converses(auto server, Theirs& peer) {
    Ours ours(std::move(server));
    talk(peer, ours, random);
    if (!ours.records) return false;
    peer.send("question");
    ours.send("answer");
    talk(peer, ours, random);
    return ours.data == "question" && peer.data == "answer";
  }

  /// Gives the server what `reseal` makes of the client's Finished, under the client's real keys.
  Step finish_with(const std::function<void(Records&, std::string, std::string&)>& reseal) {
    Theirs peer = client();
    Ours ours(context);
    ours.receive(peer.take_output());
    peer.receive(ours.take_output());
    const Records::Secrets secrets{.client = clients_secret};
    constexpr size_t kChangeCipherSpecBytes = 6;
    std::string finished;
    EXPECT_EQ(Records({.is_tls13 = true, .is_server = true}, secrets)
                  .open(peer.take_output().substr(kChangeCipherSpecBytes), finished),
              Content::handshake);
    Records as_client({.is_tls13 = true}, secrets);
    std::string flight;
    reseal(as_client, finished, flight);
    std::string_view bytes = flight;
    return ours.handshake.advance(bytes, ours.out);
  }

  static inline CipherSuite::Secret clients_secret;
  identity::TlsContext clients{SSL_CTX_new(TLS_client_method())};
  TlsContext context = context_with('k');
  Random random{1};
};

TEST_F(QuickHandshakes, SettleWhatOpenSslWouldHave) {
  for (const char* suites : {"TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256",
                             "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256"}) {
    for (const bool minds_middleboxes : {false, true}) {
      const auto adjust = [&](SSL* it) {
        SSL_set_ciphersuites(it, suites);
        SSL_set_tlsext_host_name(it, "pay.example");
        SSL_set_alpn_protos(it, as_bytes("\2h2\10http/1.1").data(), 12);
        if (!minds_middleboxes) SSL_clear_options(it, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
      };
      Theirs one = client(adjust);
      Theirs other = client(adjust);
      EXPECT_TRUE(is_quick(context, one));
      ASSERT_TRUE(converses(context, one));
      ASSERT_TRUE(converses(context.new_session(), other));
      EXPECT_STREQ(SSL_get_cipher(one.ssl()), SSL_get_cipher(other.ssl()));
      const unsigned char* protocol = nullptr;
      unsigned size = 0;
      SSL_get0_alpn_selected(one.ssl(), &protocol, &size);
      EXPECT_EQ(as_text({protocol, size}), "http/1.1");
    }
  }
}

TEST_F(QuickHandshakes, SignWithRsa) {
  const TempDirectory folder;
  const Path file = folder.path() / "pem";
  run_checked({{"openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=a", "-keyout", file,
                "-out", file}});
  const auto rsa =
      TlsContext::for_clients(read_file(file), read_file(file), "", std::string(kTicketKeyBytes, 'k'));
  for (int i = 0; i < 2; ++i) {
    Theirs peer = client();
    EXPECT_TRUE(is_quick(rsa, peer));
    EXPECT_TRUE(converses(rsa, peer));
  }
}

TEST_F(QuickHandshakes, LeaveOtherHellosToOpenSsl) {
  const std::vector<std::function<void(SSL*)>> oddities = {
      [](SSL* it) { SSL_set_max_proto_version(it, TLS1_2_VERSION); },
      [](SSL* it) { SSL_set1_groups_list(it, "P-256:X25519"); },
      [](SSL* it) { SSL_set1_groups_list(it, "X448:X25519"); },
      [](SSL* it) { SSL_set_ciphersuites(it, "TLS_AES_256_GCM_SHA384"); },
      [](SSL* it) { SSL_set_tlsext_max_fragment_length(it, TLSEXT_max_fragment_length_512); },
      [](SSL* it) { SSL_set_alpn_protos(it, as_bytes("\10http/1.0").data(), 9); }};
  for (const auto& oddity : oddities) {
    Theirs peer = client(oddity);
    EXPECT_FALSE(is_quick(context, peer));
    EXPECT_TRUE(converses(context, peer));
  }
}

TEST_F(QuickHandshakes, NeverLetInAClientThatNeedsACertificate) {
  const TlsContext strict = context_with('k', own_identity().certificate);
  Theirs earlier = client();
  ASSERT_TRUE(converses(context, earlier));
  for (const bool has_ticket : {false, true}) {
    Theirs peer = has_ticket ? client_after(earlier) : client();
    EXPECT_FALSE(converses(strict, peer));
  }
}

TEST_F(QuickHandshakes, ShareTheirTicketsWithOpenSsl) {
  Theirs peer = client();
  ASSERT_TRUE(converses(context, peer));
  for (const bool by_library : {false, true, false, false}) {
    peer = client_after(peer);
    EXPECT_TRUE(is_quick(context, peer));
    ASSERT_TRUE(by_library ? converses(context.new_session(), peer) : converses(context, peer));
    EXPECT_EQ(SSL_session_reused(peer.ssl()), 1);
  }
}

TEST_F(QuickHandshakes, ResumeOnlyWithAKnownKey) {
  Theirs earlier = client();
  ASSERT_TRUE(converses(context_with('o'), earlier));
  for (const bool is_known : {false, true}) {
    if (is_known) context.accept_tickets({std::string(kTicketKeyBytes, 'o')});
    Theirs peer = client_after(earlier);
    ASSERT_TRUE(converses(context, peer));
    EXPECT_EQ(SSL_session_reused(peer.ssl()), is_known);
  }
}

TEST_F(QuickHandshakes, ResumeOnlyWithinATicketsLife) {
  for (Duration age : {kTicketLifetime - 5min, kTicketLifetime + 5min}) {
    TlsSession issuer = context_with('k').new_session();
    const auto backdate = [](SSL* it, void* by) -> int {
      SSL_SESSION_set_time(SSL_get_session(it), std::time(nullptr) - *static_cast<Duration*>(by) / 1s);
      return 1;
    };
    SSL_CTX_set_session_ticket_cb(SSL_get_SSL_CTX(issuer.get()), backdate, nullptr, &age);
    Theirs earlier = client();
    ASSERT_TRUE(converses(std::move(issuer), earlier));
    Theirs peer = client_after(earlier);
    ASSERT_TRUE(converses(context, peer));
    EXPECT_EQ(SSL_session_reused(peer.ssl()), age < kTicketLifetime);
  }
}

TEST_F(QuickHandshakes, NeverEndAfterAnyByteOfTheHelloHasChanged) {
  Theirs earlier = client();
  ASSERT_TRUE(converses(context, earlier));
  const size_t size = client_after(earlier).take_output().size();
  for (size_t at = SSL3_RT_HEADER_LENGTH; at < size; ++at) {
    Theirs peer = client_after(earlier);
    std::string hello = peer.take_output();
    hello[at] = static_cast<char>(hello[at] ^ 1 << random.below(8));
    Ours ours(context);
    ours.receive(hello);
    const bool is_in_binder = at >= size - KeySchedule::kHashBytes;
    if (is_in_binder) EXPECT_TRUE(ours.out.starts_with(SSL3_RT_ALERT)) << at;
    talk(ours, peer, random);
    ASSERT_FALSE(ours.records) << at;
  }
}

TEST_F(QuickHandshakes, RefuseAShareOfLowOrder) {
  std::string hello = client().take_output();
  const std::string_view share = UsualHello::parse(hello).value().share;
  hello.replace(share.data() - hello.data(), share.size(), share.size(), '\0');
  Ours ours(context);
  ours.receive(hello);
  EXPECT_TRUE(ours.out.starts_with(SSL3_RT_ALERT));
}

TEST_F(QuickHandshakes, AnswerAReplayedHelloWithAFreshShare) {
  Theirs peer = client();
  const std::string hello = peer.take_output();
  Ours first(context);
  Ours second(context);
  first.receive(hello);
  second.receive(hello);
  const size_t share = first.out.find(std::string_view("\0\x33\0\x24\0\x1d\0\x20", 8)) + 8;
  EXPECT_NE(first.out.substr(share, UsualHello::kShareBytes),
            second.out.substr(share, UsualHello::kShareBytes));
  peer.receive(first.out);
  second.receive(peer.take_output());
  EXPECT_FALSE(second.records);
}

TEST_F(QuickHandshakes, EndOnlyAtTheExactFinished) {
  const auto after = [this](Content type, auto change) {
    return finish_with([&](Records& keys, const std::string& finished, std::string& out) {
      for (const std::string& part : change(finished)) keys.seal(type, part, out);
    });
  };
  using Parts = std::vector<std::string>;
  const auto in_two = [](const std::string& it) { return Parts{it.substr(0, 3), it.substr(3)}; };
  const auto damaged = [](std::string it) { return ++it.back(), Parts{it}; };
  EXPECT_EQ(after(Content::handshake, in_two), Step::done);
  EXPECT_EQ(after(Content::data, in_two), Step::failed);
  EXPECT_EQ(after(Content::alert, in_two), Step::failed);
  EXPECT_EQ(after(Content::handshake, damaged), Step::failed);
  EXPECT_EQ(after(Content::handshake, [](const std::string& it) { return Parts{it + it}; }), Step::failed);
  EXPECT_EQ(after(Content::handshake, [](const std::string& it) { return Parts{"", it}; }), Step::failed);
  EXPECT_EQ(after(Content::handshake, [](const std::string& it) { return Parts{it.substr(0, 35)}; }),
            Step::needs_input);
  const auto in_plain = [](Records&, const std::string& it, std::string& out) {
    out = "\x16\3\3" + wire_vector(it, 2);
  };
  EXPECT_EQ(finish_with(in_plain), Step::failed);
}

}  // namespace
}  // namespace seawall::proxy
