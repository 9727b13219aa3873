#include "proxy/http/request_id.hpp"

#include "base/random.hpp"

namespace seawall::proxy {
namespace {

constexpr std::string_view kLetters = "bcdfghjkmnpqrstw";

/// One system call serves hundreds of requests.
std::uint8_t secret_byte() {
  thread_local std::array<std::uint8_t, 4096> bytes;
  thread_local size_t left = 0;
  if (left == 0) {
    fill_secret(bytes);
    left = bytes.size();
  }
  return bytes[--left];
}

}  // namespace

RequestId RequestId::draw() {
  RequestId id;
  for (size_t i = 0; i < id.letters_.size(); i += 2) {
    const std::uint8_t bits = secret_byte();
    id.letters_[i] = kLetters[bits >> 4];
    id.letters_[i + 1] = kLetters[bits & 15];
  }
  return id;
}

std::optional<RequestId> RequestId::parse(std::string_view text) {
  RequestId id;
  if (text.size() != id.letters_.size() || text.find_first_not_of(kLetters) != std::string_view::npos)
    return std::nullopt;
  std::ranges::copy(text, id.letters_.begin());
  return id;
}

}  // namespace seawall::proxy
