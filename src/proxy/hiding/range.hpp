// A range of a body cannot be searched alone: an address may lie across either end, and a coding or an
// archive can be undone only from the start. So the application is asked for all of the body, and
// the client's range is cut out after the search. Only a file that is known to be clean so far is spared
// that.
#pragma once

#include "proxy/hiding/far_ranges.hpp"

namespace seawall::proxy {

class Range {
 public:
  /// While hiding is on, the viewer's request asks for the wider range for as long as this lives.
  Range(Head& request, const Hider& hider, const Viewer& viewer, FarRanges& far_ranges);
  Range(const Range&) = delete;
  Range& operator=(const Range&) = delete;
  ~Range();

  /// First. Puts a loosely written Content-Range into the standard's form, as clients bear those.
  void tidy(Head& answer, std::optional<std::uint64_t> length) const;
  /// Whether only the body's length can tell if it was compressed before it was cut, or after.
  [[nodiscard]] bool needs_length(const Head& answer) const;
  /// Before the search. A range that holds all of its body becomes that body's 200, so that both are masked
  /// alike. False if the answer must be withheld.
  [[nodiscard]] bool on_head(Head& answer, std::optional<std::uint64_t> length);
  /// Whether the application has compressed the range after cutting it, so that its offsets are the text's.
  [[nodiscard]] bool must_decode() const { return must_decode_; }
  /// Whether the client gets only a part of what the application sends.
  [[nodiscard]] bool cuts() const { return sent_bytes_.has_value(); }
  /// Whether that many more bytes of the searched body would include the end of that part.
  [[nodiscard]] bool ends_within(size_t bytes) const { return cuts() && at_ + bytes >= wanted().end; }
  /// Whether they would, and the rest is too long to be read for the connection's sake.
  [[nodiscard]] bool can_stop_after(size_t bytes) const;
  /// Masks may change such a body's length, so a part of it can leave only once all of it is known to be
  /// clean.
  [[nodiscard]] bool is_of_small_body() const;
  /// The client gets the whole body after all, as it may.
  void give_up();

  /// Makes the head fit the client's range, and returns the length of that.
  std::uint64_t describe(Head& answer) const;
  /// For each part of the searched body in turn.
  void cut(std::string& part);
  /// The search has changed none of the parts so far.
  void note_clean();
  /// For an answer that leaves in one piece. `is_all` unless the search ended early, behind the client's
  /// range.
  void cut(Answer& answer, bool is_all);

 private:
  struct Span {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  /// As in "bytes=first-last", where one may be missing.
  struct Asked {
    std::optional<std::uint64_t> first;
    std::optional<std::uint64_t> last;

    [[nodiscard]] Span within(std::uint64_t size) const;
  };

  static std::optional<Asked> parse(std::string_view bounds);
  void ask_for_clean_piece();
  [[nodiscard]] bool is_same_file(const Head& answer) const;
  void follow_file(const Head& answer);
  [[nodiscard]] bool on_piece(Head& answer, std::optional<std::uint64_t> length);
  [[nodiscard]] bool on_unknown_unit(Head& answer, std::string_view field) const;
  void on_whole_body(const Head& answer, std::uint64_t length);
  [[nodiscard]] Span wanted() const;
  /// False if the client's range begins too far in, or far in like too many others.
  [[nodiscard]] bool begin_skipping();
  void end_skipping();

  Head& request_;
  FarRanges& far_ranges_;
  bool is_counted_ = false;  // among those that are skipping
  std::shared_ptr<SearchedFile> file_;
  std::string validator_;          // of the answer, if its search adds to what is known of the file
  std::uint64_t sent_from_ = 0;    // what the application is asked for
  std::uint64_t searches_to_ = 0;  // at least, though the client's range ends sooner
  bool adds_if_range_ = false;
  bool is_searched_;
  std::optional<std::vector<Field>> own_fields_;  // the request's, if they were changed
  std::optional<Asked> asked_;
  bool allows_range_ = true;
  bool must_decode_ = false;
  bool is_whole_ = false;
  std::optional<std::uint64_t> sent_bytes_;  // by the application
  std::optional<std::uint64_t> total_;
  std::uint64_t at_ = 0;
};

}  // namespace seawall::proxy
