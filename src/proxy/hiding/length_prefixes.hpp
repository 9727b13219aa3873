// Finds strings behind their lengths, as MessagePack, CBOR, Avro, Thrift and Java write them. The
// length and the byte after the string may be those of digits. Only the bytes nearby are looked at.
#pragma once

#include "proxy/hiding/format.hpp"

namespace seawall::proxy {

/// A longer string counts only in a format that is declared.
constexpr size_t kLongestGuess = 100;

struct Span {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};
enum class Evidence : std::uint8_t { none, doubtful, sure };
/// That one string holds all of the span. The edges are in order.
Evidence evidence_for(const std::vector<Edge>& edges, Span span);

/// Appends their edges, in no order. A long string's end may lie past the bytes. `offset` is that of the
/// bytes within the whole.
void find_prefixed_strings(std::string_view bytes, std::uint64_t offset, Format format,
                           std::vector<Edge>& edges);

/// What would be short strings in Avro, MessagePack or CBOR, before a byte that reads as a further digit.
std::vector<std::string_view> undeclared_strings(std::string_view bytes);

/// Whether `before` ends in a digit that cannot be the length of a text in `from`. `is_all` if nothing
/// follows.
bool is_first_digit(std::string_view before, std::string_view from, bool is_all, Format format);
/// Whether they end in a string behind its length, where that is a byte that no letter has.
bool ends_short_string(std::string_view bytes);

}  // namespace seawall::proxy
