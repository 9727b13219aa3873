// Searches what is compressed within a body: the entries of a ZIP, gzip, zlib, zstd, xz and bzip2 streams,
// and a PDF's, also in base64. An address cannot be taken out of these, so their bytes wait until their text
// is known to be clean.
#pragma once

#include <deque>
#include <list>

#include "proxy/hiding/archive_start.hpp"
#include "proxy/hiding/pdf_strings.hpp"

namespace seawall::proxy {

class ArchiveSearch {
 public:
  /// `depth` archives may lie within one another.
  ArchiveSearch(const Hider& hider, const Viewer& viewer, int depth = 8)
      : hider_(&hider), viewer_(&viewer), depth_(depth) {}

  /// Replaces `part` by the bytes that can leave now. False if they hold an address, or cannot be searched.
  /// After the last part, and once it is no longer busy, another body may follow.
  [[nodiscard]] bool step(std::string& part, bool is_last);
  /// Adds all that it holds to `part`, if that is clean as far as it goes. For the end of a message, behind
  /// which nothing need follow. It must not be busy.
  [[nodiscard]] bool release(std::string& part);
  /// No archive is looked for in these bytes. `offset` is within the next part, and they may reach past it.
  void leave_out(size_t offset, std::uint64_t length);
  /// Whether it has unpacked or must hold more than is allowed, after the application has sent that much.
  [[nodiscard]] bool is_too_costly(std::uint64_t sent_bytes) const;
  /// Whether a step without further input would get on.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  /// Whether the bytes so far end within an archive, or its header.
  [[nodiscard]] bool is_within_archive() const { return entry_ || input_.size() - read_ >= kLongestMagic; }
  /// Whether a file has begun whose plain bytes allow no edit either, such as a PNG or a signed PDF.
  [[nodiscard]] bool has_checksum() const { return has_checksum_; }
  [[nodiscard]] size_t held_bytes() const {
    return input_.size() - passed_ + (pdf_ ? pdf_->held_bytes() : 0);
  }
  [[nodiscard]] size_t decoder_bytes() const;
  [[nodiscard]] std::uint64_t decoded_bytes() const;

 private:
  struct Place {
    size_t input = 0;
    std::uint64_t text = 0;
  };
  /// One compressed stream.
  struct Entry {
    std::unique_ptr<Decoder> decoder;
    TextMasker masker;
    bool is_base64 = false;
    bool must_decode = false;
    size_t least_bytes = 0;
    bool has_ended = false;
    std::uint64_t start = 0;       // counted like dropped_
    std::uint64_t clean_text = 0;  // counted like decoded_
    std::deque<Place> waiting;
    std::uint64_t behind_magic = 0;  // counted like dropped_, as are the next two
    std::uint64_t watched = 0;
    /// Magics that the decoder has lately taken. If its stream was cut short, they begin other files.
    std::deque<std::uint64_t> swallowed;
  };

  bool find_entry();
  void begin_entry(ArchiveHeader header);
  [[nodiscard]] bool is_at_start_of_word() const;
  bool search_entry(bool is_last);
  void watch_for_magics();
  /// Where the search for magics would go on if the entry broke now.
  [[nodiscard]] size_t fallback() const;
  void fall_back();
  void drop_used_input();

  const Hider* hider_;
  const Viewer* viewer_;
  int depth_;
  std::optional<Entry> entry_;
  std::unique_ptr<ArchiveSearch> inner_;
  std::unique_ptr<PdfStrings> pdf_;  // within a PDF, or one of its streams
  bool has_checksum_ = false;
  bool is_busy_ = false;
  bool has_rare_magic_ = false;
  std::uint64_t decoded_ = 0;
  std::uint64_t read_again_ = 0;

  std::list<std::pair<std::uint64_t, std::uint64_t>> left_out_;  // from and to, counted like dropped_
  std::uint64_t dropped_ = 0;                                    // the bytes before input_
  std::uint64_t body_start_ = 0;                                 // counted likewise
  std::string last_dropped_;                                     // enough for ends_word()
  std::string input_;
  size_t read_ = 0;  // these three are offsets in input_
  size_t clean_ = 0;
  size_t passed_ = 0;
};

}  // namespace seawall::proxy
