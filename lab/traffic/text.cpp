#include "lab/traffic/text.hpp"

#define ZLIB_CONST
#include <zlib.h>

#include <array>
#include <charconv>

#include "base/random.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr int kGzipWindowBits = MAX_WBITS + 16;
constexpr int kMemoryLevel = 8;

/// `step` is deflate() or inflate().
std::string convert(z_stream& stream, std::string_view input, int (*step)(z_stream*, int), int flush) {
  stream.next_in = reinterpret_cast<const Bytef*>(input.data());
  stream.avail_in = input.size();
  std::string output;
  std::array<char, 16384> buffer;
  for (int result = Z_OK; result == Z_OK;) {
    stream.next_out = reinterpret_cast<Bytef*>(buffer.data());
    stream.avail_out = buffer.size();
    result = step(&stream, flush);
    output.append(buffer.data(), buffer.size() - stream.avail_out);
  }
  return output;
}

}  // namespace

// Each piece starts at a place of its own in the letters, so no part of the text can stand in for another.
void pad(std::string& text, size_t bytes, std::uint64_t seed) {
  constexpr size_t kPieceBytes = 1024;
  constexpr size_t kStarts = 4096;
  static const std::string letters = [] {
    Random random(0, "letters");
    std::string drawn(kStarts + kPieceBytes, '\0');
    for (char& letter : drawn) letter = static_cast<char>('a' + random.below(26));
    return drawn;
  }();
  text.reserve(bytes);
  for (Random random(seed); text.size() < bytes;)
    text.append(letters, random.below(kStarts), std::min(kPieceBytes, bytes - text.size()));
}

std::optional<std::uint64_t> hex_number(std::string_view digits) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, 16);
  return error == std::errc() && end == digits.end() ? std::optional(value) : std::nullopt;
}

std::string gzip(std::string_view text) {
  z_stream stream{};
  deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, kMemoryLevel, Z_DEFAULT_STRATEGY);
  std::string output = convert(stream, text, deflate, Z_FINISH);
  deflateEnd(&stream);
  return output;
}

std::string gunzip(std::string_view stream) {
  z_stream state{};
  inflateInit2(&state, kGzipWindowBits);
  std::string output = convert(state, stream, inflate, Z_NO_FLUSH);
  inflateEnd(&state);
  return output;
}

}  // namespace seawall::lab::traffic
