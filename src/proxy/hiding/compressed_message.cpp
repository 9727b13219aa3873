#include "proxy/hiding/compressed_message.hpp"

namespace seawall::proxy {

bool CompressedMessage::step(TextMasker& masker) {
  if (stage_ == Stage::decoding) return decode();
  if (stage_ == Stage::unpacking) return unpack();
  mask(masker);
  return true;
}

bool CompressedMessage::decode() {
  if (decoder_->step(coded_, text_) == Decoder::Step::went_on) return text_.size() <= kMaxBytes;
  aside_ = decoder_->take_aside();
  begin(Stage::unpacking);
  return decoder_->is_complete() && coded_.empty();
}

bool CompressedMessage::unpack() {
  std::string part = archives_.is_busy() ? "" : next_part(text_);
  const bool is_last = taken_ == text_.size();
  if (!archives_.step(part, is_last)) return false;
  has_checksum_ |= archives_.has_checksum();
  if (is_last && !archives_.is_busy()) begin(aside_.empty() ? Stage::masking : Stage::masking_aside);
  return archives_.decoded_bytes() <= kMaxBytes;
}

void CompressedMessage::mask(TextMasker& masker) {
  masker.options.has_checksum |= has_checksum_;
  const size_t edits_before = masker.edits();
  const bool is_aside = stage_ == Stage::masking_aside;
  const std::string& whole = is_aside ? aside_ : text_;
  std::string part = next_part(whole);
  masker.mask(part, taken_ == whole.size());
  if (!is_aside) masked_ += part;
  if (taken_ == whole.size()) begin(is_aside ? Stage::masking : Stage::done);
  has_changed_ |= masker.edits() != edits_before;
}

void CompressedMessage::begin(Stage stage) {
  stage_ = stage;
  taken_ = 0;
}

// The search of base64 takes many times the memory of its part.
std::string CompressedMessage::next_part(const std::string& whole) {
  constexpr size_t kPartBytes = size_t{64} << 10;
  std::string part = whole.substr(taken_, kPartBytes);
  taken_ += part.size();
  return part;
}

}  // namespace seawall::proxy
