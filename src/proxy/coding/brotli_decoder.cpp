// br (RFC 7932). The library does not say where a block ends, so the decoder is given a block of metadata.
// Between two blocks it skips that unharmed. Anywhere else it yields text or an error, and is built anew.
#include <brotli/decode.h>
#include <malloc.h>

#include <array>

#include "base/bytes.hpp"
#include "base/random.hpp"
#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

/// To build a decoder anew, or to try a splice out, means decoding the stream again from its start. That is
/// done for this much at most.
constexpr size_t kMaxReplayedInput = size_t{1} << 20;
constexpr size_t kMaxReplayedText = size_t{16} << 20;
/// After that much work in vain, every end of input is taken for a seam until a splice tries it out.
constexpr size_t kMaxReplayedInAll = size_t{64} << 20;

/// It is longer than any block's tables would swallow. Its length and its first byte are such that, behind
/// the first bits of a sender's own metadata, it is an error and not one longer block to skip.
const std::string& metadata_block() {
  static const std::string block = [] {
    constexpr size_t kBytes = 4097;
    constexpr size_t kMetadataWithTwoBytesOfLength = 0x26;
    std::string bytes;
    append_little_endian(bytes, (kBytes - 1) << 6 | kMetadataWithTwoBytesOfLength, 3);
    Random random(1);
    bytes += '\xff';
    for (size_t i = 1; i < kBytes; ++i) bytes += static_cast<char>(random());
    return bytes;
  }();
  return block;
}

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
    is_at_seam_ = is_at_seam_ && unread == offered.size();
    input.remove_prefix(offered.size() - unread);
    return Step::went_on;
  }

  std::optional<Seam> seam(bool looks_hard) override {
    if (result_ == BROTLI_DECODER_RESULT_NEEDS_MORE_OUTPUT) return std::nullopt;
    if (is_complete()) return Seam{};
    // Were a test ever mistaken, the decoder could be skipping what a client's reads.
    if (!is_at_seam_ && text_bytes_ == text_at_seam_) return std::nullopt;
    if (!history_) return Seam{};
    if (!is_at_seam_ && !(looks_hard && is_between_blocks())) return Seam{.is_within_block = true};
    is_at_seam_ = true;
    text_at_seam_ = text_bytes_;
    return Seam{std::make_unique<BrotliSplice>(history_, history_->size())};
  }

  [[nodiscard]] size_t memory_bytes() const override {
    return allocated_ + (history_ ? history_->capacity() : 0);
  }
  [[nodiscard]] bool is_complete() const override { return result_ == BROTLI_DECODER_RESULT_SUCCESS; }

 private:
  BrotliDecoderState* new_state() {
    return BrotliDecoderCreateInstance(
        [](void* total, size_t size) {
          void* memory = malloc(size);
          *static_cast<size_t*>(total) += malloc_usable_size(memory);
          return memory;
        },
        [](void* total, void* memory) {
          *static_cast<size_t*>(total) -= malloc_usable_size(memory);
          free(memory);
        },
        &allocated_);
  }

  /// Until it wants more input, fails, or has more than `most` bytes of text, which is thrown away. Returns
  /// whether it is the first.
  bool swallows(std::string_view input, size_t most) {
    const std::uint8_t* next_in = as_bytes(input).data();
    size_t unread = input.size();
    for (size_t text = 0; text <= most;) {
      size_t no_room = 0;
      const auto result =
          BrotliDecoderDecompressStream(state_.get(), &unread, &next_in, &no_room, nullptr, nullptr);
      if (result == BROTLI_DECODER_RESULT_ERROR || result == BROTLI_DECODER_RESULT_SUCCESS) return false;
      size_t size = 0;
      BrotliDecoderTakeOutput(state_.get(), &size);
      if (size == 0 && result == BROTLI_DECODER_RESULT_NEEDS_MORE_INPUT) return true;
      text += size;
    }
    return false;
  }

  bool is_between_blocks() {
    if (replayed_ > kMaxReplayedInAll || swallows(metadata_block(), 0)) return true;
    replayed_ += history_->size() + text_bytes_ + metadata_block().size();
    state_.reset(new_state());
    swallows(*history_, text_bytes_);
    return false;
  }

  size_t allocated_ = 0;
  std::unique_ptr<BrotliDecoderState, decltype(&BrotliDecoderDestroyInstance)> state_{
      new_state(), BrotliDecoderDestroyInstance};
  BrotliDecoderResult result_ = BROTLI_DECODER_RESULT_NEEDS_MORE_INPUT;
  std::shared_ptr<std::string> history_ = std::make_shared<std::string>();
  size_t text_bytes_ = 0;
  size_t text_at_seam_ = 0;
  bool is_at_seam_ = true;
  size_t replayed_ = 0;
};

}  // namespace

std::unique_ptr<Decoder> make_brotli_decoder() {
  return std::make_unique<BrotliDecoder>();
}

}  // namespace seawall::proxy
