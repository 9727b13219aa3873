// xz and bare LZMA, which are no codings of HTTP but may lie within a body. They cannot be spliced.
#include <lzma.h>

#include <array>

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

class XzDecoder final : public Decoder {
 public:
  // A dictionary of any size is taken: what counts is how much of it the text fills.
  XzDecoder() : result_(lzma_stream_decoder(&stream_, UINT64_MAX, LZMA_IGNORE_CHECK)) {}
  /// For what follows this header of a .lzma file.
  explicit XzDecoder(std::string_view header) : result_(lzma_alone_decoder(&stream_, UINT64_MAX)) {
    std::string no_text;
    run(header, no_text);
  }
  XzDecoder(const XzDecoder&) = delete;
  XzDecoder& operator=(const XzDecoder&) = delete;
  ~XzDecoder() override { lzma_end(&stream_); }

  Step step(std::string_view& input, std::string& text) override {
    if (input.empty() && is_drained_) return Step::needs_input;
    run(input, text);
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
  void run(std::string_view& input, std::string& text) {
    std::array<std::uint8_t, kSlowStepBytes> part;
    stream_.next_in = as_bytes(input).data();
    stream_.avail_in = input.size();
    stream_.next_out = part.data();
    stream_.avail_out = part.size();
    result_ = lzma_code(&stream_, LZMA_RUN);
    input.remove_prefix(input.size() - stream_.avail_in);
    text += as_text(ByteView(part).first(part.size() - stream_.avail_out));
    is_drained_ = stream_.avail_out > 0;
  }

  lzma_stream stream_{};
  lzma_ret result_;
  bool is_drained_ = true;
};

}  // namespace

std::unique_ptr<Decoder> make_xz_decoder() {
  return std::make_unique<XzDecoder>();
}

std::unique_ptr<Decoder> make_lzma_decoder(std::string_view settings,
                                           std::optional<std::uint64_t> text_bytes) {
  // No worker has room for a larger dictionary, so none would be filled.
  constexpr std::uint64_t kMaxDictionaryBytes = std::uint64_t{256} << 20;
  std::string header(settings);
  if (as_bytes(settings).back() >= kMaxDictionaryBytes >> 24) {
    header.resize(1);
    append_little_endian(header, kMaxDictionaryBytes, 4);
  }
  append_little_endian(header, text_bytes.value_or(UINT64_MAX), 8);
  return std::make_unique<XzDecoder>(header);
}

}  // namespace seawall::proxy
