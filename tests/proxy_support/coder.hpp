// Compresses as an application would, and decompresses as a client would, with the libraries alone.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

namespace seawall::test {

constexpr std::array<std::string_view, 4> kCodings = {"gzip", "deflate", "br", "zstd"};

enum class Flush : std::uint8_t { no, yes, finish };
/// Returns the coded bytes that this text brings out.
using Coder = std::function<std::string(std::string_view text, Flush flush)>;

/// Any name but those of kCodings leaves the text as it is.
Coder make_coder(std::string_view coding);
std::string coded(std::string_view coding, std::string_view text);

struct Decoded {
  std::string text;
  bool is_whole = false;  ///< It ended rightly, its checksum fits, and nothing follows.
};
Decoded decoded(std::string_view coding, std::string_view bytes);

}  // namespace seawall::test
