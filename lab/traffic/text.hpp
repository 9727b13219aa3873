// The bytes that requests and answers are made of.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace seawall::lab::traffic {

/// Fills `text` up to `bytes` with letters that follow from `seed`, and so never look like an address.
void pad(std::string& text, size_t bytes, std::uint64_t seed);

std::optional<std::uint64_t> hex_number(std::string_view digits);

std::string gzip(std::string_view text);
/// As much as can be decoded, so a cut stream gives a prefix.
std::string gunzip(std::string_view stream);

}  // namespace seawall::lab::traffic
