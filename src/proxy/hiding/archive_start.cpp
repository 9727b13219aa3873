#include "proxy/hiding/archive_start.hpp"

#include <algorithm>
#include <array>

namespace seawall::proxy {
namespace {

constexpr std::string_view kGzip = "\x1f\x8b\x08";
constexpr std::string_view kZstd = "\x28\xb5\x2f\xfd";
constexpr std::string_view kXz =
    "\xfd"
    "7zXZ";
constexpr std::string_view kBzip2 = "BZh";
constexpr std::string_view kZipEntry = "PK\3\4";
constexpr std::string_view kPdfStream = "stream";
/// Its first letter is a slash, which may be escaped.
constexpr std::string_view kXzInBase64 = "Td6WFo";
/// The last six begin such files in base64.
constexpr auto kMagics =
    std::to_array<std::string_view>({kGzip, kZstd, kXz, kBzip2, kZipEntry, kPdf, kPdfStream, "H4sI", "KLUv",
                                     kXzInBase64, "Qlpo", "UEsDB", "JVBERi"});
static_assert(std::ranges::max(kMagics, {}, &std::string_view::size).size() == kLongestMagic);

constexpr size_t first_pair(std::string_view bytes) {
  return static_cast<std::uint8_t>(bytes[0]) | size_t{static_cast<std::uint8_t>(bytes[1])} << 8;
}

constexpr auto kBeginsMagic = [] {
  std::array<bool, size_t{1} << 16> begins{};
  for (const std::string_view magic : kMagics) begins[first_pair(magic)] = true;
  return begins;
}();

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
  constexpr size_t kDeflate = 8;
  constexpr size_t kLzma = 14;
  const ByteView at = as_bytes(bytes);
  if (at.size() < kFixedBytes) return std::nullopt;
  const auto number = [&](size_t offset) { return size_t{at[offset]} | size_t{at[offset + 1]} << 8; };
  const size_t method = number(8);
  const bool is_encrypted = (number(6) & 1) != 0;
  // The other known methods have magic numbers of their own.
  if ((method != kDeflate && method != kLzma) || is_encrypted)
    return ArchiveHeader{.length = kZipEntry.size(), .is_stored = method == 0};
  constexpr size_t kSettingsBytes = 5;  // LZMA's, behind its version and their length
  const size_t length = kFixedBytes + number(26) + number(28) + (method == kLzma ? 4 + kSettingsBytes : 0);
  if (length > at.size()) return std::nullopt;
  if (method == kDeflate) return ArchiveHeader{length, Decoder::of("deflate")};
  const size_t size = number(22) | number(24) << 16;
  const bool ends_at_size = (number(6) & 2) == 0 && size != 0 && size != UINT32_MAX;
  return ArchiveHeader{length, make_lzma_decoder(bytes.substr(length - kSettingsBytes, kSettingsBytes),
                                                 ends_at_size ? std::optional(size) : std::nullopt)};
}

}  // namespace

Magic first_magic(std::string_view bytes, bool is_pdf) {
  for (std::string_view rest = bytes; rest.size() > 1; rest.remove_prefix(1)) {
    if (!kBeginsMagic[first_pair(rest)]) continue;
    for (const std::string_view magic : kMagics) {
      if (rest.starts_with(magic) && magic != (is_pdf ? kPdf : kPdfStream))
        return {bytes.size() - rest.size(), magic};
    }
  }
  return {bytes.size()};
}

std::optional<ArchiveHeader> read_header(std::string_view magic, std::string_view bytes) {
  if (magic == kGzip) return ArchiveHeader{0, Decoder::of("gzip")};
  if (magic == kZstd) return ArchiveHeader{0, Decoder::of("zstd")};
  if (magic == kXz) return ArchiveHeader{0, make_xz_decoder()};
  if (magic == kBzip2) {
    constexpr std::string_view kFirstBlock = "1AY&SY";  // behind a digit
    const std::string_view rest = bytes.substr(std::min(magic.size() + 1, bytes.size()));
    if (rest.starts_with(kFirstBlock)) return ArchiveHeader{0, make_bzip2_decoder()};
    if (kFirstBlock.starts_with(rest)) return std::nullopt;
  }
  if (magic == kZipEntry) return read_zip_entry(bytes);
  if (magic == kPdfStream) return read_pdf_stream(bytes);
  if (magic == kPdf || magic == kBzip2) return ArchiveHeader{magic.size()};
  return ArchiveHeader{.decoder = make_base64_decoder(magic == kXzInBase64 ? "/" : ""), .is_base64 = true};
}

}  // namespace seawall::proxy
