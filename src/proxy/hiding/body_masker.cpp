#include "proxy/hiding/body_masker.hpp"

#include "proxy/hiding/spelling.hpp"
#include "proxy/http/codings.hpp"

namespace seawall::proxy {
namespace {

/// A body may decode to this much, and beyond it to what the best deflate stream of its size could.
constexpr size_t kFreeTextBytes = size_t{256} << 20;
/// So much of a block is held for the sake of a splice. No more input than this waits for any reason.
constexpr size_t kMaxBlockBytes = size_t{16} << 20;

/// It may be padded, or in UTF-16. A short zstd frame could pass for that but for its magic number.
bool looks_like_text(std::string_view bytes) {
  std::string text(bytes);
  std::erase(text, '\0');
  return find_binary(text) == std::string::npos && text.find("\x28\xb5\x2f\xfd") == std::string::npos;
}

/// An idle stream must not keep the room that its longest block took.
void release_room(std::string& bytes) {
  constexpr size_t kKeptRoom = size_t{64} << 10;
  if (bytes.capacity() > kKeptRoom + 4 * bytes.size()) bytes.shrink_to_fit();
}

void append(std::string& out, std::string more) {
  if (out.empty() && out.capacity() < more.size()) {
    out = std::move(more);
  } else {
    out += more;
  }
}

}  // namespace

BodyMasker::BodyMasker(const Hider& hider, const Viewer& viewer, const Head& head)
    : hider_(hider),
      viewer_(viewer),
      head_(head),
      content_(hider, viewer, head),
      is_part_(is_byte_range(head)),
      may_splice_(!is_part_),
      may_be_resumed_(hider.is_on() && may_be_resumed(viewer.request, head)) {
  if (head.find("Content-Encoding") == nullptr) return;
  const std::vector<std::string_view> codings = codings_of(head);
  is_unread_ = !hider.is_on() && !codings.empty();
  if (!hider.is_on()) return;
  // An unknown name may be a mere mistake. But an outsider must not get past the search by asking for it.
  size_t known = 0;
  bool was_asked_for = false;
  for (const std::string_view coding : codings) {
    known += Decoder::knows(coding) ? 1 : 0;
    was_asked_for |= !Decoder::knows(coding) && accepts_coding(viewer.request, coding);
  }
  must_be_text_ = known < codings.size();
  if (known > 0) begin_decoder(Mode::passing);
  if (known == 0 && !head.has_item("Content-Encoding", "identity")) content_.fix_length();
  if (was_asked_for || (known > 0 && (!decoder_ || begins_midway(head)))) {
    decoder_.reset();
    mode_ = Mode::refusing;
  }
}

void BodyMasker::undo_coding() {
  must_decode_ = true;
  if (mode_ != Mode::refusing && !is_part_) begin_decoder(Mode::decoding);
}

void BodyMasker::begin_decoder(Mode mode) {
  decoder_ = decoder_for(head_);
  if (!decoder_) return;
  mode_ = mode;
  is_unread_ = false;
  decoded_input_ = decoded_text_ = clean_text_ = 0;
  stream_end_.reset();
  last_step_.reset();
  passed_ = {0, 0, may_splice_ ? decoder_->seam(false).value_or(Seam()).splice : nullptr};
  restart_search();
}

void BodyMasker::restart_search() {
  seams_.clear();
  text_.clear();
  output_.clear();
  content_ = ContentMasker(hider_, viewer_, head_, is_small_);
}

void BodyMasker::drop_used_input() {
  if (!is_committed_) return;
  const size_t needed_from = mode_ == Mode::passing ? passed_.input : decoded_input_;
  input_.erase(0, needed_from - std::exchange(input_start_, needed_from));
}

void BodyMasker::add(std::string part, bool is_last) {
  input_bytes_ += part.size();
  if (may_be_resumed_ && !is_committed_ && !decoder_ && input_bytes_ <= kSmallBodyBytes) original_ += part;
  append(input_, std::move(part));
  has_all_input_ = is_last;
}

void BodyMasker::commit(bool keeps_length) {
  is_committed_ = true;
  std::string().swap(original_);
  if (keeps_length) {
    may_splice_ = false;
    content_.fix_length();
  }
  if (mode_ == Mode::passing) pass_clean_blocks();
  release_room(text_);
}

void BodyMasker::describe_changes(Head& head) const {
  if (has_changed() || is_decoded()) forget_exact_body(head.fields);
  if (is_decoded()) head.remove("Content-Encoding");
  if (has_changed()) head.set(kReplacedField, "true");
}

BodyMasker::Step BodyMasker::step() {
  if ((mode_ == Mode::refusing || (is_unread_ && hider_.is_on())) && !input_.empty()) return Step::failed;
  const Step step = decoder_ ? step_coded() : step_plain();
  if (step != Step::done || !is_padded_needlessly()) return step;
  search_again_as_small();
  return Step::went_on;
}

bool BodyMasker::is_padded_needlessly() const {
  if (!may_be_resumed_ || is_small_ || is_committed_ || !content_.has_changed()) return false;
  return is_decoded() ? decoded_text_ <= kSmallBodyBytes
                      : input_bytes_ <= kSmallBodyBytes && head_.find("Content-Encoding") == nullptr;
}

void BodyMasker::search_again_as_small() {
  is_small_ = true;
  if (is_decoded()) return begin_decoder(Mode::decoding);
  restart_search();
  input_ = std::move(original_);
}

BodyMasker::Step BodyMasker::step_plain() {
  if (!search(input_, has_all_input_)) return Step::failed;
  append(output_, std::exchange(input_, {}));
  if (content_.is_busy()) return Step::went_on;
  return has_all_input_ ? Step::done : Step::needs_input;
}

bool BodyMasker::search(std::string& text, bool is_last) {
  return (!must_be_text_ || looks_like_text(text)) && content_.mask(text, is_last) &&
         !archives().is_too_costly(input_bytes_);
}

BodyMasker::Step BodyMasker::step_coded() {
  std::string text;
  if (!last_step_ && !content_.is_busy()) {
    std::string_view unread = input_from(decoded_input_);
    const Decoder::Step step = decoder_->step(unread, text);
    decoded_input_ = input_start_ + input_.size() - unread.size();
    decoded_text_ += text.size();
    if (!text.empty()) stream_end_.reset();
    if (step == Decoder::Step::went_on && decoder_->is_complete()) stream_end_ = decoded_input_;
    if (decoded_text_ > kFreeTextBytes + Decoder::kMaxRatio * decoded_input_) return Step::failed;
    if (step == Decoder::Step::needs_input && !has_all_input_) {
      drop_used_input();
      release_room(input_);
      release_room(text_);
      const size_t waiting = input_from(mode_ == Mode::passing ? passed_.input : decoded_input_).size();
      return waiting > kMaxBlockBytes ? Step::failed : Step::needs_input;
    }
    if (step != Decoder::Step::went_on) last_step_ = step;
  }

  if (is_committed_ && mode_ != Mode::decoding && passed_.splice && passed_.splice->fixes_length())
    content_.fix_length();
  search_aside();
  if (!search(text, last_step_.has_value())) return Step::failed;
  clean_text_ += text.size();
  append(mode_ == Mode::decoding ? output_ : text_, std::move(text));
  if (mode_ == Mode::passing && has_changed()) {
    if (!is_committed_ && !is_part_) {
      has_found_address_ = true;
      begin_decoder(Mode::decoding);
      return Step::went_on;
    }
    if (!begin_splice()) return Step::failed;
  }
  if (mode_ == Mode::splicing) passed_.splice->write(output_, std::exchange(text_, {}));
  if (last_step_ && !content_.is_busy()) return end_text(last_step_ == Decoder::Step::broken);
  if (mode_ == Mode::passing && !last_step_) pass_clean_blocks();
  return Step::went_on;
}

// Neither a decoded body nor a splice carries it, so to find an address there is to drop it.
void BodyMasker::search_aside() {
  std::string aside = decoder_->take_aside();
  if (aside.empty()) return;
  TextMasker masker(hider_, viewer_);
  masker.mask(aside, true);
  has_found_address_ |= masker.has_changed();
}

void BodyMasker::pass_clean_blocks() {
  const bool is_long_block = seams_.empty() && decoded_input_ - passed_.input + text_.size() > kMaxBlockBytes;
  if (is_long_block || !may_splice_) passed_.splice.reset();
  const Place& last = seams_.empty() ? passed_ : seams_.back();
  std::optional<Seam> seam =
      decoder_->seam(is_committed_ && may_splice_ && input_from(decoded_input_).empty());
  if (seam && !(seam->is_within_block && last.splice) && decoded_input_ - seam->shared_bytes >= last.input) {
    if (!seams_.empty() && last.text == decoded_text_) seams_.pop_back();
    seams_.push_back({decoded_input_ - seam->shared_bytes, decoded_text_,
                      may_splice_ ? std::move(seam->splice) : nullptr});
  }
  for (; !seams_.empty() && seams_.front().text <= clean_text_; seams_.pop_front()) {
    pass_input(seams_.front().input);
    passed_ = std::move(seams_.front());
  }
  text_.erase(0, text_.size() - (passed_.splice ? clean_text_ - passed_.text : 0));
}

void BodyMasker::pass_input(size_t end) {
  output_ += input_from(passed_.input).substr(0, end - passed_.input);
}

bool BodyMasker::begin_splice() {
  mode_ = Mode::splicing;
  return may_splice_ && passed_.splice && passed_.splice->begin(output_);
}

// What the decoder could not read, a client's might. So that leaves only if it is plain text.
BodyMasker::Step BodyMasker::end_text(bool is_broken) {
  if (mode_ != Mode::passing) {
    if (!stream_end_ || !looks_like_text(input_from(*stream_end_))) return Step::failed;
    if (mode_ == Mode::splicing) passed_.splice->finish(output_);
    return Step::done;
  }
  if (stream_end_) return go_on_plain(std::max(*stream_end_, passed_.input));
  if ((!is_committed_ || passed_.input == 0) && looks_like_text(input_)) {  // it was never in this coding
    restart_search();
    passed_ = {};
    return go_on_plain(0);
  }
  const bool is_all_read = !is_broken && input_from(decoded_input_).empty() && decoder_->seam(false);
  return is_all_read ? go_on_plain(decoded_input_) : Step::failed;
}

BodyMasker::Step BodyMasker::go_on_plain(size_t from) {
  pass_input(from);
  input_ = std::string(input_from(from));
  text_.clear();
  decoder_.reset();
  content_.fix_length();
  must_be_text_ = true;
  mode_ = Mode::plain;
  return Step::went_on;
}

}  // namespace seawall::proxy
