// br (RFC 7932). The library does not say where a block ends. A sender that flushes ends one with each write,
// so every end of input is offered as a seam, and the one that comes to be used is tried out first.
#include <brotli/decode.h>

#include <array>

#include "base/bytes.hpp"
#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

/// Trying a seam out means decoding the stream again from its start, which is done for this much at most.
constexpr size_t kMaxReplayedInput = size_t{1} << 20;
constexpr size_t kMaxReplayedText = size_t{16} << 20;

class BrotliSplice final : public Splice {
 public:
  /// The seam is at the end of the first `size` bytes of `history`.
  BrotliSplice(std::shared_ptr<const std::string> history, size_t size)
      : history_(std::move(history)), size_(size) {}

  bool begin(std::string& out) override {
    if (size_ == 0) {
      out += '\x0c';  // a window of 64 KiB, and an empty block to fill the byte
      return true;
    }
    constexpr std::string_view kProbe = "a seam, if this comes out whole";
    std::string trial = history_->substr(0, size_);
    write(trial, kProbe);
    finish(trial);
    const auto decoder = make_brotli_decoder();
    std::string_view input = trial;
    std::string text;
    while (text.size() < 2 * kMaxReplayedText && decoder->step(input, text) == Decoder::Step::went_on)
      continue;
    return decoder->is_complete() && input.empty() && text.ends_with(kProbe);
  }

  void write(std::string& out, std::string_view text) override {
    constexpr size_t kMaxBlock = 0x10000;
    constexpr size_t kUncompressed = 1 << 19;
    for (size_t at = 0; at < text.size(); at += kMaxBlock) {
      const std::string_view block = text.substr(at, kMaxBlock);
      append_little_endian(out, (block.size() - 1) << 3 | kUncompressed, 3);
      out += block;
    }
  }

  void finish(std::string& out) override { out += '\x03'; }

 private:
  std::shared_ptr<const std::string> history_;
  size_t size_;
};

class BrotliDecoder final : public Decoder {
 public:
  Step step(std::string_view& input, std::string& text) override {
    if (result_ != BROTLI_DECODER_RESULT_NEEDS_MORE_OUTPUT && input.empty()) return Step::needs_input;
    if (is_complete()) return Step::broken;
    std::array<std::uint8_t, 32768> part;
    const std::string_view offered = input.substr(0, 16384);
    const std::uint8_t* next_in = as_bytes(offered).data();
    size_t unread = offered.size();
    std::uint8_t* next_out = part.data();
    size_t room = part.size();
    result_ = BrotliDecoderDecompressStream(state_.get(), &unread, &next_in, &room, &next_out, nullptr);
    if (result_ == BROTLI_DECODER_RESULT_ERROR) return Step::broken;
    if (BrotliDecoderHasMoreOutput(state_.get()) != 0) result_ = BROTLI_DECODER_RESULT_NEEDS_MORE_OUTPUT;
    text += as_text({part.data(), next_out});
    text_bytes_ += part.size() - room;
    if (history_) *history_ += offered.substr(0, offered.size() - unread);
    if (history_ && (history_->size() > kMaxReplayedInput || text_bytes_ > kMaxReplayedText))
      history_.reset();
    input.remove_prefix(offered.size() - unread);
    return Step::went_on;
  }

  [[nodiscard]] std::optional<Seam> seam() const override {
    if (result_ == BROTLI_DECODER_RESULT_NEEDS_MORE_OUTPUT) return std::nullopt;
    if (!history_ || is_complete()) return Seam{};
    return Seam{std::make_unique<BrotliSplice>(history_, history_->size())};
  }

  [[nodiscard]] bool is_complete() const override { return result_ == BROTLI_DECODER_RESULT_SUCCESS; }

 private:
  std::unique_ptr<BrotliDecoderState, decltype(&BrotliDecoderDestroyInstance)> state_{
      BrotliDecoderCreateInstance(nullptr, nullptr, nullptr), BrotliDecoderDestroyInstance};
  BrotliDecoderResult result_ = BROTLI_DECODER_RESULT_NEEDS_MORE_INPUT;
  std::shared_ptr<std::string> history_ = std::make_shared<std::string>();
  size_t text_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Decoder> make_brotli_decoder() {
  return std::make_unique<BrotliDecoder>();
}

}  // namespace seawall::proxy
