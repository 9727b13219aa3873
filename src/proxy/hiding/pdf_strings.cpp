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
    if (state_ != State::outside || (byte != '[' && byte != '<' && byte != '(')) continue;
    is_plain_ = byte == '(';
    is_in_array_ = byte == '[';
    open_bytes_ = 1;
    state_ = is_in_array_ ? State::between_pieces : is_plain_ ? State::literal : State::hex;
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
  if (state_ == State::escape) return take_escaped(byte);
  if (std::exchange(state_, State::literal) != State::line_end || byte != '\n') take_literal(byte);
}

void PdfStrings::take_literal(char byte) {
  if (byte == '\n') return end_string();  // binary data only looked like one
  if (byte == ')' && brackets_ == 0) return end_piece();
  if (byte == '(') ++brackets_;
  if (byte == ')') --brackets_;
  state_ = byte == '\\' ? State::escape : State::literal;
  if (byte != '\\') add(byte);
}

void PdfStrings::take_escaped(char byte) {
  const bool is_octal = byte >= '0' && byte <= '7';
  if (is_octal) digits_ += byte;
  if (is_octal && digits_.size() < 3) return;
  state_ = State::literal;
  if (!digits_.empty()) {
    const auto value = static_cast<char>(std::stoi(std::exchange(digits_, {}), nullptr, 8));
    is_plain_ &= value != '\0' && !absl::ascii_isalnum(value);
    add(value);
    if (!is_octal) take_literal(byte);
  } else if (byte == '\r' || byte == '\n') {  // the string goes on in the next line
    is_plain_ = false;
    if (byte == '\r') state_ = State::line_end;
  } else {
    add(absl::ascii_isalpha(byte) ? '\n' : byte);
  }
}

void PdfStrings::add(char byte) {
  constexpr size_t kKeptBytes = 64;
  plain_ += byte;
  if (plain_.size() == 2 * kKeptBytes) plain_.erase(0, kKeptBytes);
  if (is_plain_) return;
  is_odd_ ^= plain_.size() % 2 == 1;
  text_ += plain_;
  plain_.clear();
}

void PdfStrings::take_between_pieces(char byte) {
  constexpr size_t kLongestNumber = 32;
  constexpr double kSpace = -200;  // in thousandths of the font's size; TeX parts its words so
  if (byte == '<' || byte == '(') {
    if (double distance = 0; absl::SimpleAtod(digits_, &distance) && distance <= kSpace) add(' ');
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
  if (digits_.size() == 2) add(absl::HexStringToBytes(std::exchange(digits_, {}))[0]);
  if (byte == '>') end_piece();
}

void PdfStrings::end_piece() {
  digits_.clear();
  state_ = State::between_pieces;
  if (!is_in_array_) end_string();
}

void PdfStrings::end_string() {
  text_.append(std::exchange(is_odd_, false) ? 3 : 2, '\n');  // which parts and aligns strings of UTF-16 too
  plain_.clear();
  brackets_ = 0;
  digits_.clear();
  state_ = State::outside;
  open_bytes_ = 0;
}

}  // namespace seawall::proxy
