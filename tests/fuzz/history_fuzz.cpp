// Whatever bytes a machine is sent as records or as a summary, they unpack or are refused.
#include "lab/checks/summary.hpp"
#include "lab/history/history.hpp"
#include "lab/history/packed.hpp"

using namespace seawall;  // NOLINT(google-build-using-namespace)

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using Kinds = boost::mp11::mp_push_back<lab::history::Record, lab::checks::Summary>;
  if (size == 0 || data[0] >= std::variant_size_v<Kinds>) return 0;
  boost::mp11::mp_with_index<std::variant_size_v<Kinds>>(data[0], [&](auto index) {
    using Kind = std::variant_alternative_t<index, Kinds>;
    std::string once;
    try {
      lab::history::pack(once, lab::history::Unpacker(as_text({data + 1, size - 1})).take<Kind>());
    } catch (const InputError&) {
      return;
    }
    std::string twice;
    lab::history::pack(twice, lab::history::Unpacker(once).take<Kind>());
    if (once != twice) std::abort();
  });
  return 0;
}
