#include "tests/support/paths.hpp"

namespace seawall::test {

Path source_path(std::string_view relative) {
  return Path(SEAWALL_SOURCE_DIR) / relative;
}

Path program_path(std::string_view name) {
  return Path(SEAWALL_BINARY_DIR) / "bin" / name;
}

}  // namespace seawall::test
