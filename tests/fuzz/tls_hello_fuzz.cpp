// The first bytes from any client of an address that has several names.
#include <cstdlib>

#include "base/address.hpp"
#include "proxy/tls/hello_reader.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  const std::string_view bytes = as_text({data, size});
  proxy::HelloReader whole;
  whole.feed(bytes);
  proxy::HelloReader halves;
  halves.feed(bytes.substr(0, size / 2));
  if (halves.needs_input()) halves.feed(bytes.substr(size / 2));
  if (whole.server_name() != halves.server_name()) std::abort();
  return 0;
}
