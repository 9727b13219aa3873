// Reads the base64 in a text, such as a cookie or a token, so that it can be searched like any other text.
// Either alphabet counts, with the escapes of URLs and JSON, and in MIME's lines.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::proxy {

/// What a word decodes to, from one of its first four letters on.
struct Base64Text {
  struct Letter {
    size_t offset = 0;  ///< In the text.
    std::uint8_t value = 0;
  };

  std::string decoded;
  std::vector<Letter> letters;

  /// Where the text has the two letters of that byte of `decoded`.
  [[nodiscard]] size_t first_letter_of(size_t byte) const { return letters[8 * byte / 6].offset; }
  [[nodiscard]] size_t last_letter_of(size_t byte) const { return letters[8 * byte / 6 + 1].offset; }
};

/// Each reading of a word in which there may be an address. Where its groups begin is not known.
std::vector<Base64Text> read_base64(std::string_view text, bool with_ipv6);

/// How many bytes at the end of `text` may be the start of an address in base64.
size_t undecided_base64(std::string_view text, bool with_ipv6);

}  // namespace seawall::proxy
