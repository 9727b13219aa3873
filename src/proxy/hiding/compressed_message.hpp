// Decodes and searches one compressed message of gRPC or Connect, in steps of bounded size.
#pragma once

#include "proxy/hiding/archive_search.hpp"

namespace seawall::proxy {

class CompressedMessage {
 public:
  /// For its text, and for the archives in that. Four times what gRPC's clients take by default.
  static constexpr size_t kMaxBytes = size_t{16} << 20;

  /// `coded` must outlive this.
  CompressedMessage(const Hider& hider, const Viewer& viewer, std::unique_ptr<Decoder> decoder,
                    std::string_view coded)
      : decoder_(std::move(decoder)), coded_(coded), archives_(hider, viewer) {}

  /// False if the message cannot be searched, or an archive in it names an address.
  [[nodiscard]] bool step(TextMasker& masker);
  [[nodiscard]] bool is_done() const { return stage_ == Stage::done; }
  [[nodiscard]] bool has_changed() const { return has_changed_; }
  [[nodiscard]] const std::string& masked() const { return masked_; }
  [[nodiscard]] size_t decoded_bytes() const { return text_.size() + archives_.decoded_bytes(); }
  [[nodiscard]] size_t memory_bytes() const {
    return text_.size() + masked_.size() + decoder_->memory_bytes() + archives_.held_bytes() +
           archives_.decoder_bytes();
  }

 private:
  enum class Stage : std::uint8_t { decoding, unpacking, masking_aside, masking, done };

  bool decode();
  bool unpack();
  void mask(TextMasker& masker);
  void begin(Stage stage);
  std::string next_part(const std::string& whole);

  std::unique_ptr<Decoder> decoder_;
  std::string_view coded_;
  ArchiveSearch archives_;
  Stage stage_ = Stage::decoding;
  std::string text_;
  std::string aside_;
  size_t taken_ = 0;  // of either, by this stage
  std::string masked_;
  bool has_checksum_ = false;
  bool has_changed_ = false;
};

}  // namespace seawall::proxy
