// Masks the origins' addresses in the frames that an application sends over a WebSocket (RFC 6455). Masks
// keep their length, so every frame's header stays right.
#pragma once

#include <deque>

#include "proxy/hiding/archive_search.hpp"

namespace seawall::proxy {

class FrameMasker {
 public:
  FrameMasker(const Hider& hider, const Viewer& viewer)
      : archives_(hider, viewer), data_(hider, viewer), control_(hider, viewer) {
    data_.options.keeps_length = control_.options.keeps_length = true;
  }

  /// Takes what it can from the front of `input`. False for a frame that cannot be searched, or an
  /// address that cannot be taken out.
  bool mask(std::string_view& input, std::string& out, bool stops_between_messages = false);
  /// Whether it has stopped within an archive. Call mask() again before waiting for more input.
  [[nodiscard]] bool is_busy() const { return archives_.is_busy(); }
  /// Whether all that it has taken has left, so that a new masker could go on from here.
  [[nodiscard]] bool is_between_messages() const {
    return ends_message_ && unread_ == 0 && frames_.empty() && !is_busy();
  }
  [[nodiscard]] const ArchiveSearch& archives() const { return archives_; }
  [[nodiscard]] bool has_changed() const { return data_.has_changed() || control_.has_changed(); }

 private:
  /// What goes out once the frames before it have: a header, and then that much of the masked data.
  struct Frame {
    std::string head;
    std::uint64_t data_left = 0;
  };

  bool mask_data(std::string part, std::string& out);
  void release(std::string& out);

  ArchiveSearch archives_;
  TextMasker data_;
  TextMasker control_;
  std::deque<Frame> frames_;
  std::string masked_;
  std::uint64_t unread_ = 0;  // of the last frame's data
  std::uint64_t data_bytes_ = 0;
  bool ends_message_ = true;
};

}  // namespace seawall::proxy
