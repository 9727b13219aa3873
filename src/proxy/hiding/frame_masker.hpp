// Masks the origins' addresses in the frames that an application sends over a WebSocket (RFC 6455). Masks
// keep their length, so every frame's header stays right.
#pragma once

#include <deque>

#include "proxy/hiding/text_masker.hpp"

namespace seawall::proxy {

class FrameMasker {
 public:
  FrameMasker(const Hider& hider, const Viewer& viewer) : data_(hider, viewer), control_(hider, viewer) {
    data_.options.keeps_length = control_.options.keeps_length = true;
  }

  /// Takes what it can from the front of `input`. False for a frame that cannot be searched.
  bool mask(std::string_view& input, std::string& out);
  [[nodiscard]] bool has_changed() const { return data_.has_changed() || control_.has_changed(); }

 private:
  /// What goes out once the frames before it have: a header, and then that much of the masked data.
  struct Frame {
    std::string head;
    std::uint64_t data_left = 0;
  };

  void release(std::string& out);

  TextMasker data_;
  TextMasker control_;
  std::deque<Frame> frames_;
  std::string masked_;
  std::uint64_t unread_ = 0;  // of the last frame's data
  bool ends_message_ = false;
};

}  // namespace seawall::proxy
