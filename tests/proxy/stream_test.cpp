#include "proxy/io/stream.hpp"

#include <gtest/gtest.h>
#include <openssl/err.h>

#include <future>

#include "tests/proxy_support/peers.hpp"

namespace seawall::proxy {
namespace {

// OpenSSL has one error queue for a thread, and a worker has all its connections on one thread.
TEST(Stream, AnErrorLeftByAnotherConnectionDoesNotEndThisOne) {
  const test::Identity identity("service.example");
  const TlsContext context =
      TlsContext::for_clients(identity.certificate, identity.key, "", std::string(kTicketKeyBytes, 'k'));
  auto ends = test::connected_pair();
  Poller poller;
  Stream stream(poller, std::move(ends.second), context.new_session());
  auto client =
      std::async(std::launch::async, [&] { return ends.first.connect_tls() && ends.first.send("a"); });
  Fiber fiber;
  stream.attach(&fiber);
  Task<Io> handshake = stream.handshake(Fiber::kNever);
  handshake.start();
  ASSERT_TRUE(test::eventually([&] {
    ERR_raise(ERR_LIB_X509, ERR_R_INTERNAL_ERROR);
    poller.poll(1ms);
    return !stream.input.empty() || stream.try_receive() == Io::done;
  }));
  ASSERT_TRUE(client.get());

  ERR_raise(ERR_LIB_X509, ERR_R_INTERNAL_ERROR);
  EXPECT_TRUE(stream.is_quiet());

  const std::string more_than_fits(64 << 20, 'x');
  std::string_view unsent = more_than_fits;
  ERR_raise(ERR_LIB_X509, ERR_R_INTERNAL_ERROR);
  EXPECT_EQ(stream.try_send(unsent), Io::blocked);
}

}  // namespace
}  // namespace seawall::proxy
