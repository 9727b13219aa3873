#include "proxy/hiding/archive_search.hpp"

#include <utility>

namespace seawall::proxy {
namespace {

/// A body's archives may unpack to this much, and beyond it to what the best deflate stream of its size
/// could.
constexpr size_t kFreeUnpackedBytes = size_t{1} << 30;
constexpr size_t kMaxWaitingBytes = size_t{16} << 20;

}  // namespace

bool ArchiveSearch::step(std::string& part, bool is_last) {
  if ((depth_ == 0 || !hider_->is_on()) && input_.empty() && !entry_ && !is_busy_) {
    left_out_.clear();
    return true;
  }
  input_ += part;
  if (!entry_) {
    find_entry();
  } else if (!search_entry(is_last)) {
    return false;
  }
  if (is_last && !is_busy_) {
    clean_ = read_ = input_.size();
    is_pdf_ = has_stored_entry_ = false;
  }
  part.assign(input_, passed_, clean_ - passed_);
  passed_ = clean_;
  drop_used_input();
  return true;
}

void ArchiveSearch::leave_out(size_t offset, std::uint64_t length) {
  const std::uint64_t from = dropped_ + input_.size() + offset;
  left_out_.emplace_back(from, from + length);
}

bool ArchiveSearch::is_too_costly(std::uint64_t sent_bytes) const {
  return decoded_bytes() > kFreeUnpackedBytes + Decoder::kMaxRatio * sent_bytes ||
         read_ > clean_ + kMaxWaitingBytes;
}

// A header that has not come whole may leave, since it holds no compressed text.
void ArchiveSearch::find_entry() {
  const std::string_view unread = std::string_view(input_).substr(read_);
  const Magic magic = first_magic(unread, is_pdf_);
  const std::uint64_t place = dropped_ + read_ + (magic.bytes.empty() ? 0 : magic.offset);
  while (!left_out_.empty() && left_out_.front().second <= place) left_out_.pop_front();
  if (magic.bytes.empty()) {
    is_busy_ = false;
    read_ += magic.offset - std::min(magic.offset, kLongestMagic - 1);
  } else if (!left_out_.empty() && left_out_.front().first <= place) {
    is_busy_ = true;
    read_ = std::min<std::uint64_t>(left_out_.front().second - dropped_, input_.size());
  } else {
    std::optional<ArchiveHeader> header = read_header(magic.bytes, unread.substr(magic.offset));
    is_busy_ = header.has_value();
    is_pdf_ |= magic.bytes == kPdf;
    read_ += magic.offset + (header ? header->length : 0);
    has_stored_entry_ |= header && header->is_stored;
    if (header && header->decoder) begin_entry(std::move(*header));
  }
  clean_ = std::max(clean_, is_busy_ ? read_ : input_.size());
}

void ArchiveSearch::begin_entry(ArchiveHeader header) {
  entry_ = {.decoder = std::move(header.decoder),
            .masker = {*hider_, *viewer_},
            .is_base64 = header.is_base64,
            .clean_text = decoded_};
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
  // What stands plain in base64 is masked there, unless that would spoil a checksum.
  const bool is_masked_later = entry.is_base64 && !inner_->has_stored_entry();
  if (!inner_->step(text, entry.has_ended)) return false;
  const bool is_done = entry.has_ended && !inner_->is_busy();
  if (!is_masked_later) entry.masker.mask(text, is_done);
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
  dropped_ += used;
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
