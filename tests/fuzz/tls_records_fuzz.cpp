// What a peer that has finished its handshake could send: records of any kind under the right keys, and bytes
// that are no records at all. Only what was sent as data may come out as data.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "proxy/tls/records.hpp"

using seawall::proxy::CipherSuite;
using seawall::proxy::Records;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, size_t size) {
  FuzzedDataProvider input(bytes, size);
  Records::Terms terms{.suite = static_cast<CipherSuite::Id>(input.ConsumeIntegralInRange(0, 2)),
                       .is_tls13 = input.ConsumeBool(),
                       .is_server = input.ConsumeBool(),
                       .bytes_per_key = 500};
  const Records::Secrets secrets{.client = {1}, .server = {2}};
  Records writer(terms, secrets);
  terms.is_server = !terms.is_server;
  Records reader(terms, secrets);

  std::string wire;
  std::string sent;
  std::string data;
  std::string out;
  while (input.remaining_bytes() > 0) {
    const auto kind = input.ConsumeIntegral<std::uint8_t>();
    const std::string content = input.ConsumeRandomLengthString();
    if (kind == 0) {
      wire += content;
    } else if (kind == static_cast<int>(Records::Content::data)) {
      if (writer.send(content, wire)) sent += content;
    } else {
      writer.seal(static_cast<Records::Content>(kind), content, wire);
    }
    const size_t cut = input.ConsumeIntegralInRange<size_t>(0, wire.size());
    std::string_view unread = std::string_view(wire).substr(0, wire.size() - cut);
    reader.receive(unread, data, out);
    wire.erase(0, wire.size() - cut - unread.size());
    if (!sent.starts_with(data) || out.size() > 100) std::abort();
  }
  reader.close(out);
  return 0;
}
