#include "proxy/hiding/archive_search.hpp"

#include <utility>

#include "proxy/coding/base64_letters.hpp"

namespace seawall::proxy {
namespace {

/// A body's archives may unpack to this much, and beyond it to what the best deflate stream of its size
/// could.
constexpr size_t kFreeUnpackedBytes = size_t{1} << 30;
constexpr size_t kMaxWaitingBytes = size_t{16} << 20;

}  // namespace

bool ArchiveSearch::step(std::string& part, bool is_last) {
  if (!hider_->is_on() && input_.empty() && !pdf_ && !entry_ && !is_busy_) {
    left_out_.clear();
    return true;
  }
  input_ += part;
  if (!(entry_ ? search_entry(is_last) : find_entry())) return false;
  const bool is_done = is_last && !is_busy_;
  if (is_done) clean_ = read_ = input_.size();
  part.assign(input_, passed_, clean_ - passed_);
  passed_ = clean_;
  drop_used_input();
  if (pdf_ && !pdf_->step(part, is_done)) return false;
  if (is_done) {
    body_start_ = dropped_;
    has_checksum_ = false;
    pdf_.reset();
  }
  return true;
}

// The decoder stays, in case its stream goes on in the next message.
bool ArchiveSearch::release(std::string& part) {
  if (entry_) {
    std::string text;
    if (!inner_->release(text)) return false;
    if (!entry_->is_base64 || inner_->has_checksum()) entry_->masker.mask(text, true);
    if (entry_->masker.has_changed()) return false;
    entry_->clean_text += text.size();
  }
  std::string rest = input_.substr(passed_);
  passed_ = clean_ = input_.size();
  drop_used_input();
  if (pdf_ && !pdf_->step(rest, true)) return false;
  part += rest;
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
bool ArchiveSearch::find_entry() {
  const std::string_view unread = std::string_view(input_).substr(read_);
  const Magic magic = first_magic(unread, pdf_ != nullptr);
  const std::uint64_t place = dropped_ + read_ + (magic.bytes.empty() ? 0 : magic.offset);
  while (!left_out_.empty() && left_out_.front().second <= place) left_out_.pop_front();
  if (magic.bytes.empty()) {
    is_busy_ = false;
    read_ += magic.offset - std::min(magic.offset, kLongestMagic - 1);
  } else if (!left_out_.empty() && left_out_.front().first <= place) {
    is_busy_ = true;
    read_ = std::min<std::uint64_t>(left_out_.front().second - dropped_, input_.size());
  } else {
    std::optional<ArchiveHeader> header =
        read_header(magic.bytes, unread.substr(magic.offset), place == body_start_);
    if (header && (header->is_unsearchable || (header->decoder && depth_ == 0))) return false;
    is_busy_ = header.has_value();
    has_rare_magic_ |= find_rare_magic(magic.bytes) == 0;
    if (magic.bytes == kPdf && !pdf_) pdf_ = std::make_unique<PdfStrings>(*hider_, *viewer_);
    read_ += magic.offset + (header ? header->length : 0);
    has_checksum_ |= header && header->has_checksum;
    if (header && header->decoder) begin_entry(std::move(*header));
  }
  clean_ = std::max(clean_, is_busy_ ? read_ : input_.size());
  return true;
}

void ArchiveSearch::begin_entry(ArchiveHeader header) {
  entry_ = {.decoder = std::move(header.decoder),
            .masker = {*hider_, *viewer_},
            .is_base64 = header.is_base64,
            .must_decode = header.must_decode,
            .least_bytes = header.least_bytes,
            .start = dropped_ + read_,
            .clean_text = decoded_};
  entry_->watched = entry_->behind_magic = entry_->start + (header.length == 0 ? 1 : 0);
  entry_->masker.options = {.keeps_length = true, .has_checksum = true};
  if (!inner_) inner_ = std::make_unique<ArchiveSearch>(*hider_, *viewer_, depth_ - 1);
  inner_->has_rare_magic_ = false;
  if (pdf_) inner_->pdf_ = std::make_unique<PdfStrings>(*hider_, *viewer_);
  if (entry_->is_base64 && !is_at_start_of_word()) inner_->body_start_ = UINT64_MAX;
}

bool ArchiveSearch::is_at_start_of_word() const {
  const size_t near = std::min(read_, base64::kLongestEscape);
  return dropped_ + read_ == body_start_ || ends_word(last_dropped_ + input_.substr(read_ - near, near));
}

// An entry that cannot be decoded ends there: its magic may have been chance.
bool ArchiveSearch::search_entry(bool is_last) {
  Entry& entry = *entry_;
  if (dropped_ + input_.size() < entry.start + entry.least_bytes) {
    is_busy_ = is_last;
    if (!is_last) return true;
    entry.must_decode = false;
  }
  std::string text;
  if (!entry.has_ended && !inner_->is_busy()) {
    std::string_view unread = std::string_view(input_).substr(read_);
    const Decoder::Step step = entry.decoder->step(unread, text);
    const bool is_cut = is_last && step == Decoder::Step::needs_input;
    read_ = input_.size() - (is_cut ? 0 : unread.size());
    decoded_ += text.size();
    is_busy_ = is_last || step != Decoder::Step::needs_input;
    entry.has_ended = step == Decoder::Step::went_on ? entry.decoder->is_complete() : is_busy_;
    if (step == Decoder::Step::broken && entry.must_decode) return false;
    if (entry.is_base64) {  // The inner search sees the magics within a word.
      entry.watched = std::max(entry.watched, dropped_ + read_);
    } else {
      watch_for_magics();
    }
    if (step == Decoder::Step::broken || is_cut) {
      fall_back();
    } else if (entry.decoder->seam(false)) {
      entry.waiting.push_back({read_, decoded_});
    }
  }
  // What stands plain in base64 is found by the search of the text around it.
  const bool is_searched_later = entry.is_base64 && !inner_->has_checksum();
  if (!inner_->step(text, entry.has_ended)) return false;
  const bool is_done = entry.has_ended && !inner_->is_busy();
  if (!is_searched_later) entry.masker.mask(text, is_done);
  if (entry.masker.has_changed()) return false;
  entry.clean_text += text.size();
  const size_t trusted = entry.swallowed.empty() ? input_.size() : entry.swallowed.front() - dropped_;
  for (; !entry.waiting.empty() && entry.waiting.front().text <= entry.clean_text; entry.waiting.pop_front())
    clean_ = std::max(clean_, std::min(trusted, entry.waiting.front().input));
  is_busy_ |= inner_->is_busy();
  if (!is_done) return true;
  // Bare deflate has no checksum, so it may end within another file. But packing can leave its text's magics
  // as they are.
  if (!entry.swallowed.empty() && !inner_->has_rare_magic_) fall_back();
  entry_.reset();
  return true;
}

void ArchiveSearch::watch_for_magics() {
  // No decoder goes on for longer in bytes that are not its own. A block of bzip2 comes closest.
  constexpr size_t kMaxStrayBytes = size_t{1} << 20;
  Entry& entry = *entry_;
  const std::string_view taken = std::string_view(input_).substr(0, read_ + kLongestMagic - 1);
  while (entry.watched < dropped_ + read_) {
    const size_t at = find_rare_magic(taken.substr(entry.watched - dropped_));
    if (at == std::string_view::npos || entry.watched + at >= dropped_ + read_) break;
    entry.swallowed.push_back(entry.watched + at);
    entry.watched += at + 1;
  }
  entry.watched = std::max(entry.watched, dropped_ + read_ - std::min(read_, kLongestMagic - 1));
  while (!entry.swallowed.empty() && entry.swallowed.front() + kMaxStrayBytes < dropped_ + read_)
    entry.swallowed.pop_front();
}

void ArchiveSearch::fall_back() {
  const size_t place = fallback();
  read_again_ += read_ - std::min(read_, place);
  read_ = place;
}

// What was taken for an entry by chance soon breaks, and may have swallowed a magic of any kind.
size_t ArchiveSearch::fallback() const {
  constexpr size_t kTrialBytes = 512;
  if (!entry_) return read_;
  std::uint64_t place = entry_->swallowed.empty() ? entry_->watched : entry_->swallowed.front();
  if (dropped_ + read_ <= entry_->start + kTrialBytes) place = entry_->behind_magic;
  return std::min<size_t>(std::max(place, dropped_) - dropped_, input_.size());
}

void ArchiveSearch::drop_used_input() {
  const size_t used = std::min({passed_, read_, fallback()});
  if (is_busy_ && used < input_.size() / 2) return;
  const size_t kept = std::min(used, base64::kLongestEscape);
  last_dropped_.append(input_, used - kept, kept);
  last_dropped_.erase(0, last_dropped_.size() - std::min(last_dropped_.size(), base64::kLongestEscape));
  input_.erase(0, used);
  dropped_ += used;
  if (input_.capacity() > 4 * input_.size()) input_.shrink_to_fit();
  for (size_t* offset : {&read_, &clean_, &passed_}) *offset -= used;
  if (!entry_) return;
  for (Place& place : entry_->waiting) place.input -= std::min(place.input, used);
}

size_t ArchiveSearch::decoder_bytes() const {
  return entry_ ? entry_->decoder->memory_bytes() + inner_->held_bytes() + inner_->decoder_bytes() : 0;
}

std::uint64_t ArchiveSearch::decoded_bytes() const {
  return decoded_ + read_again_ + (inner_ ? inner_->decoded_bytes() : 0);
}

}  // namespace seawall::proxy
