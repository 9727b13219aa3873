#include "proxy/hiding/archive_start.hpp"

#define XXH_INLINE_ALL
#include <absl/base/internal/endian.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <lzma.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include <boost/locale/utf.hpp>

#include "proxy/coding/base64_letters.hpp"

namespace seawall::proxy {
namespace {

constexpr std::string_view kGzip = "\x1f\x8b\x08";
constexpr std::string_view kZstd = "\x28\xb5\x2f\xfd";
constexpr std::string_view kXz =
    "\xfd"
    "7zXZ";
constexpr std::string_view kLz4 = "\x04\x22\x4d\x18";
constexpr std::string_view kBzip2 = "BZh";
constexpr std::string_view kZipEntry = "PK\3\4";
constexpr std::string_view kPdfStream = "stream";
constexpr std::string_view kPdfSignature = "/ByteR";
constexpr std::string_view kPng = "\x89PNG\r\n";
constexpr std::string_view kPngPixels = "IDATx";  // with the first byte of zlib, so that they stay packed
constexpr std::string_view kAvroFile = "Obj\1";
/// Its first letter is a slash, which may be escaped.
constexpr std::string_view kXzInBase64 = "Td6WFo";
constexpr std::array kMagics = {kGzip, kZstd, kXz, kBzip2, kZipEntry, kPdf, kPng, kPngPixels, kAvroFile};
constexpr std::array kWithinPdf = {kPdfStream, kPdfSignature};
/// 7z, RAR and LZ4.
constexpr auto kWithoutDecoder =
    std::to_array<std::string_view>({"7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", kLz4});
/// How such files begin in base64.
constexpr auto kInBase64 = std::to_array<std::string_view>(
    {"H4sI", "KLUv", kXzInBase64, "Qlpo", "UEsDB", "JVBERi", "iVBORw", "N3q8ry", "UmFyIR", "BCJNG"});
/// zlib at each level. The third letter is that one, or one of the next three.
constexpr auto kZlibInBase64 = std::to_array<std::string_view>({"eAE", "eF4", "eJw", "eNo"});

/// The first letters of a magic under further layers of base64.
struct Nested {
  std::array<char, kLongestMagic> letters{};
  size_t size = 0;

  constexpr Nested() = default;
  constexpr explicit Nested(std::string_view inner) : size(std::min(kLongestMagic, inner.size() * 8 / 6)) {
    std::uint64_t bits = 0;
    for (const char byte : inner) bits = bits << 8 | static_cast<std::uint8_t>(byte);
    for (size_t i = 0; i < size; ++i)
      letters[i] = base64::kAlphanumerics[bits >> (8 * inner.size() - 6 * (i + 1)) & 63];
  }
  [[nodiscard]] constexpr std::string_view text() const { return {letters.data(), size}; }
};

/// Layer upon layer, all come to begin alike.
constexpr auto kNested = [] {
  constexpr size_t kLayers = 8;
  std::array<Nested, kLayers*(kInBase64.size() + 4 * kZlibInBase64.size())> all;
  size_t count = 0;
  const auto add = [&](std::string_view magic) {
    for (size_t layer = 0; layer < kLayers; ++layer) magic = (all[count++] = Nested(magic)).text();
  };
  for (const std::string_view magic : kInBase64) add(magic == kXzInBase64 ? "/Td6WF" : magic);
  for (const std::string_view magic : kZlibInBase64) {
    for (std::array word = {magic[0], magic[1], magic[2]}; word[2] < magic[2] + 4; ++word[2])
      add({word.data(), word.size()});
  }
  return all;
}();

constexpr size_t first_pair(std::string_view bytes) {
  return static_cast<std::uint8_t>(bytes[0]) | size_t{static_cast<std::uint8_t>(bytes[1])} << 8;
}

enum class Kind : std::uint8_t { none, within_pdf, magic, without_decoder, in_base64, zlib, zlib_in_base64 };

/// What each pair of bytes may begin.
constexpr auto kKinds = [] {
  std::array<Kind, size_t{1} << 16> kinds{};
  for (size_t first = 0x08; first <= 0x78; first += 0x10) {
    for (size_t level = 0; level < 0x100; level += 0x40) {
      const size_t second = level + 31 - (first << 8 | level) % 31;
      if (first == 0x78 || level != 0x40) kinds[first | second << 8] = Kind::zlib;  // "HK" and "XG" are words
    }
  }
  const auto add = [&](const auto& magics, Kind kind) {
    for (const std::string_view magic : magics) kinds[first_pair(magic)] = kind;
  };
  add(kMagics, Kind::magic);
  add(kWithinPdf, Kind::within_pdf);
  add(kWithoutDecoder, Kind::without_decoder);
  add(kInBase64, Kind::in_base64);
  for (const Nested& magic : kNested) kinds[first_pair(magic.text())] = Kind::in_base64;
  add(kZlibInBase64, Kind::zlib_in_base64);
  return kinds;
}();

std::string_view nested_magic(std::string_view bytes) {
  static const auto kAll = [] {
    absl::flat_hash_set<std::string_view> all;
    for (const Nested& magic : kNested) all.insert(magic.text());
    return all;
  }();
  for (size_t size = base64::kGroup; size <= kLongestMagic; ++size) {
    if (const auto found = kAll.find(bytes.substr(0, size)); found != kAll.end()) return *found;
  }
  return {};
}

/// The magic at that place, or nothing.
std::string_view magic_at(std::string_view bytes, size_t at) {
  const std::string_view rest = bytes.substr(at);
  const auto one_of = [&](const auto& magics) {
    const auto found =
        std::ranges::find_if(magics, [&](std::string_view magic) { return rest.starts_with(magic); });
    return found == magics.end() ? std::string_view() : *found;
  };
  const auto begins_word = [&](std::string_view magic) {
    return rest.size() > 2 && first_pair(rest) == first_pair(magic) && rest[2] >= magic[2] &&
           rest[2] < magic[2] + 4 && ends_word(bytes.substr(0, at));
  };
  switch (kKinds[first_pair(rest)]) {
    case Kind::within_pdf:
      return one_of(kWithinPdf);
    case Kind::without_decoder:
      return one_of(kWithoutDecoder);
    case Kind::in_base64:
      return one_of(kInBase64).empty() ? nested_magic(rest) : one_of(kInBase64);
    case Kind::zlib:
      return rest.substr(0, 2);
    case Kind::zlib_in_base64:
      return rest.substr(0, std::ranges::any_of(kZlibInBase64, begins_word) ? 3 : 0);
    default:
      return one_of(kMagics);
  }
}

/// In UTF-8, whose last character may be cut.
bool begins_text(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  for (const auto* at = bytes.begin(); at != bytes.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(at, bytes.end());
    if (code == utf::illegal || (code < 0x80 && !absl::ascii_isprint(code) && !absl::ascii_isspace(code)))
      return false;
  }
  return true;
}

/// Text may hold its two bytes, as in "x^2", but compressed bytes do not go on as text for long.
std::optional<ArchiveHeader> read_zlib(std::string_view bytes) {
  constexpr size_t kTellingBytes = 16;
  if (!begins_text(bytes.substr(0, kTellingBytes))) return ArchiveHeader{0, Decoder::of("deflate")};
  return bytes.size() < kTellingBytes ? std::nullopt : std::optional(ArchiveHeader{1});
}

/// Its first bytes tell its filters, so the dictionary before it need not be read.
std::optional<ArchiveHeader> read_pdf_stream(std::string_view bytes) {
  constexpr size_t kTellingBytes = 5;  // a group of ASCII85
  if (bytes.size() < kPdfStream.size() + 2 + kTellingBytes) return std::nullopt;
  const size_t length = kPdfStream.size() + (bytes[kPdfStream.size()] == '\r' ? 2 : 1);
  if (bytes[length - 1] != '\n') return ArchiveHeader{kPdfStream.size()};
  std::string_view start = bytes.substr(length, kTellingBytes);
  if (has_zlib_header(as_bytes(start))) return ArchiveHeader{length, Decoder::of("deflate")};
  std::string decoded;
  make_ascii85_decoder()->step(start, decoded);
  if (decoded.size() < 2 || !has_zlib_header(as_bytes(decoded))) return ArchiveHeader{length};
  return ArchiveHeader{length, Decoder::stacked(make_ascii85_decoder(), Decoder::of("deflate"))};
}

std::optional<ArchiveHeader> read_zip_entry(std::string_view bytes) {
  constexpr size_t kFixedBytes = 30;
  constexpr size_t kStored = 0;
  constexpr size_t kDeflate = 8;
  constexpr size_t kLzma = 14;
  constexpr std::array<size_t, 3> kWithOwnMagic = {12, 93, 95};  // bzip2, zstd and xz
  const ByteView at = as_bytes(bytes);
  if (at.size() < kFixedBytes) return std::nullopt;
  const auto number = [&](size_t offset) { return size_t{at[offset]} | size_t{at[offset + 1]} << 8; };
  const size_t method = number(8);
  const bool is_encrypted = (number(6) & 1) != 0;
  // Programs hold its magic as a constant, but not with a version, a method and a name behind it.
  const bool is_sure = at[4] < 100 && method < 100 && number(26) > 0 && number(26) < 4096;
  if (is_encrypted || (method != kDeflate && method != kLzma)) {
    const bool is_readable =
        !is_encrypted && (method == kStored || std::ranges::count(kWithOwnMagic, method) > 0);
    return ArchiveHeader{.length = kZipEntry.size(),
                         .has_checksum = method == kStored,
                         .is_unsearchable = is_sure && !is_readable};
  }
  constexpr size_t kSettingsBytes = 5;  // LZMA's, behind its version and their length
  const size_t length = kFixedBytes + number(26) + number(28) + (method == kLzma ? 4 + kSettingsBytes : 0);
  if (length > at.size()) return std::nullopt;
  if (method == kDeflate) return ArchiveHeader{length, Decoder::of("deflate")};
  const size_t size = number(22) | number(24) << 16;
  const bool ends_at_size = (number(6) & 2) == 0 && size != 0 && size != UINT32_MAX;
  return ArchiveHeader{length, make_lzma_decoder(bytes.substr(length - kSettingsBytes, kSettingsBytes),
                                                 ends_at_size ? std::optional(size) : std::nullopt)};
}

// The next three can withhold a file that names no address. Their magics are short enough for random ids to
// spell them, so the rest of the header must be right too.

std::optional<ArchiveHeader> read_start_of_zstd(std::string_view bytes) {
  const std::optional<size_t> end = end_of_first_zstd_block(bytes);
  if (!end) return std::nullopt;
  return ArchiveHeader{
      .decoder = make_zstd_decoder(/*takes_any_window=*/true), .must_decode = *end > 0, .least_bytes = *end};
}

std::optional<ArchiveHeader> read_start_of_xz(std::string_view bytes) {
  if (bytes.size() < LZMA_STREAM_HEADER_SIZE) return std::nullopt;
  lzma_stream_flags flags{};
  const lzma_ret result = lzma_stream_header_decode(&flags, as_bytes(bytes).data());
  return ArchiveHeader{.decoder = make_xz_decoder(),
                       .must_decode = result == LZMA_OK || result == LZMA_OPTIONS_ERROR};
}

std::optional<ArchiveHeader> read_start_of_lz4(std::string_view bytes) {
  const ByteView descriptor = as_bytes(bytes.substr(kLz4.size()));
  if (descriptor.empty()) return std::nullopt;
  const size_t length = 2 + (descriptor[0] & 8) + (descriptor[0] & 1) * 4;  // with a size and a dictionary
  if (descriptor.size() < length + 1 + 4) return std::nullopt;  // its checksum, and the first block's size
  const std::uint32_t block_bytes = absl::little_endian::Load32(&descriptor[length + 1]) & INT32_MAX;
  const bool is_sure = (descriptor[0] & 0xc2) == 0x40 && (descriptor[1] & 0xcf) == 0x40 &&
                       (XXH32(descriptor.data(), length, 0) >> 8 & 0xff) == descriptor[length] &&
                       block_bytes <= 256U << 2 * (descriptor[1] >> 4);
  return ArchiveHeader{.length = kLz4.size(), .has_checksum = true, .is_unsearchable = is_sure};
}

}  // namespace

bool ends_word(std::string_view text) {
  text.remove_prefix(text.size() - std::min(text.size(), base64::kLongestEscape));
  base64::Character last;
  for (; !text.empty(); text.remove_prefix(last.size)) last = base64::first_character(text);
  return !absl::ascii_isalnum(last.value);
}

Magic first_magic(std::string_view bytes, bool is_pdf) {
  const Kind least = is_pdf ? Kind::within_pdf : Kind::magic;
  const auto may_begin = [&](const char& byte) { return kKinds[first_pair({&byte, 2})] >= least; };
  const char* const last = bytes.end() - (bytes.empty() ? 0 : 1);
  for (const char* at = bytes.begin(); (at = std::find_if(at, last, may_begin)) != last; ++at) {
    const size_t offset = at - bytes.begin();
    if (const std::string_view magic = magic_at(bytes, offset); !magic.empty()) return {offset, magic};
  }
  return {bytes.size()};
}

size_t find_rare_magic(std::string_view bytes) {
  for (size_t at = 0;; ++at) {
    const Magic magic = first_magic(bytes.substr(at), false);
    if (magic.bytes.empty()) return std::string_view::npos;
    at += magic.offset;
    if (const Kind kind = kKinds[first_pair(magic.bytes)]; kind == Kind::magic || kind == Kind::in_base64)
      return at;
  }
}

std::optional<ArchiveHeader> read_header(std::string_view magic, std::string_view bytes, bool is_start) {
  const Kind kind = kKinds[first_pair(magic)];
  if (kind == Kind::in_base64 || kind == Kind::zlib_in_base64)
    return ArchiveHeader{.decoder = make_base64_decoder(magic == kXzInBase64 ? "/" : ""), .is_base64 = true};
  if (kind == Kind::zlib) return read_zlib(bytes);
  if (magic == kGzip) return ArchiveHeader{0, Decoder::of("gzip")};
  if (magic == kZstd)
    return is_start ? read_start_of_zstd(bytes)
                    : ArchiveHeader{0, make_zstd_decoder(/*takes_any_window=*/true)};
  if (magic == kXz) return is_start ? read_start_of_xz(bytes) : ArchiveHeader{0, make_xz_decoder()};
  if (magic == kLz4 && is_start) return read_start_of_lz4(bytes);
  if (magic == kBzip2) {
    constexpr std::string_view kFirstBlock = "1AY&SY";  // behind a digit
    const std::string_view rest = bytes.substr(std::min(magic.size() + 1, bytes.size()));
    if (rest.starts_with(kFirstBlock)) return ArchiveHeader{0, make_bzip2_decoder()};
    if (kFirstBlock.starts_with(rest)) return std::nullopt;
  }
  if (magic == kZipEntry) return read_zip_entry(bytes);
  if (magic == kPdfStream) return read_pdf_stream(bytes);
  return ArchiveHeader{.length = magic.size(),
                       .has_checksum = magic == kPng || magic == kAvroFile || magic == kPdfSignature ||
                                       kind == Kind::without_decoder,
                       .is_unsearchable = kind == Kind::without_decoder && is_start};
}

}  // namespace seawall::proxy
