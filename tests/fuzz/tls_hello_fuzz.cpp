// The first bytes from any client: a real hello with some parts replaced, since the library's parser gives
// the fuzzer no coverage to steer by. The name must not depend on how the bytes are cut, and must be the one
// that the handshake then sees.
#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/ssl.h>

#include <cstdlib>

#include "proxy/tls/handshake.hpp"
#include "proxy/tls/hello_reader.hpp"
#include "tests/proxy_support/peers.hpp"

using namespace seawall::proxy;

namespace {

const seawall::test::Identity& identity() {
  static const seawall::test::Identity made("pay.example");
  return made;
}

std::string hello_of(int version) {
  TlsSession session = TlsContext::for_application("pay.example", identity().certificate).new_session();
  SSL_set_max_proto_version(session.get(), version);
  std::string_view nothing;
  std::string hello;
  Handshake(std::move(session)).advance(nothing, hello);
  return hello;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const std::array hellos{hello_of(TLS1_3_VERSION), hello_of(TLS1_2_VERSION), std::string()};
  static const auto context =
      TlsContext::for_clients(identity().certificate, identity().key, "", std::string(kTicketKeyBytes, 'k'));
  FuzzedDataProvider input(data, size);
  std::string text = input.PickValueInArray(hellos);
  while (input.remaining_bytes() > 0) {
    const auto at = input.ConsumeIntegralInRange<size_t>(0, text.size());
    const std::string part = input.ConsumeRandomLengthString();
    text.replace(at, input.ConsumeBool() ? 0 : part.size(), part);
  }

  std::string_view bytes = text;
  HelloReader whole;
  whole.feed(bytes);
  HelloReader halves;
  halves.feed(bytes.substr(0, bytes.size() / 2));
  if (halves.needs_input()) halves.feed(bytes.substr(bytes.size() / 2));
  if (whole.server_name() != halves.server_name()) std::abort();
  if (!whole.server_name()) return 0;

  Handshake handshake(context.new_session());
  std::string answer;
  const Handshake::Step step = handshake.advance(bytes, answer);
  if (step == Handshake::Step::done) std::abort();
  if (step != Handshake::Step::failed && whole.server_name() != handshake.server_name()) std::abort();
  return 0;
}
