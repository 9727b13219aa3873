// What a broken gateway could send to one of the lab's clients in answer to its ClientHello.
#include <cstdlib>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/process.hpp"
#include "lab/traffic/tls/client.hpp"

using namespace seawall;
namespace tls = lab::traffic::tls;

namespace {

tls::Context make_context() {
  const TempDirectory directory;
  const Path file = directory.path() / "ca.pem";
  run_checked({{"openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=pay.test", "-keyout",
                file, "-out", file}});
  return {file, "pay.test"};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, size_t size) {
  static tls::Context context = make_context();
  std::string data;
  std::string out;
  tls::Client client(context, out);
  const std::string_view input = as_text({bytes, size});
  try {
    client.receive(input.substr(0, size / 2), data, out);
    client.receive(input.substr(size / 2), data, out);
  } catch (const Error&) {
    data.clear();
  }
  if (client.is_open() || !data.empty()) std::abort();
  return 0;
}
