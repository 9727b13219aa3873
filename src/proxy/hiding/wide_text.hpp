// Reads bytes as UTF-16 and UTF-32, so that they can be searched like any other text.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::proxy {

/// One byte for each unit: its ASCII character, or a byte that is none.
struct WideText {
  std::string narrow;
  size_t first = 0;  ///< narrow[i] stands at first + i * width.
  size_t width = 2;
};

/// Each width and byte order in which these bytes may hold ASCII. `offset` is theirs within the
/// whole text. `in_any_place` is for a binary format, whose strings need not be aligned.
std::vector<WideText> read_wide(std::string_view bytes, std::uint64_t offset, bool in_any_place);

/// Whether they begin as a text in UTF-16 does.
bool begins_wide(std::string_view bytes);

}  // namespace seawall::proxy
