#include "proxy/hiding/body_masker.hpp"

#include "proxy/http/codings.hpp"

namespace seawall::proxy {
namespace {

/// A body may decode to this much, and beyond it to what the best deflate stream of its size could.
constexpr size_t kFreeTextBytes = size_t{256} << 20;
constexpr size_t kMaxRatio = 1100;
constexpr size_t kMaxBlockBytes = size_t{16} << 20;

/// In any other type, such as protobuf, a mask of another length would break what stands behind it.
bool is_text(const Head& head) {
  static constexpr std::array<std::string_view, 6> kWords = {"text/",      "json", "xml",
                                                             "javascript", "yaml", "urlencoded"};
  const std::string* field = head.find("Content-Type");
  if (field == nullptr) return true;
  const std::string_view type = std::string_view(*field).substr(0, field->find(';'));
  return !contains_ignoring_case(type, "openxml") && std::ranges::any_of(kWords, [&](std::string_view word) {
    return contains_ignoring_case(type, word);
  });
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
    : hider_(hider), viewer_(viewer), head_(head), text_masker_(hider, viewer) {
  if (!hider.is_on()) return;
  const bool is_part = head.status == 206;
  const bool holds_text = is_text(head);
  text_masker_.options = {.keeps_length = is_part || !holds_text, .may_be_wide = holds_text};
  const std::vector<std::string_view> codings = codings_of(head);
  if (codings.empty()) return;
  if (!is_part) begin_decoder(Mode::passing);
  if (decoder_) return;
  text_masker_.options.keeps_length = true;
  // An outsider must not get past the search by asking for a coding that only he can undo.
  const auto was_asked_for = [&](std::string_view coding) { return accepts_coding(viewer.request, coding); };
  if (!is_part && std::ranges::all_of(codings, was_asked_for)) mode_ = Mode::refusing;
}

void BodyMasker::begin_decoder(Mode mode) {
  decoder_ = decoder_for(head_);
  if (!decoder_) return;
  mode_ = mode;
  decoded_input_ = decoded_text_ = 0;
  passed_ = {0, 0, decoder_->seam().value_or(Seam()).splice};
  seams_.clear();
  text_.clear();
  output_.clear();
  const TextMasker::Options options = text_masker_.options;
  text_masker_ = TextMasker(hider_, viewer_);
  text_masker_.options = options;
}

void BodyMasker::add(std::string part, bool is_last) {
  if (is_committed_ && mode_ != Mode::plain) {
    const size_t needed_from = mode_ == Mode::passing ? passed_.input : decoded_input_;
    input_.erase(0, needed_from - std::exchange(input_start_, needed_from));
  }
  append(input_, std::move(part));
  has_all_input_ = is_last;
}

void BodyMasker::commit(bool keeps_length) {
  is_committed_ = true;
  has_stated_length_ = keeps_length;
  text_masker_.options.keeps_length |= keeps_length;
}

BodyMasker::Step BodyMasker::step() {
  if (mode_ == Mode::refusing && !input_.empty()) return Step::failed;
  if (decoder_) return step_coded();
  text_masker_.mask(input_, has_all_input_);
  append(output_, std::exchange(input_, {}));
  return has_all_input_ ? Step::done : Step::needs_input;
}

BodyMasker::Step BodyMasker::step_coded() {
  std::string_view unread = std::string_view(input_).substr(decoded_input_ - input_start_);
  std::string text;
  const bool was_complete = decoder_->is_complete();
  const Decoder::Step step = decoder_->step(unread, text);
  decoded_input_ = input_start_ + input_.size() - unread.size();
  decoded_text_ += text.size();
  const size_t undecided = mode_ == Mode::passing ? decoded_input_ - passed_.input + text_.size() : 0;
  if (decoded_text_ > kFreeTextBytes + kMaxRatio * decoded_input_ || undecided > kMaxBlockBytes)
    return Step::failed;
  if (step == Decoder::Step::needs_input && !has_all_input_)
    return unread.size() > kMaxBlockBytes ? Step::failed : Step::needs_input;

  const bool text_ends = step != Decoder::Step::went_on;
  const bool is_spliceable = is_committed_ && mode_ != Mode::decoding && passed_.splice;
  text_masker_.options.keeps_length |= is_spliceable && passed_.splice->fixes_length();
  text_masker_.mask(text, text_ends);
  append(mode_ == Mode::decoding ? output_ : text_, std::move(text));
  if (mode_ == Mode::passing && text_masker_.has_changed()) {
    if (!is_committed_) {
      begin_decoder(Mode::decoding);
      return Step::went_on;
    }
    if (!begin_splice()) return Step::failed;
  }
  if (mode_ == Mode::splicing) passed_.splice->write(output_, std::exchange(text_, {}));
  if (text_ends) return end_text(was_complete);
  if (mode_ == Mode::passing) pass_clean_blocks();
  return Step::went_on;
}

void BodyMasker::pass_clean_blocks() {
  if (std::optional<Seam> seam = decoder_->seam()) {
    if (!seams_.empty() && seams_.back().text == decoded_text_) seams_.pop_back();
    seams_.push_back({decoded_input_ - seam->shared_bytes, decoded_text_, std::move(seam->splice)});
  }
  for (; !seams_.empty() && seams_.front().text <= passed_.text + text_.size(); seams_.pop_front()) {
    output_.append(input_, passed_.input - input_start_, seams_.front().input - passed_.input);
    text_.erase(0, seams_.front().text - passed_.text);
    passed_ = std::move(seams_.front());
  }
}

bool BodyMasker::begin_splice() {
  mode_ = Mode::splicing;
  return !has_stated_length_ && passed_.splice && passed_.splice->begin(output_);
}

BodyMasker::Step BodyMasker::end_text(bool is_complete) {
  if (mode_ != Mode::passing) {
    if (mode_ == Mode::splicing && is_complete) passed_.splice->finish(output_);
    return is_complete ? Step::done : Step::failed;
  }
  // If the stream is broken, or was never in this coding, no client gets more text out of it either.
  input_.erase(0, passed_.input - input_start_);
  text_masker_.options.keeps_length = true;
  decoder_.reset();
  mode_ = Mode::plain;
  return Step::went_on;
}

}  // namespace seawall::proxy
