// ASCII85, which some writers of PDF put around their compressed streams. It cannot be spliced.
#include <absl/strings/ascii.h>

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

class Ascii85Decoder final : public Decoder {
 public:
  Step step(std::string_view& input, std::string& text) override {
    if (has_ended_) return Step::broken;
    if (input.empty()) return Step::needs_input;
    for (const size_t most = text.size() + kStepBytes - 4;
         !input.empty() && !has_ended_ && text.size() <= most; input.remove_prefix(1)) {
      if (!take(input.front(), text)) return Step::broken;
    }
    return Step::went_on;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override {
    return digits_.empty() ? std::optional(Seam()) : std::nullopt;
  }
  [[nodiscard]] size_t memory_bytes() const override { return 0; }
  [[nodiscard]] bool is_complete() const override { return has_ended_; }

 private:
  static constexpr size_t kGroupDigits = 5;

  bool take(char letter, std::string& text) {
    if (absl::ascii_isspace(letter)) return true;
    has_ended_ = letter == '~';
    if (letter == 'z') {
      digits_ = "!!!!!";
    } else if (letter >= '!' && letter <= 'u') {
      digits_ += letter;
    } else if (!has_ended_) {
      return false;
    }
    if (digits_.size() == kGroupDigits || has_ended_) finish_group(text);
    return true;
  }

  void finish_group(std::string& text) {
    const size_t count = digits_.size();
    digits_.resize(kGroupDigits, 'u');
    std::uint64_t value = 0;
    for (const char digit : digits_) value = value * 85 + (digit - '!');
    for (size_t i = 1; i < count; ++i) text += static_cast<char>(value >> 8 * (4 - i));
    digits_.clear();
  }

  std::string digits_;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<Decoder> make_ascii85_decoder() {
  return std::make_unique<Ascii85Decoder>();
}

}  // namespace seawall::proxy
