// The lab's own TLS client against OpenSSL's server, in memory.
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "base/error.hpp"
#include "base/process.hpp"
#include "lab/traffic/tls/client.hpp"

namespace seawall::lab::traffic::tls {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Path make_certificate(const Path& file, const std::vector<std::string>& key) {
  Command command{{"openssl", "req", "-x509", "-noenc", "-subj", "/CN=pay.test", "-keyout", file, "-out",
                   file, "-newkey"}};
  command.arguments.insert(command.arguments.end(), key.begin(), key.end());
  run_checked(command);
  return file;
}

class Pair {
 public:
  Pair(Context& context, const Path& certificate, const char* suite = "TLS_AES_256_GCM_SHA384")
      : client(context, to_server) {
    SSL_use_certificate_chain_file(server.get(), certificate.c_str());
    SSL_use_PrivateKey_file(server.get(), certificate.c_str(), SSL_FILETYPE_PEM);
    SSL_set_ciphersuites(server.get(), suite);
    SSL_set_block_padding(server.get(), 64);
    SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_accept_state(server.get());
  }

  /// The server reads what the client has sent, and echoes any data. Returns all that it wrote.
  std::string echo() {
    BIO_write(SSL_get_rbio(server.get()), to_server.data(), static_cast<int>(to_server.size()));
    to_server.clear();
    std::string buffer(1 << 20, '\0');
    for (size_t read = 0; SSL_read_ex(server.get(), buffer.data(), buffer.size(), &read) == 1;)
      SSL_write(server.get(), buffer.data(), static_cast<int>(read));
    buffer.resize(
        std::max(0, BIO_read(SSL_get_wbio(server.get()), buffer.data(), static_cast<int>(buffer.size()))));
    return buffer;
  }

  void receive(std::string_view bytes) { client.receive(bytes, data, to_server); }

  std::string to_server;
  std::string data;
  Client client;
  Owned<SSL> server{SSL_new(Owned<SSL_CTX>(SSL_CTX_new(TLS_server_method()), SSL_CTX_free).get()), SSL_free};
};

struct TlsClient : testing::Test {
  TempDirectory directory;
  Path certificate = make_certificate(directory.path() / "service.pem", {"ed25519"});
  Context context{certificate, "pay.test"};
};

TEST_F(TlsClient, CarriesDataWithEveryKeyAndSuiteHoweverTheStreamIsCut) {
  const std::vector<std::vector<std::string>> keys{{"ed25519"},
                                                   {"rsa:2048"},
                                                   {"ec", "-pkeyopt", "ec_paramgen_curve:P-256"},
                                                   {"ec", "-pkeyopt", "ec_paramgen_curve:P-384"}};
  Random random(1);
  for (const auto& key : keys) {
    Context trusting(make_certificate(certificate, key), "pay.test");
    for (const char* suite :
         {"TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256", "TLS_AES_128_GCM_SHA256"}) {
      Pair pair(trusting, certificate, suite);
      const auto receive_in_pieces = [&](std::string_view bytes) {
        for (size_t piece = 0; !bytes.empty(); bytes.remove_prefix(piece))
          pair.receive(bytes.substr(0, piece = 1 + random.below(std::min<size_t>(bytes.size(), 300))));
      };
      receive_in_pieces(pair.echo());
      ASSERT_TRUE(pair.client.is_open());
      const std::string sent = std::string(40'000, 'x') + std::string(9, '\0');
      pair.client.send(sent, pair.to_server);
      receive_in_pieces(pair.echo());
      EXPECT_EQ(pair.data, sent) << key.back() << " " << suite;

      pair.client.close(pair.to_server);
      pair.echo();
      EXPECT_EQ(SSL_shutdown(pair.server.get()), 1);
      pair.receive(pair.echo());
      EXPECT_TRUE(pair.client.has_peer_closed());
    }
  }
}

TEST_F(TlsClient, RefusesAnotherNameOrAuthority) {
  Context elsewhere(certificate, "other.test");
  Pair misnamed(elsewhere, certificate);
  EXPECT_THAT([&] { misnamed.receive(misnamed.echo()); },
              ThrowsMessage<Error>(HasSubstr("hostname mismatch")));
  Pair stranger(context, make_certificate(directory.path() / "stranger.pem", {"ed25519"}));
  EXPECT_THAT([&] { stranger.receive(stranger.echo()); },
              ThrowsMessage<Error>(HasSubstr("certificate verify failed")));
}

TEST_F(TlsClient, RefusesAWrongSignature) {
  const Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::string message = std::string{8, 7, 0, 64} + std::string(64, '\1');
  EXPECT_THROW(Trust::check_signature(*key, message, "a transcript's hash"), Error);
}

TEST_F(TlsClient, TakesNoRecordWithAChangedByteNorAnyTwice) {
  const auto opened = [&](Pair& pair) {
    pair.receive(pair.echo());
    pair.receive(pair.echo());
    pair.client.send("paid", pair.to_server);
    return pair.echo();
  };
  Pair twice(context, certificate);
  const std::string first = opened(twice);
  twice.receive(first);
  EXPECT_THROW(twice.receive(first), Error);
  EXPECT_EQ(twice.data, "paid");

  for (size_t byte = 0; byte < first.size(); ++byte) {
    Pair pair(context, certificate);
    std::string record = opened(pair);
    record[byte] ^= 1;
    EXPECT_THROW(pair.receive(record + std::string(300, '\0')), Error) << byte;
    EXPECT_EQ(pair.data, "");
  }
}

}  // namespace
}  // namespace seawall::lab::traffic::tls
