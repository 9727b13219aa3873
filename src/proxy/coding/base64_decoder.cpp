// A word of base64 within a text, which may be broken into lines. It cannot be spliced.
#include <utility>

#include "proxy/coding/base64_letters.hpp"
#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

using namespace base64;

bool is_cut_escape(std::string_view rest) {
  return rest.empty() || first_character(rest).is_cut;
}

class Base64Decoder final : public Decoder {
 public:
  explicit Base64Decoder(std::string_view start) {
    std::string no_text;
    for (const char letter : start) take(letter, no_text);
  }

  Step step(std::string_view& input, std::string& text) override {
    if (has_ended_) return Step::broken;
    if (is_cut_escape(input)) return Step::needs_input;
    for (const size_t most = text.size() + kSlowStepBytes; text.size() < most && !is_cut_escape(input);) {
      const Character next = first_character(input);
      has_ended_ = !take(next.value, text);
      if (has_ended_) break;
      input.remove_prefix(next.size);
    }
    return Step::went_on;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override { return Seam(); }
  [[nodiscard]] size_t memory_bytes() const override { return 0; }
  [[nodiscard]] bool is_complete() const override { return has_ended_; }

 private:
  /// False if it is no part of the word. Lines end between groups, and may be indented. Within a group, they
  /// end only at a fold.
  bool take(char character, std::string& text) {
    const size_t place = letters_ % kGroup;
    const std::uint8_t value = value_of(character);
    if (value == kNoLetter && place > 0) return kFold.substr(folded_++).starts_with(character);
    if (value == kNoLetter) {
      is_between_lines_ |= character == '\n' || character == '\r';
      return is_between_lines_ && absl::ascii_isspace(character);
    }
    if (std::exchange(folded_, 0) % kFold.size() != 0) return false;
    is_between_lines_ = false;
    ++letters_;
    bits_ = bits_ << 6 | value;
    if (place > 0) text += static_cast<char>(bits_ >> (6 - 2 * place));
    return true;
  }

  size_t letters_ = 0;
  size_t folded_ = 0;
  std::uint32_t bits_ = 0;
  bool is_between_lines_ = false;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<Decoder> make_base64_decoder(std::string_view start) {
  return std::make_unique<Base64Decoder>(start);
}

}  // namespace seawall::proxy
