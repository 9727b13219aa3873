#include "identity/secret_file.hpp"

#include <sodium.h>

#include "base/error.hpp"

namespace seawall::identity {

void read_secret(const Path& file, std::span<std::uint8_t> secret) {
  const std::string text = read_file(file);
  size_t size = 0;
  const int failed =
      sodium_hex2bin(secret.data(), secret.size(), text.data(), text.size(), " \r\n", &size, nullptr);
  if (failed != 0 || size != secret.size())
    throw InputError("{} must hold {} hex digits; copy it from another gateway", file.string(),
                     2 * secret.size());
}

}  // namespace seawall::identity
