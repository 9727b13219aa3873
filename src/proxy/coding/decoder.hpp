// Undoes a content coding in steps of bounded size, and knows where its stream can be carried on with other
// text. That lets compressed bytes pass as they came until the moment that something in them must change.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace seawall::proxy {

/// Carries a coded stream on from a seam to a valid end, in blocks that are not compressed.
class Splice {
 public:
  virtual ~Splice() = default;

  /// Call first. False if the stream cannot be carried on from here after all.
  virtual bool begin(std::string& out) = 0;
  virtual void write(std::string& out, std::string_view text) = 0;
  virtual void finish(std::string& out) = 0;
  /// Whether the stream has already stated how long its text is.
  [[nodiscard]] virtual bool fixes_length() const { return false; }
};

/// A place up to which all input has become text. Most are between two blocks.
struct Seam {
  std::unique_ptr<Splice> splice;  ///< Null if nothing can follow.
  size_t shared_bytes = 0;         ///< 1 if the next block begins within the last byte that was taken.
  bool is_within_block = false;    ///< Or it may be. It has no splice, but a later one can.
};

class Decoder {
 public:
  enum class Step : std::uint8_t { went_on, needs_input, broken };
  static constexpr size_t kStepBytes = size_t{128} << 10;
  /// xz and bzip2 take about as long for this.
  static constexpr size_t kSlowStepBytes = size_t{16} << 10;
  /// No stream of deflate decodes to more times its size.
  static constexpr size_t kMaxRatio = 1100;

  /// For gzip, deflate, br or zstd. Null for any other name.
  static std::unique_ptr<Decoder> of(std::string_view coding);
  static bool knows(std::string_view coding);
  /// For a coding that was applied on top of another.
  static std::unique_ptr<Decoder> stacked(std::unique_ptr<Decoder> outer, std::unique_ptr<Decoder> inner);
  virtual ~Decoder() = default;

  /// Takes from the front of `input`, and appends at most kStepBytes to `text`. Offer the rest again.
  virtual Step step(std::string_view& input, std::string& text) = 0;
  /// The seam, if the input taken so far ends at one. `looks_hard` allows it work to find a block's end.
  virtual std::optional<Seam> seam(bool looks_hard) = 0;
  /// What the stream has carried besides its text since the last call, such as a file's name.
  virtual std::string take_aside() { return {}; }
  /// About how much memory it takes, mostly for its window.
  [[nodiscard]] virtual size_t memory_bytes() const = 0;
  /// Whether the input taken so far is a whole stream.
  [[nodiscard]] virtual bool is_complete() const = 0;
};

/// Whether these two bytes can begin deflate in its zlib wrapper.
inline bool has_zlib_header(ByteView start) {
  return (start[0] & 0x8f) == 8 && (start[0] << 8 | start[1]) % 31 == 0;
}

// One file each.
std::unique_ptr<Decoder> make_zlib_decoder(bool is_gzip);
std::unique_ptr<Decoder> make_brotli_decoder();
/// A coding may have a window of 128 MiB. An archive cannot be asked for again with a smaller one.
std::unique_ptr<Decoder> make_zstd_decoder(bool takes_any_window = false);
/// For bytes that begin with zstd's magic. Nothing if too few have come, and 0 if that magic seems chance.
std::optional<size_t> end_of_first_zstd_block(std::string_view frame);
std::unique_ptr<Decoder> make_xz_decoder();
/// For LZMA without a container, after its five bytes of settings. Without a size, its end must be marked.
std::unique_ptr<Decoder> make_lzma_decoder(std::string_view settings,
                                           std::optional<std::uint64_t> text_bytes);
std::unique_ptr<Decoder> make_bzip2_decoder();
std::unique_ptr<Decoder> make_ascii85_decoder();
/// For one word of base64, of which the letters in `start` have gone by.
std::unique_ptr<Decoder> make_base64_decoder(std::string_view start = {});

inline void append_little_endian(std::string& out, std::uint64_t value, int bytes) {
  for (int i = 0; i < bytes; ++i) out += static_cast<char>(value >> 8 * i);
}

}  // namespace seawall::proxy
