// Answers are compressed before they are sealed. Each is compressed alone, against a fixed dictionary, so its
// size says nothing of any other answer.
#pragma once

#include <optional>
#include <string>

namespace seawall::ledger {

/// Nothing unless that makes it smaller.
std::optional<std::string> compress_answer(std::string_view answer);
/// Nothing if it is malformed, or would be longer than any answer.
std::optional<std::string> expand_answer(std::string_view compressed);

}  // namespace seawall::ledger
