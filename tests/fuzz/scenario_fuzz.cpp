// A scenario file, with its first line as an override. Whatever is accepted must survive being written out.
#include <cstdlib>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "lab/scenario/scenario.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  const std::string_view text = as_text({data, size});
  const size_t line_end = std::min(text.find('\n'), text.size());
  std::string written;
  try {
    written = to_toml(
        scenario::parse_scenario(text.substr(line_end), "fuzz", {std::string(text.substr(0, line_end))}));
  } catch (const InputError&) {
    return 0;
  }
  if (to_toml(scenario::parse_scenario(written, "written")) != written) std::abort();
  return 0;
}
