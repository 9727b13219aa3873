// Our record layer against OpenSSL's, in memory: at either end, in both versions and with every cipher.
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/random.hpp"
#include "proxy/tls/layer.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::proxy {
namespace {

using Content = Records::Content;
using Reading = Records::Reading;
using namespace std::string_literals;

const test::Identity& identity() {
  static const test::Identity made("pay.example");
  return made;
}

TlsSession new_session(bool is_server, const std::string& cipher) {
  TlsSession session = (is_server ? TlsContext::for_clients(identity().certificate, identity().key, "",
                                                            std::string(kTicketKeyBytes, 'k'))
                                  : TlsContext::for_application("pay.example", identity().certificate))
                           .new_session();
  const bool is_tls13 = cipher.starts_with("TLS_");
  SSL_set_max_proto_version(session.get(), is_tls13 ? TLS1_3_VERSION : TLS1_2_VERSION);
  EXPECT_EQ((is_tls13 ? SSL_set_ciphersuites : SSL_set_cipher_list)(session.get(), cipher.c_str()), 1);
  return session;
}

/// An end that leaves everything to the library.
struct Theirs {
  explicit Theirs(TlsSession made) : session(std::move(made)) {
    SSL_set_bio(ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }

  SSL* ssl() const { return session.get(); }

  void receive(std::string_view bytes) {
    BIO_write(SSL_get_rbio(ssl()), bytes.data(), bytes.size());
    std::array<char, 20'000> part;
    while (reading == Reading::open) {
      ERR_clear_error();
      const int count = SSL_read(ssl(), part.data(), part.size());
      const int error = SSL_get_error(ssl(), count);
      if (error == SSL_ERROR_WANT_READ) return;
      if (count > 0) data.append(part.data(), count);
      if (count <= 0) reading = error == SSL_ERROR_ZERO_RETURN ? Reading::closed : Reading::failed;
      reason = ERR_GET_REASON(ERR_peek_error());
    }
  }
  void send(std::string_view bytes) const {
    EXPECT_EQ(SSL_write(ssl(), bytes.data(), bytes.size()), bytes.size());
  }
  std::string take_output() const {
    std::string out(BIO_ctrl_pending(SSL_get_wbio(ssl())), '\0');
    BIO_read(SSL_get_wbio(ssl()), out.data(), out.size());
    return out;
  }

  TlsSession session;
  std::string data;
  Reading reading = Reading::open;
  int reason = 0;
};

struct Ours {
  explicit Ours(TlsSession session) : handshake(std::move(session)) {}

  void receive(std::string_view bytes) {
    std::string_view rest = unread.append(bytes);
    if (!records && handshake.advance(rest, out) == Handshake::Step::done) {
      Records::Terms terms = handshake.terms();
      terms.bytes_per_key = bytes_per_key;
      records.emplace(terms, handshake.secrets());
    }
    if (records) records->receive(rest, data, out);
    unread = std::string(rest);
  }
  void send(std::string_view bytes) { EXPECT_TRUE(records->send(bytes, out)); }
  std::string take_output() { return std::exchange(out, {}); }

  Handshake handshake;
  std::uint64_t bytes_per_key = Records::kBytesPerKey;
  std::optional<Records> records;
  std::string unread;
  std::string data;
  std::string out;
};

/// Delivers what both have to say, cut at random.
void talk(auto& one, auto& other, Random& random) {
  const auto deliver = [&](auto& from, auto& to) {
    const std::string bytes = from.take_output();
    size_t at = 0;
    do {
      const size_t size = 1 + random() % (random() % 2 == 0 ? 9 : 40'000);
      to.receive(std::string_view(bytes).substr(at, size));
      at += size;
    } while (at < bytes.size());
  };
  for (int flight = 0; flight < 4; ++flight) {
    deliver(one, other);
    deliver(other, one);
  }
}

class TlsRecords : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  static const std::string& cipher() { return std::get<0>(GetParam()); }
  static bool is_server() { return std::get<1>(GetParam()); }
  static bool is_tls13() { return cipher().starts_with("TLS_"); }
  void talk() { proxy::talk(ours, theirs, random); }
  std::string some_bytes() {
    constexpr std::array kSizes = {1, 2, 15, 16, 17, 600, 16'383, 16'384, 16'385, 70'000};
    std::string bytes(kSizes[random() % kSizes.size()], '\0');
    for (char& byte : bytes) byte = random() % 2 == 0 ? '\0' : static_cast<char>(random());
    return bytes;
  }

  Random random{1};
  Ours ours{new_session(is_server(), cipher())};
  Theirs theirs{new_session(!is_server(), cipher())};
};

TEST_P(TlsRecords, DataCrossesBothWaysThroughPaddingAndKeyUpdates) {
  talk();
  for (int round = 0; round < 100; ++round) {
    SSL_set_block_padding(theirs.ssl(), random() % 2 == 0 ? 0 : random() % 3000);
    if (is_tls13() && random() % 4 == 0) ASSERT_EQ(SSL_key_update(theirs.ssl(), random() % 2), 1);
    const std::string up = some_bytes();
    const std::string down = some_bytes();
    theirs.send(up);
    ours.send(down);
    talk();
    ASSERT_EQ(std::exchange(ours.data, {}), up);
    ASSERT_EQ(std::exchange(theirs.data, {}), down);
  }
  SSL_shutdown(theirs.ssl());
  talk();
  EXPECT_EQ(ours.records->reading(), Reading::closed);
  ours.records->close(ours.out);
  EXPECT_FALSE(ours.records->send("late", ours.out));
  talk();
  EXPECT_EQ(theirs.reading, Reading::closed);
}

TEST_P(TlsRecords, AKeyIsReplacedOrRetiredAtItsLimitAndOnRequest) {
  static int updates;
  updates = 0;
  SSL_set_msg_callback(theirs.ssl(), [](int is_sent, int, int kind, const void* bytes, size_t, SSL*, void*) {
    updates +=
        is_sent == 0 && kind == SSL3_RT_HANDSHAKE && *static_cast<const char*>(bytes) == SSL3_MT_KEY_UPDATE;
  });
  ours.bytes_per_key = 10'000;
  talk();
  const std::string part(1000, 'x');
  size_t parts = 0;
  while (parts < 55 && ours.records->send(part, ours.out)) ++parts;
  talk();
  EXPECT_EQ(theirs.data.size(), parts * part.size());
  EXPECT_EQ(parts, is_tls13()
                       ? 55
                       : 30 - (ours.records->terms().suite != CipherSuite::Id::chacha20_poly1305_sha256));
  EXPECT_EQ(updates, is_tls13() ? 5 : 0);
  EXPECT_EQ(ours.records->is_worn(), !is_tls13());
  if (!is_tls13()) return;
  SSL_key_update(theirs.ssl(), SSL_KEY_UPDATE_REQUESTED);
  theirs.send("a");
  talk();
  ours.send("b");
  talk();
  EXPECT_EQ(updates, 6);
  EXPECT_TRUE(theirs.data.ends_with("xb"));
}

TEST_P(TlsRecords, ASmallerFragmentIsKeptTo) {
  if (!is_server()) return;
  SSL_set_tlsext_max_fragment_length(theirs.ssl(), TLSEXT_max_fragment_length_512);
  talk();
  ours.send(std::string(5000, 'x'));
  EXPECT_GE(ours.out.size(), 5000 + 10 * 21);
  talk();
  EXPECT_EQ(theirs.data, std::string(5000, 'x'));
}

TEST_P(TlsRecords, NoChangedRepeatedOrSkippedRecordIsAccepted) {
  talk();
  theirs.send("first");
  const std::string first = theirs.take_output();
  theirs.send("second");
  const std::string second = theirs.take_output();
  const auto read = [&](const std::string& text) {
    Records copy = *ours.records;
    std::string_view bytes = text;
    std::string data;
    copy.receive(bytes, data, ours.out);
    return data + (copy.reading() == Reading::failed ? "!" : "");
  };
  EXPECT_EQ(read(first + second), "firstsecond");
  EXPECT_EQ(read(first + first), "first!");
  EXPECT_EQ(read(second), "!");
  for (size_t bit = 0; bit < 8 * second.size(); ++bit) {
    std::string changed = second;
    changed[bit / 8] ^= 1 << bit % 8;
    ASSERT_EQ(read(first + changed + std::string(20'000, '\0')), "first!") << bit;
  }

  ours.receive(second);
  ours.records->close(ours.out);
  talk();
  EXPECT_EQ(theirs.reason, SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(TlsRecords, RenegotiationIsDeclined) {
  if (is_tls13()) return;
  talk();
  SSL_clear_options(theirs.ssl(), SSL_OP_NO_RENEGOTIATION);
  ASSERT_EQ(SSL_renegotiate(theirs.ssl()), 1);
  SSL_do_handshake(theirs.ssl());
  talk();
  EXPECT_EQ(theirs.reason, SSL_R_NO_RENEGOTIATION);
  EXPECT_EQ(ours.data, "");
}

// Only a peer that has the keys can send these, and the library will not make them.
TEST_P(TlsRecords, OddRecordsAreJudgedAsTheLibraryJudgesThem) {
  using Script = std::vector<std::pair<int, std::string>>;
  std::vector<Script> scripts = {{{23, ""}},
                                 {{23, std::string(16'385, 'x')}},
                                 Script(40, {23, ""}),
                                 {{20, "\1"}},
                                 {{24, "heartbeat"}},
                                 {{99, "x"}},
                                 {{21, "\1\0"s}},
                                 {{21, "\1\x5a"}},
                                 Script(40, {21, "\1\x5a"}),
                                 {{21, "\1\x2a"}},
                                 {{21, "\2\x28"}},
                                 {{21, "\1"}},
                                 {{21, "\1\0\0"s}},
                                 {{22, "\x14\0\0\1x"s}},
                                 {{22, "\x63\0\0\0"s}},
                                 {{22, "\x18\0\0\1\2"s}},
                                 {{22, "\x18\0\0\2\0\0"s}},
                                 {{22, "\x18\0\0\0"s}},
                                 {{22, "\x18\0\0\1\0\x18\0\0\1\0"s}},
                                 {{22, "\x18\0\0\1"s}}};
  if (is_tls13()) {
    scripts.insert(scripts.end(), {{{0, ""}},
                                   {{0, "\0\0\0"s}},
                                   {{0, "padded\x17\0\0"s}},
                                   {{22, ""}},
                                   {{21, ""}},
                                   {{22, "\x18\0"s}},
                                   {{0, "x\x17" + std::string(16'382, '\0')}},
                                   {{0, "x\x17" + std::string(16'383, '\0')}},
                                   {{0, "x\x17" + std::string(16'700, '\0')}}});
  }
  const auto play = [&](const Script& script, auto& reader) {
    Ours writer(new_session(!is_server(), cipher()));
    proxy::talk(writer, reader, random);
    writer.send("before ");
    for (const auto& [type, content] : script)
      writer.records->seal(static_cast<Content>(type), content, writer.out);
    writer.send("after");
    reader.receive(writer.take_output());
  };
  for (const Script& script : scripts) {
    SCOPED_TRACE(testing::PrintToString(script).substr(0, 80));
    Ours one(new_session(is_server(), cipher()));
    Theirs other(new_session(is_server(), cipher()));
    play(script, one);
    play(script, other);
    EXPECT_EQ(one.data, other.data);
    EXPECT_EQ(one.records->reading(), other.reading);
  }
}

/// It takes and gives only a few bytes at a time, and often none.
struct NarrowTransport final : Transport {
  NarrowTransport(Poller& poller, Theirs& peer) : Transport(poller), peer(peer) {}

  Io read(std::span<char> into, size_t& count) override {
    count = arrived.append(peer.take_output()).copy(into.data(), std::min(into.size(), width()));
    arrived.erase(0, count);
    return count > 0 ? Io::done : has_ended && arrived.empty() ? Io::closed : Io::blocked;
  }
  Io write(std::string_view bytes, size_t& count) override {
    count = std::min(bytes.size(), width());
    peer.receive(bytes.substr(0, count));
    return count > 0 ? Io::done : Io::blocked;
  }
  size_t width() { return random() % 2 * (random() % 2 == 0 ? random() % 30 : random() % 30'000); }
  void shutdown() override {}
  void reset_on_close(bool) override {}
  bool was_reset() const override { return false; }
  bool is_closing() const override { return false; }
  void abort() override {}
  size_t unacknowledged_bytes() const override { return 0; }
  Duration round_trip() const override { return {}; }

  Theirs& peer;
  Random random{2};
  std::string arrived;
  bool has_ended = false;
};

TEST_P(TlsRecords, ShortReadsAndWritesLoseNothing) {
  Poller poller;
  NarrowTransport transport(poller, theirs);
  TlsLayer layer(transport, new_session(is_server(), cipher()));
  std::string data;
  const auto until_done = [](const auto& step) {
    Io result = Io::blocked;
    for (int tries = 0; result == Io::blocked && tries < 100'000; ++tries) result = step();
    return result;
  };
  theirs.receive({});
  ASSERT_EQ(until_done([&] { return layer.shake_hands(data); }), Io::done);
  for (int round = 0; round < 50; ++round) {
    const std::string bytes = some_bytes();
    std::string_view unsent = bytes;
    ASSERT_EQ(until_done([&] { return layer.send(unsent); }), Io::done);
    ASSERT_EQ(std::exchange(theirs.data, {}), bytes);
    theirs.send(bytes);
    while (data.size() < bytes.size()) ASSERT_EQ(until_done([&] { return layer.receive(data); }), Io::done);
    ASSERT_EQ(std::exchange(data, {}), bytes);
  }
  transport.has_ended = true;
  EXPECT_EQ(until_done([&] { return layer.receive(data); }), is_server() ? Io::closed : Io::failed);
}

INSTANTIATE_TEST_SUITE_P(
    All, TlsRecords,
    testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                     "TLS_CHACHA20_POLY1305_SHA256", "ECDHE-ECDSA-AES128-GCM-SHA256",
                                     "ECDHE-ECDSA-AES256-GCM-SHA384", "ECDHE-ECDSA-CHACHA20-POLY1305"),
                     testing::Bool()));

}  // namespace
}  // namespace seawall::proxy
