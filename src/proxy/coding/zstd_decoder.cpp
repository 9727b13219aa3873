// zstd (RFC 8878). Each step gives the library one whole header or block, so it ends at a seam.
#define XXH_INLINE_ALL
#include <xxhash.h>
#include <zstd.h>

#include <array>
#include <utility>

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

using namespace std::string_view_literals;

constexpr size_t kBlockHeaderBytes = 3;
constexpr size_t kSkippableHeaderBytes = 8;
constexpr int kChecksumBytes = 4;

std::uint64_t little_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (size_t i = 0; i < bytes.size(); ++i)
    value |= std::uint64_t{static_cast<std::uint8_t>(bytes[i])} << 8 * i;
  return value;
}

bool is_skippable(std::string_view frame) {
  return (little_endian(frame.substr(0, 4)) & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
}

/// More than the size of `input` if that is too short to tell.
size_t header_size(std::string_view input) {
  if (input.size() < 5) return 5;
  if (is_skippable(input)) return kSkippableHeaderBytes + little_endian(input.substr(4, 4));
  const auto flags = static_cast<std::uint8_t>(input[4]);
  const size_t window_bytes = (flags & 0x20) != 0 ? 0 : 1;
  const size_t dictionary_bytes = 1U << (flags & 3) >> 1;
  const size_t length_bytes = flags >> 6 == 0 ? 1 - window_bytes : 1U << (flags >> 6);
  return 5 + window_bytes + dictionary_bytes + length_bytes;
}

/// What an open frame's header has promised.
struct Frame {
  std::optional<std::uint64_t> text_left;
  std::optional<XXH64_state_t> checksum;

  void add(std::string_view text) {
    if (text_left) *text_left -= text.size();
    if (checksum) XXH64_update(&*checksum, text.data(), text.size());
  }
};

class ZstdSplice final : public Splice {
 public:
  explicit ZstdSplice(const std::optional<Frame>& frame) : frame_(frame) {}

  bool begin(std::string& out) override {
    if (!frame_) open_frame(out);
    return true;
  }

  void write(std::string& out, std::string_view text) override {
    constexpr size_t kSmallestWindow = 1024;
    while (!text.empty()) {
      if (frame_->text_left == 0U) {
        finish(out);
        open_frame(out);
      }
      const std::string_view block =
          text.substr(0, std::min(kSmallestWindow, frame_->text_left.value_or(kSmallestWindow)));
      append_little_endian(out, block.size() << 3, kBlockHeaderBytes);
      out += block;
      frame_->add(block);
      text.remove_prefix(block.size());
    }
  }

  void finish(std::string& out) override {
    append_little_endian(out, 1, kBlockHeaderBytes);
    if (frame_->checksum) append_little_endian(out, XXH64_digest(&*frame_->checksum), kChecksumBytes);
  }

  [[nodiscard]] bool fixes_length() const override { return frame_ && frame_->text_left; }

 private:
  void open_frame(std::string& out) {
    out += "\x28\xb5\x2f\xfd\0\0"sv;
    frame_ = Frame{};
  }

  std::optional<Frame> frame_;
};

class ZstdDecoder final : public Decoder {
 public:
  explicit ZstdDecoder(bool takes_any_window) {
    if (takes_any_window)
      ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                             ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  Step step(std::string_view& input, std::string& text) override {
    const size_t size = frame_ ? block_size(input) : header_size(input);
    if (size > input.size()) return Step::needs_input;
    const std::string_view unit = input.substr(0, size);
    input.remove_prefix(size);
    std::array<char, ZSTD_BLOCKSIZE_MAX> part;
    ZSTD_inBuffer in{unit.data(), unit.size(), 0};
    ZSTD_outBuffer out{part.data(), part.size(), 0};
    const size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_isError(result) != 0 || in.pos < in.size) return Step::broken;
    text.append(part.data(), out.pos);
    has_begun_ = true;
    text_bytes_ += out.pos;
    if (!frame_ && is_skippable(unit)) aside_.append(unit.substr(kSkippableHeaderBytes)).append("\n");
    if (result == 0) {
      frame_.reset();
    } else if (frame_) {
      frame_->add({part.data(), out.pos});
    } else {
      open_frame(unit);
    }
    return Step::went_on;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override {
    return Seam{std::make_unique<ZstdSplice>(frame_)};
  }
  std::string take_aside() override { return std::exchange(aside_, {}); }
  // The window is allocated whole, but its pages are touched only as text comes.
  [[nodiscard]] size_t memory_bytes() const override {
    return std::min<size_t>(ZSTD_sizeof_DCtx(context_.get()), text_bytes_ + size_t{2} * ZSTD_BLOCKSIZE_MAX);
  }
  [[nodiscard]] bool is_complete() const override { return has_begun_ && !frame_; }

 private:
  /// More than the size of `input` if that is too short to tell.
  [[nodiscard]] size_t block_size(std::string_view input) const {
    const std::uint64_t header = little_endian(input.substr(0, kBlockHeaderBytes));
    const bool is_last = (header & 1) != 0;
    const bool repeats_one_byte = (header >> 1 & 3) == 1;
    return kBlockHeaderBytes + (repeats_one_byte ? 1 : header >> 3) +
           (is_last && frame_->checksum ? kChecksumBytes : 0);
  }

  void open_frame(std::string_view header) {
    frame_.emplace();
    const std::uint64_t length = ZSTD_getFrameContentSize(header.data(), header.size());
    if (length < ZSTD_CONTENTSIZE_ERROR) frame_->text_left = length;
    if ((header[4] & 4) != 0) XXH64_reset(&frame_->checksum.emplace(), 0);
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::optional<Frame> frame_;
  std::string aside_;
  size_t text_bytes_ = 0;
  bool has_begun_ = false;
};

}  // namespace

std::optional<size_t> end_of_first_zstd_block(std::string_view frame) {
  const size_t start = header_size(frame) + kBlockHeaderBytes;
  if (frame.size() < start) return std::nullopt;
  const std::uint64_t block = little_endian(frame.substr(start - kBlockHeaderBytes, kBlockHeaderBytes));
  const std::uint64_t type = block >> 1 & 3;
  const bool has_reserved_value = (frame[4] & 0x18) != 0 || type == 3;
  if (has_reserved_value || block >> 3 > ZSTD_BLOCKSIZE_MAX) return 0;
  if (type != 1) return start + (block >> 3);
  return block >> 3 == ZSTD_BLOCKSIZE_MAX ? start + 1 : 0;  // any token is long enough for a run of one byte
}

std::unique_ptr<Decoder> make_zstd_decoder(bool takes_any_window) {
  return std::make_unique<ZstdDecoder>(takes_any_window);
}

}  // namespace seawall::proxy
