// Finds where the strings of a protocol buffer begin and end. Tags and lengths are often the bytes of digits,
// and would otherwise be read as part of an address beside them.
//
// Without a schema, a string cannot be told from a nested message. So each is read as a message until that
// fails, and what is found inside is trusted only once a tag or a length has been a byte that text lacks. A
// field that reads both ways to its end is a tie.
#pragma once

#include "proxy/hiding/format.hpp"

namespace seawall::proxy {

class ProtobufEdges {
 public:
  /// `is_declared` if its type says that it is a protocol buffer. Any other bytes are safe to give it.
  explicit ProtobufEdges(bool is_declared) : levels_{{.is_doubted = !is_declared}} {}

  /// Appends the edges up to the end of these bytes, which follow those of the last call.
  void read(std::string_view bytes, std::vector<Edge>& edges);
  /// Where a string would begin or end if a tie, or a field that may yet become one, were a message.
  [[nodiscard]] std::vector<std::uint64_t> ties(bool is_last) const;
  void forget_ties_up_to(std::uint64_t offset);
  /// How far the bytes can be a protocol buffer.
  [[nodiscard]] std::uint64_t plausible_bytes() const { return plausible_bytes_; }
  /// Whether they are one, if no more follow.
  [[nodiscard]] bool is_whole() const { return levels_.size() == 1 && is_between_fields(); }

 private:
  enum class Expects : std::uint8_t { tag, number, length };
  /// The whole, or a field within it that has a length.
  struct Level {
    std::uint64_t start = 0;
    std::uint64_t end = UINT64_MAX;
    bool is_doubted = true;
    bool is_binary = false;
    bool opens_with_space = false;  ///< The tag of field 1 is a line feed, with which text may begin too.
    std::vector<std::uint64_t> unproven;  ///< Its edges from before it was sure.

    [[nodiscard]] bool has_edges() const { return is_binary || opens_with_space || !is_doubted; }
    [[nodiscard]] bool is_sure() const { return is_binary || (opens_with_space && !is_doubted); }
  };

  [[nodiscard]] bool is_between_fields() const {
    return expects_ == Expects::tag && shift_ == 0 && at_ >= skip_to_;
  }
  void take(std::uint8_t byte, std::vector<Edge>& edges);
  void take_tag(std::uint64_t tag);
  void open_field(std::uint64_t length, std::vector<Edge>& edges);
  void give_up();
  void note_edge(bool is_likely, std::vector<Edge>& edges);
  void close_field(std::vector<Edge>& edges);

  std::vector<Level> levels_;
  std::vector<std::uint64_t> ties_;
  std::uint64_t at_ = 0;
  std::uint64_t skip_to_ = 0;
  std::uint64_t plausible_bytes_ = UINT64_MAX;
  Expects expects_ = Expects::tag;
  std::uint64_t varint_ = 0;
  int shift_ = 0;
};

}  // namespace seawall::proxy
