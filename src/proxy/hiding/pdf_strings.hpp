// Searches the strings that a PDF writes in hex, as <31302e31>, in kerned pieces, as [(10.)-20(1)], or with
// escapes, as (\0001\0000).
#pragma once

#include "proxy/hiding/text_masker.hpp"

namespace seawall::proxy {

class PdfStrings {
 public:
  PdfStrings(const Hider& hider, const Viewer& viewer);

  /// Replaces `part` by the bytes that can leave now. False if such a string names an address.
  [[nodiscard]] bool step(std::string& part, bool is_last);
  [[nodiscard]] size_t held_bytes() const { return held_.size(); }

 private:
  enum class State : std::uint8_t { outside, between_pieces, hex, literal, escape, line_end };

  void take(char byte);
  void take_between_pieces(char byte);
  void take_hex(char byte);
  void take_literal(char byte);
  void take_escaped(char byte);
  void add(char byte);
  void end_piece();
  void end_string();

  TextMasker masker_;
  State state_ = State::outside;
  bool is_in_array_ = false;
  bool is_plain_ = false;  // so far the search of the text around it can read this string, and mask it
  bool is_odd_ = false;    // the count of bytes searched
  size_t brackets_ = 0;    // open within a literal string
  std::string plain_;      // the end of a plain string
  std::string digits_;     // of a byte in hex or octal, or of the distance between two pieces
  std::string text_;       // not yet searched
  std::string held_;       // the end of a string that is still open
  size_t open_bytes_ = 0;  // all of that string so far
};

}  // namespace seawall::proxy
