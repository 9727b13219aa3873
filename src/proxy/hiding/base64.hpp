// Reads the base64 in a text, such as a cookie or a token, so that it can be searched like any other text.
// Either alphabet counts, with the escapes of URLs, JSON and XML, and in lines that may be indented.
#pragma once

#include <cstdint>
#include <memory>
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
  std::shared_ptr<const std::vector<Letter>> word;
  size_t skipped = 0;

  /// Where the text has the two letters of that byte of `decoded`.
  [[nodiscard]] size_t first_letter_of(size_t byte) const { return (*word)[skipped + 8 * byte / 6].offset; }
  [[nodiscard]] size_t last_letter_of(size_t byte) const {
    return (*word)[skipped + 8 * byte / 6 + 1].offset;
  }
};

/// Each reading of a word in which there may be an address, even in a further encoding. Where its groups
/// begin is not known.
std::vector<Base64Text> read_base64(std::string_view text, bool with_ipv6);

/// Each reading of the word that reaches the text's end. `is_midway` if the text's start is missing.
std::vector<Base64Text> read_last_base64(std::string_view text, bool is_midway);

bool in_address(char c, bool with_ipv6);

}  // namespace seawall::proxy
