// The two ends of a TLS connection in memory.
#pragma once

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/random.hpp"
#include "proxy/tls/handshake.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::proxy {

using Reading = Records::Reading;

inline const test::Identity& own_identity() {
  static const test::Identity made("pay.example");
  return made;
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
  explicit Ours(TlsContext server) : handshake(std::move(server)) {}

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

}  // namespace seawall::proxy
