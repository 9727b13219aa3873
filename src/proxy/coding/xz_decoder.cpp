// xz, which is no coding of HTTP but may lie within a body. It cannot be spliced.
#include <lzma.h>

#include <array>

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

/// The strongest preset has a dictionary of 64 MiB.
constexpr std::uint64_t kMaxMemoryBytes = std::uint64_t{130} << 20;

class XzDecoder final : public Decoder {
 public:
  XzDecoder() : result_(lzma_stream_decoder(&stream_, kMaxMemoryBytes, LZMA_IGNORE_CHECK)) {}
  XzDecoder(const XzDecoder&) = delete;
  XzDecoder& operator=(const XzDecoder&) = delete;
  ~XzDecoder() override { lzma_end(&stream_); }

  Step step(std::string_view& input, std::string& text) override {
    if (input.empty() && is_drained_) return Step::needs_input;
    std::array<std::uint8_t, kSlowStepBytes> part;
    stream_.next_in = as_bytes(input).data();
    stream_.avail_in = input.size();
    stream_.next_out = part.data();
    stream_.avail_out = part.size();
    result_ = lzma_code(&stream_, LZMA_RUN);
    input.remove_prefix(input.size() - stream_.avail_in);
    text += as_text(ByteView(part).first(part.size() - stream_.avail_out));
    is_drained_ = stream_.avail_out > 0;
    return result_ == LZMA_OK || is_complete() ? Step::went_on : Step::broken;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override {
    return is_drained_ ? std::optional(Seam()) : std::nullopt;
  }
  // The dictionary's pages are touched only as text comes.
  [[nodiscard]] size_t memory_bytes() const override {
    return std::min(lzma_memusage(&stream_), stream_.total_out + kStepBytes);
  }
  [[nodiscard]] bool is_complete() const override { return result_ == LZMA_STREAM_END; }

 private:
  lzma_stream stream_{};
  lzma_ret result_;
  bool is_drained_ = true;
};

}  // namespace

std::unique_ptr<Decoder> make_xz_decoder() {
  return std::make_unique<XzDecoder>();
}

}  // namespace seawall::proxy
