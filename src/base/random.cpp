#include "base/random.hpp"

#include <openssl/rand.h>

#include "base/error.hpp"

namespace seawall {

void fill_secret(std::span<std::uint8_t> out) {
  if (RAND_bytes(out.data(), static_cast<int>(out.size())) != 1) throw Error("cannot get random bytes");
}

std::uint64_t secret_number() {
  std::uint64_t number = 0;
  fill_secret({reinterpret_cast<std::uint8_t*>(&number), sizeof number});
  return number;
}

}  // namespace seawall
