// bzip2, which is no coding of HTTP but may lie within a body. It cannot be spliced.
// A block gives no text until it is whole. So a step either takes input or gives text, and the library never
// reads on into the next block unnoticed.
#include <bzlib.h>

#include <array>

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

class Bzip2Decoder final : public Decoder {
 public:
  Bzip2Decoder() : result_(BZ2_bzDecompressInit(&stream_, 0, 0)) {}
  Bzip2Decoder(const Bzip2Decoder&) = delete;
  Bzip2Decoder& operator=(const Bzip2Decoder&) = delete;
  ~Bzip2Decoder() override { BZ2_bzDecompressEnd(&stream_); }

  Step step(std::string_view& input, std::string& text) override {
    if (may_have_text_) {
      give(text);
    } else if (input.empty()) {
      return Step::needs_input;
    } else {
      take(input);
    }
    return result_ == BZ_OK || is_complete() ? Step::went_on : Step::broken;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override {
    return has_given_text_ && !may_have_text_ ? std::optional(Seam()) : std::nullopt;
  }
  // Four bytes for each of a block's 900,000.
  [[nodiscard]] size_t memory_bytes() const override { return size_t{4} << 20; }
  [[nodiscard]] bool is_complete() const override { return result_ == BZ_STREAM_END; }

 private:
  void take(std::string_view& input) {
    const std::string_view offered = input.substr(0, kSlowStepBytes);
    stream_.next_in = const_cast<char*>(offered.data());  // it is only read
    stream_.avail_in = offered.size();
    stream_.avail_out = 0;
    result_ = BZ2_bzDecompress(&stream_);
    input.remove_prefix(offered.size() - stream_.avail_in);
    may_have_text_ = true;
    has_given_text_ = false;
  }

  void give(std::string& text) {
    std::array<char, kSlowStepBytes> part;
    stream_.avail_in = 0;
    stream_.next_out = part.data();
    stream_.avail_out = part.size();
    result_ = BZ2_bzDecompress(&stream_);
    text.append(part.data(), part.size() - stream_.avail_out);
    may_have_text_ = stream_.avail_out == 0;
    has_given_text_ |= stream_.avail_out < part.size();
  }

  bz_stream stream_{};
  int result_;
  bool may_have_text_ = false;
  bool has_given_text_ = false;  // since it last took input
};

}  // namespace

std::unique_ptr<Decoder> make_bzip2_decoder() {
  return std::make_unique<Bzip2Decoder>();
}

}  // namespace seawall::proxy
