// Masks the origins' addresses in a body of any coding, in steps of bounded size.
//
// Coded bytes leave as they came, block by block, once their text is known to be clean. If an address turns
// up before anything has left, the body leaves decoded. Later, the coded stream is spliced at its last clean
// block.
#pragma once

#include <deque>

#include "proxy/coding/decoder.hpp"
#include "proxy/hiding/text_masker.hpp"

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

  void add(std::string part, bool is_last);
  /// Adds to output().
  Step step();
  /// Before any of the output is taken. With `keeps_length`, the head will state the body's original length.
  void commit(bool keeps_length);
  std::string& output() { return output_; }

  [[nodiscard]] bool has_changed() const { return text_masker_.has_changed() || is_decoded(); }
  [[nodiscard]] bool is_decoded() const { return mode_ == Mode::decoding; }
  [[nodiscard]] size_t held_bytes() const { return input_.size() + text_.size() + output_.size(); }

 private:
  enum class Mode : std::uint8_t { plain, passing, decoding, splicing, refusing };
  struct Place {
    size_t input = 0;  // offsets from the start of the body, and of its text
    size_t text = 0;
    std::unique_ptr<Splice> splice;
  };

  Step step_coded();
  void begin_decoder(Mode mode);
  void pass_clean_blocks();
  bool begin_splice();
  Step end_text(bool is_complete);

  const Hider& hider_;
  const Viewer& viewer_;
  const Head& head_;
  TextMasker text_masker_;
  Mode mode_ = Mode::plain;
  std::unique_ptr<Decoder> decoder_;
  bool is_committed_ = false;
  bool has_stated_length_ = false;
  bool has_all_input_ = false;

  std::string input_;
  size_t input_start_ = 0;  // of input_ within the body
  size_t decoded_input_ = 0;
  size_t decoded_text_ = 0;
  Place passed_;             // the output has reached this seam
  std::deque<Place> seams_;  // later ones
  std::string text_;         // masked, from passed_ on
  std::string output_;
};

}  // namespace seawall::proxy
