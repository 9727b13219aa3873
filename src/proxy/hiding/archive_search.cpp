#include "proxy/hiding/archive_search.hpp"

#include <spdlog/spdlog.h>

#include <cstring>
#include <utility>

namespace seawall::proxy {
namespace {

constexpr std::string_view kGzip = "\x1f\x8b\x08";
constexpr std::string_view kZstd = "\x28\xb5\x2f\xfd";
constexpr std::string_view kXz =
    "\xfd"
    "7zXZ";
constexpr std::string_view kBzip2 = "BZh";
constexpr std::string_view kZipEntry = "PK\3\4";
constexpr std::string_view kPdf = "%PDF-";
constexpr std::string_view kPdfStream = "stream";
constexpr size_t kLongestMagic = kPdfStream.size();

struct Magic {
  size_t offset = 0;
  std::string_view bytes;  // empty if there is none
};

/// In windows, so that an archive of many small entries is not read to its end for each.
Magic first_magic(std::string_view bytes, bool is_pdf) {
  constexpr size_t kWindowBytes = 4096;
  for (size_t start = 0; start < bytes.size(); start += kWindowBytes) {
    std::string_view window = bytes.substr(start, kWindowBytes + kLongestMagic);
    Magic first;
    for (const std::string_view magic : {kGzip, kZstd, kXz, kBzip2, kZipEntry, is_pdf ? kPdfStream : kPdf}) {
      const void* at = ::memmem(window.data(), window.size(), magic.data(), magic.size());
      if (at == nullptr) continue;
      first = {static_cast<size_t>(static_cast<const char*>(at) - bytes.data()), magic};
      window = window.substr(0, first.offset - start);
    }
    if (!first.bytes.empty()) return first;
  }
  return {bytes.size()};
}

struct Header {
  size_t length = 0;
  std::unique_ptr<Decoder> decoder;  // for what follows, if that is compressed in a known way
  bool is_stored = false;
};

/// Its first bytes tell its filters, so the dictionary before it need not be read.
std::optional<Header> read_pdf_stream(std::string_view bytes) {
  constexpr size_t kTellingBytes = 5;  // a group of ASCII85
  if (bytes.size() < kPdfStream.size() + 2 + kTellingBytes) return std::nullopt;
  const size_t length = kPdfStream.size() + (bytes[kPdfStream.size()] == '\r' ? 2 : 1);
  if (bytes[length - 1] != '\n') return Header{kPdfStream.size()};
  std::string_view start = bytes.substr(length, kTellingBytes);
  if (has_zlib_header(as_bytes(start))) return Header{length, Decoder::of("deflate")};
  std::string decoded;
  make_ascii85_decoder()->step(start, decoded);
  if (decoded.size() < 2 || !has_zlib_header(as_bytes(decoded))) return Header{length};
  return Header{length, Decoder::stacked(make_ascii85_decoder(), Decoder::of("deflate"))};
}

/// Of the bytes that begin with this magic. Nothing if too few have come.
std::optional<Header> read_header(std::string_view magic, std::string_view bytes) {
  const ByteView at = as_bytes(bytes);
  if (magic == kGzip) return Header{0, Decoder::of("gzip")};
  if (magic == kZstd) return Header{0, Decoder::of("zstd")};
  if (magic == kXz) return Header{0, make_xz_decoder()};
  if (magic == kBzip2) {
    constexpr std::string_view kFirstBlock = "1AY&SY";  // behind a digit
    const std::string_view rest = bytes.substr(std::min(magic.size() + 1, bytes.size()));
    if (rest.starts_with(kFirstBlock)) return Header{0, make_bzip2_decoder()};
    if (kFirstBlock.starts_with(rest)) return std::nullopt;
  }
  if (magic == kZipEntry) {
    constexpr size_t kFixedBytes = 30;
    if (at.size() < kFixedBytes) return std::nullopt;
    const auto number = [&](size_t offset) { return size_t{at[offset]} | size_t{at[offset + 1]} << 8; };
    const size_t method = number(8);
    const bool is_encrypted = (number(6) & 1) != 0;
    if (method != 8 || is_encrypted) return Header{.length = magic.size(), .is_stored = method == 0};
    const size_t length = kFixedBytes + number(26) + number(28);
    return length <= at.size() ? std::optional(Header{length, Decoder::of("deflate")}) : std::nullopt;
  }
  if (magic == kPdfStream) return read_pdf_stream(bytes);
  return Header{magic.size()};
}

}  // namespace

bool ArchiveSearch::step(std::string& part, bool is_last) {
  if ((depth_ == 0 || !hider_->is_on()) && input_.empty() && !entry_ && !is_busy_) return true;
  input_ += part;
  if (depth_ == 0) {
    is_busy_ = false;
    clean_ = read_ = input_.size();
  } else if (!entry_) {
    find_entry();
  } else if (!search_entry(is_last)) {
    return false;
  }
  if (is_last && !is_busy_) {
    clean_ = read_ = input_.size();
    is_pdf_ = false;
  }
  part.assign(input_, passed_, clean_ - passed_);
  passed_ = clean_;
  drop_used_input();
  return true;
}

void ArchiveSearch::give_up() {
  if (std::exchange(depth_, 0) == 0) return;
  spdlog::warn("the rest of an archive is not searched for addresses: it takes too much to unpack");
  entry_.reset();
  inner_.reset();
  is_busy_ |= held_bytes() > 0;
}

// A header that has not come whole may leave, since it holds no compressed text.
void ArchiveSearch::find_entry() {
  const std::string_view unread = std::string_view(input_).substr(read_);
  const Magic magic = first_magic(unread, is_pdf_);
  if (magic.bytes.empty()) {
    is_busy_ = false;
    read_ += magic.offset - std::min(magic.offset, kLongestMagic - 1);
  } else {
    std::optional<Header> header = read_header(magic.bytes, unread.substr(magic.offset));
    is_busy_ = header.has_value();
    is_pdf_ |= magic.bytes == kPdf;
    read_ += magic.offset + (header ? header->length : 0);
    has_stored_entry_ |= header && header->is_stored;
    if (header && header->decoder) begin_entry(std::move(header->decoder));
  }
  clean_ = std::max(clean_, is_busy_ ? read_ : input_.size());
}

void ArchiveSearch::begin_entry(std::unique_ptr<Decoder> decoder) {
  entry_ = {.decoder = std::move(decoder), .masker = {*hider_, *viewer_}, .clean_text = decoded_};
  entry_->masker.options = {.keeps_length = true, .spares_harmless = true};
  if (!inner_) inner_ = std::make_unique<ArchiveSearch>(*hider_, *viewer_, depth_ - 1);
}

// An entry that cannot be decoded ends there: its magic may have been chance.
bool ArchiveSearch::search_entry(bool is_last) {
  Entry& entry = *entry_;
  std::string text;
  if (!entry.has_ended && !inner_->is_busy()) {
    std::string_view unread = std::string_view(input_).substr(read_);
    const Decoder::Step step = entry.decoder->step(unread, text);
    const bool is_cut = is_last && step == Decoder::Step::needs_input;
    read_ = input_.size() - (is_cut ? 0 : unread.size());
    decoded_ += text.size();
    is_busy_ = is_last || step != Decoder::Step::needs_input;
    entry.has_ended = step == Decoder::Step::went_on ? entry.decoder->is_complete() : is_busy_;
    if (entry.decoder->seam(false)) entry.waiting.push_back({read_, decoded_});
  }
  if (!inner_->step(text, entry.has_ended)) return false;
  const bool is_done = entry.has_ended && !inner_->is_busy();
  entry.masker.mask(text, is_done);
  if (entry.masker.has_changed()) return false;
  entry.clean_text += text.size();
  for (; !entry.waiting.empty() && entry.waiting.front().text <= entry.clean_text; entry.waiting.pop_front())
    clean_ = std::max(clean_, entry.waiting.front().input);
  is_busy_ |= inner_->is_busy();
  if (is_done) entry_.reset();
  return true;
}

void ArchiveSearch::drop_used_input() {
  const size_t used = std::min(passed_, read_);
  if (is_busy_ && used < input_.size() / 2) return;
  input_.erase(0, used);
  if (input_.capacity() > 4 * input_.size()) input_.shrink_to_fit();
  for (size_t* offset : {&read_, &clean_, &passed_}) *offset -= used;
  if (!entry_) return;
  for (Place& place : entry_->waiting) place.input -= used;
}

size_t ArchiveSearch::decoder_bytes() const {
  return entry_ ? entry_->decoder->memory_bytes() + inner_->held_bytes() + inner_->decoder_bytes() : 0;
}

std::uint64_t ArchiveSearch::decoded_bytes() const {
  return decoded_ + (inner_ ? inner_->decoded_bytes() : 0);
}

}  // namespace seawall::proxy
