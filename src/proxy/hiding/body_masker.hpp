// Masks the origins' addresses in a body of any coding, in steps of bounded size.
//
// Coded bytes are never edited. They leave as they came, block by block, once their text is known to be
// clean. If an address turns up before anything has left, the body leaves decoded. Later, the coded stream is
// spliced at its last clean block.
#pragma once

#include <list>

#include "proxy/coding/decoder.hpp"
#include "proxy/hiding/content_masker.hpp"

namespace seawall::proxy {

class BodyMasker {
 public:
  enum class Step : std::uint8_t {
    went_on,
    needs_input,
    done,
    failed,  ///< The rest cannot be searched, or names an address that cannot be taken out.
  };

  /// The head must stay as it is until commit().
  BodyMasker(const Hider& hider, const Viewer& viewer, const Head& head);

  /// Before the first step. The body then leaves decoded even if it is clean, and fails if it cannot.
  void undo_coding();
  void add(std::string part, bool is_last);
  /// Adds to output().
  Step step();
  /// Before any of the output is taken. With `keeps_length`, the head will state the body's original length.
  void commit(bool keeps_length);
  std::string& output() { return output_; }
  /// Makes the head of the answer fit what has been done to its body so far.
  void describe_changes(Head& head) const;

  [[nodiscard]] bool has_changed() const { return content_.has_changed() || has_found_address_; }
  [[nodiscard]] bool is_decoded() const { return mode_ == Mode::decoding; }
  /// Whether every byte so far is at its own place: in the text, after undo_coding().
  [[nodiscard]] bool keeps_places() const {
    return is_decoded() == must_decode_ && (!has_changed() || content_.has_fixed_length());
  }
  /// Whether the head may state the body's original length. No address could be taken out of a coding then.
  [[nodiscard]] bool can_keep_length() const { return !has_changed() && (!decoder_ || is_part_); }
  [[nodiscard]] size_t held_bytes() const {
    return input_.size() + text_.size() + output_.size() + content_.held_bytes();
  }
  [[nodiscard]] size_t input_bytes() const { return input_bytes_; }
  [[nodiscard]] size_t decoded_bytes() const { return decoded_text_ + content_.decoded_bytes(); }
  /// What its decoders take besides.
  [[nodiscard]] size_t decoder_bytes() const {
    return (decoder_ ? decoder_->memory_bytes() : 0) + unpacking_bytes();
  }
  [[nodiscard]] size_t unpacking_bytes() const { return content_.unpacking_bytes(); }
  [[nodiscard]] const ArchiveSearch& archives() const { return content_.archives(); }

 private:
  enum class Mode : std::uint8_t { plain, passing, decoding, splicing, refusing };
  struct Place {
    size_t input = 0;  // offsets from the start of the body, and of its text
    size_t text = 0;
    std::unique_ptr<Splice> splice;
  };

  Step step_plain();
  Step step_coded();
  /// Whether masks have been padded for the sake of ranges, in a body that is too small to need that.
  [[nodiscard]] bool is_padded_needlessly() const;
  void search_again_as_small();
  void begin_decoder(Mode mode);
  void restart_search();
  void drop_used_input();
  bool search(std::string& text, bool is_last);
  void search_aside();
  void pass_clean_blocks();
  void pass_input(size_t end);
  bool begin_splice();
  Step end_text(bool is_broken);
  Step go_on_plain(size_t from);
  [[nodiscard]] std::string_view input_from(size_t offset) const {
    return std::string_view(input_).substr(std::max(offset, input_start_) - input_start_);
  }

  const Hider& hider_;
  const Viewer& viewer_;
  const Head& head_;
  ContentMasker content_;
  Mode mode_ = Mode::plain;
  std::unique_ptr<Decoder> decoder_;
  bool is_part_;
  bool may_splice_;
  bool is_unread_ = false;          // it is coded, and hiding was off when it began
  bool must_be_text_ = false;       // it may be in a coding that is unknown here
  bool has_found_address_ = false;  // in an aside, or before the search began again
  bool must_decode_ = false;
  bool may_be_resumed_;
  bool is_small_ = false;
  bool is_committed_ = false;
  bool has_all_input_ = false;

  std::string input_;
  std::string original_;    // of a plain body, while it may be searched again
  size_t input_bytes_ = 0;  // of the body so far
  size_t input_start_ = 0;  // of input_ within the body
  size_t decoded_input_ = 0;
  size_t decoded_text_ = 0;
  size_t clean_text_ = 0;
  std::optional<size_t> stream_end_;        // in the input, until more text comes
  std::optional<Decoder::Step> last_step_;  // once the text has ended
  Place passed_;                            // the output has reached this seam
  std::list<Place> seams_;                  // later ones; an empty deque would allocate
  std::string text_;                        // masked, from passed_ on, if that has a splice
  std::string output_;
};

}  // namespace seawall::proxy
