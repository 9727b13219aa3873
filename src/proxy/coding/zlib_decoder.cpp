// gzip (RFC 1952), and deflate with its zlib wrapper (RFC 1950) or, as some servers send it, without.
#include <zlib.h>

#include <array>
#include <utility>

#include "base/bytes.hpp"
#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {
namespace {

using namespace std::string_view_literals;

enum class Wrapper : std::uint8_t { gzip, zlib, none };

class ZlibSplice final : public Splice {
 public:
  /// `lead` brings the stream to the start of a block, on a byte boundary.
  ZlibSplice(Wrapper wrapper, std::string_view lead, uLong check, uLong size)
      : wrapper_(wrapper), lead_(lead), check_(check), size_(size) {}

  bool begin(std::string& out) override {
    out += lead_;
    return true;
  }

  void write(std::string& out, std::string_view text) override {
    constexpr size_t kMaxStoredBlock = 0xffff;
    for (size_t at = 0; at < text.size(); at += kMaxStoredBlock) {
      const std::string_view block = text.substr(at, kMaxStoredBlock);
      write_block(out, block, false);
      check_ =
          (wrapper_ == Wrapper::gzip ? crc32_z : adler32_z)(check_, as_bytes(block).data(), block.size());
    }
    size_ += text.size();
  }

  void finish(std::string& out) override {
    write_block(out, {}, true);
    if (wrapper_ == Wrapper::gzip) append_little_endian(out, check_ | size_ << 32, 8);
    if (wrapper_ == Wrapper::zlib) append_little_endian(out, __builtin_bswap32(check_), 4);
  }

 private:
  static void write_block(std::string& out, std::string_view block, bool is_last) {
    out += static_cast<char>(is_last);
    append_little_endian(out, block.size() | ~block.size() << 16, 4);
    out += block;
  }

  Wrapper wrapper_;
  std::string lead_;
  uLong check_;
  uLong size_;
};

class ZlibDecoder final : public Decoder {
 public:
  explicit ZlibDecoder(bool is_gzip) : wrapper_(is_gzip ? Wrapper::gzip : Wrapper::zlib) {}
  ZlibDecoder(const ZlibDecoder&) = delete;
  ZlibDecoder& operator=(const ZlibDecoder&) = delete;
  ~ZlibDecoder() override { inflateEnd(&stream_); }

  Step step(std::string_view& input, std::string& text) override {
    if (!within_stream_) {
      if (input.size() < 2) return Step::needs_input;
      if (!begin_stream(as_bytes(input))) return Step::broken;
    }
    std::array<Bytef, 32768> part;
    stream_.next_in = const_cast<Bytef*>(as_bytes(input).data());
    stream_.avail_in = input.size();
    stream_.next_out = part.data();
    stream_.avail_out = part.size();
    const int result = inflate(&stream_, Z_BLOCK);
    const size_t taken = input.size() - stream_.avail_in;
    if (taken > 0) last_byte_ = input[taken - 1];
    if (header_) take_header(input.substr(0, taken));
    input.remove_prefix(taken);
    is_drained_ = stream_.avail_out > 0;
    text += as_text({part.data(), part.size() - stream_.avail_out});
    if (result == Z_STREAM_END) within_stream_ = false;
    if (result == Z_BUF_ERROR && (stream_.data_type & kAfterBlock) == 0) return Step::needs_input;
    return result == Z_OK || result == Z_STREAM_END || result == Z_BUF_ERROR ? Step::went_on : Step::broken;
  }

  std::optional<Seam> seam(bool /*looks_hard*/) override {
    if (!within_stream_) {
      if (wrapper_ == Wrapper::gzip)
        return Seam{std::make_unique<ZlibSplice>(wrapper_, "\x1f\x8b\x08\0\0\0\0\0\0\xff"sv, 0, 0)};
      return Seam{has_begun_ ? nullptr : std::make_unique<ZlibSplice>(wrapper_, "\x78\x01", 1, 0)};
    }
    if ((stream_.data_type & (kAfterBlock | kInLastBlock)) != kAfterBlock)
      return is_drained_ && !header_ ? std::optional(Seam{.is_within_block = true}) : std::nullopt;
    // An empty stored block fills up the shared byte. Its three bits of header may spill into the next.
    const int spare_bits = stream_.data_type & 7;
    std::string lead;
    if (spare_bits > 0) {
      lead += static_cast<char>(last_byte_ & 0xff >> spare_bits);
      lead += spare_bits < 3 ? "\0\0\0\xff\xff"sv : "\0\0\xff\xff"sv;
    }
    return Seam{std::make_unique<ZlibSplice>(wrapper_, lead, stream_.adler, stream_.total_out),
                spare_bits > 0 ? 1U : 0U};
  }

  std::string take_aside() override { return std::exchange(aside_, {}); }
  [[nodiscard]] size_t memory_bytes() const override { return size_t{40} << 10; }
  [[nodiscard]] bool is_complete() const override { return has_begun_ && !within_stream_; }

 private:
  static constexpr int kInLastBlock = 64;  // bits of z_stream::data_type
  static constexpr int kAfterBlock = 128;

  void take_header(std::string_view bytes) {
    constexpr size_t kFixedBytes = 10;  // a name, a comment and extra fields may follow
    *header_ += bytes;
    if ((stream_.data_type & kAfterBlock) == 0) return;
    if (header_->size() > kFixedBytes) aside_.append(*header_, kFixedBytes).append("\n");
    header_.reset();
  }

  bool begin_stream(ByteView start) {
    within_stream_ = true;
    if (start[0] == 0x1f && start[1] == 0x8b) header_.emplace();
    if (std::exchange(has_begun_, true)) return wrapper_ == Wrapper::gzip && inflateReset(&stream_) == Z_OK;
    if (start[0] == 0x1f && start[1] == 0x8b) {
      wrapper_ = Wrapper::gzip;
    } else if (has_zlib_header(start)) {
      wrapper_ = Wrapper::zlib;
    } else if (wrapper_ == Wrapper::zlib) {
      wrapper_ = Wrapper::none;
    }
    constexpr int kEitherWrapper = 32;
    return inflateInit2(&stream_, wrapper_ == Wrapper::none ? -MAX_WBITS : MAX_WBITS + kEitherWrapper) ==
           Z_OK;
  }

  z_stream stream_{};
  Wrapper wrapper_;
  bool has_begun_ = false;
  bool within_stream_ = false;
  bool is_drained_ = true;
  std::optional<std::string> header_;  // gzip's, while it is being read
  std::string aside_;
  std::uint8_t last_byte_ = 0;
};

}  // namespace

std::unique_ptr<Decoder> make_zlib_decoder(bool is_gzip) {
  return std::make_unique<ZlibDecoder>(is_gzip);
}

}  // namespace seawall::proxy
