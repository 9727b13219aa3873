#include "proxy/hiding/pdf_strings.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

namespace seawall::proxy {

PdfStrings::PdfStrings(const Hider& hider, const Viewer& viewer) : masker_(hider, viewer) {
  masker_.options = {.keeps_length = true, .has_checksum = true};
}

bool PdfStrings::step(std::string& part, bool is_last) {
  constexpr size_t kMaxHeldBytes = 4 * kMentionReach;  // UTF-16 in hex
  for (const char byte : part) {
    if (state_ != State::outside) take(byte);
    if (state_ != State::outside || (byte != '[' && byte != '<')) continue;
    is_in_array_ = byte == '[';
    open_bytes_ = 1;
    state_ = is_in_array_ ? State::between_pieces : State::hex;
  }
  if (is_last) end_string();
  masker_.mask(text_, is_last);
  text_.clear();
  part.insert(0, held_);
  const size_t leaving = part.size() - (is_last ? 0 : std::min(open_bytes_, kMaxHeldBytes));
  held_.assign(part, leaving);
  part.resize(leaving);
  return !masker_.has_changed();
}

void PdfStrings::take(char byte) {
  ++open_bytes_;
  if (state_ == State::between_pieces) return take_between_pieces(byte);
  if (state_ == State::hex) return take_hex(byte);
  if (state_ == State::literal && byte == ')') return end_piece();
  if (state_ == State::literal && byte == '\n') return end_string();  // binary data only looked like one
  text_ += byte;
  state_ = state_ == State::literal && byte == '\\' ? State::escape : State::literal;
}

void PdfStrings::take_between_pieces(char byte) {
  constexpr size_t kLongestNumber = 32;
  constexpr double kSpace = -200;  // in thousandths of the font's size; TeX parts its words so
  if (byte == '<' || byte == '(') {
    if (double distance = 0; absl::SimpleAtod(digits_, &distance) && distance <= kSpace) text_ += ' ';
    digits_.clear();
    state_ = byte == '<' ? State::hex : State::literal;
  } else if ((absl::ascii_isdigit(byte) || byte == '-' || byte == '.') && digits_.size() < kLongestNumber) {
    digits_ += byte;
  } else if (!absl::ascii_isspace(byte)) {
    end_string();
  }
}

void PdfStrings::take_hex(char byte) {
  if (absl::ascii_isspace(byte)) return;
  if (!absl::ascii_isxdigit(byte) && byte != '>') return end_string();
  digits_ += byte == '>' ? '0' : byte;  // a last digit may be left out
  if (digits_.size() == 2) text_ += absl::HexStringToBytes(std::exchange(digits_, {}));
  if (byte == '>') end_piece();
}

void PdfStrings::end_piece() {
  digits_.clear();
  state_ = State::between_pieces;
  if (!is_in_array_) end_string();
}

void PdfStrings::end_string() {
  text_ += "\n\n";  // which parts strings of UTF-16 too
  digits_.clear();
  state_ = State::outside;
  open_bytes_ = 0;
}

}  // namespace seawall::proxy
