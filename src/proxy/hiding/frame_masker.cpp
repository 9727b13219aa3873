#include "proxy/hiding/frame_masker.hpp"

namespace seawall::proxy {

bool FrameMasker::mask(std::string_view& input, std::string& out, bool stops_between_messages) {
  constexpr size_t kMaxWaitingFrames = 2 * kMentionReach;
  if (is_busy() && !mask_data({}, out)) return false;
  while (!input.empty() && !is_busy() && !(stops_between_messages && is_between_messages())) {
    if (unread_ == 0) {
      if (input.size() < 2) break;
      const ByteView head = as_bytes(input);
      const bool is_control = (head[0] & 0x08) != 0;
      const bool is_compressed_or_scrambled = (head[0] & 0x70) != 0 || (head[1] & 0x80) != 0;
      if (is_compressed_or_scrambled || (is_control && head[1] > 125) ||
          frames_.size() > kMaxWaitingFrames + archives_.held_bytes() / sizeof(Frame))
        return false;
      const size_t head_bytes = head[1] == 127 ? 10 : head[1] == 126 ? 4 : 2;
      if (input.size() < head_bytes + (is_control ? head[1] : 0)) break;
      std::uint64_t length = head_bytes == 2 ? head[1] : 0;
      for (size_t i = 2; i < head_bytes; ++i) length = length << 8 | head[i];
      frames_.push_back({std::string(input.substr(0, head_bytes)), is_control ? 0 : length});
      input.remove_prefix(head_bytes);
      if (is_control) {
        constexpr int kClose = 8;
        const size_t code_bytes = (head[0] & 0x0f) == kClose ? std::min<size_t>(length, 2) : 0;
        std::string payload(input.substr(0, length));
        input.remove_prefix(length);
        // A code's second byte may be that of a digit. A careless application may also leave the code out.
        std::string reason = payload.substr(code_bytes);
        control_.mask(reason, true);
        payload.replace(code_bytes, reason.size(), reason);
        if (code_bytes > 0 && absl::ascii_isalnum(payload[0])) control_.mask(payload, true);
        if (control_.is_spoiled()) return false;
        frames_.back().head += payload;
        if ((head[0] & 0x0f) == kClose && !std::exchange(ends_message_, true) && !mask_data({}, out))
          return false;
        release(out);
        continue;
      }
      constexpr int kText = 1;
      if (const int opcode = head[0] & 0x0f; opcode != 0) {
        data_.options.format = opcode == kText ? Format::text : Format::unknown;
        data_.options.may_have_checksum = opcode != kText;
      }
      unread_ = length;
      ends_message_ = (head[0] & 0x80) != 0;
    }
    std::string part(input.substr(0, unread_));
    input.remove_prefix(part.size());
    unread_ -= part.size();
    if (!mask_data(std::move(part), out)) return false;
  }
  return true;
}

bool FrameMasker::mask_data(std::string part, std::string& out) {
  const bool is_last = unread_ == 0 && ends_message_;
  data_.options.has_checksum = archives_.has_checksum();
  data_bytes_ += part.size();
  if (!archives_.step(part, is_last) || archives_.is_too_costly(data_bytes_)) return false;
  data_.mask(part, is_last && !is_busy());
  if (data_.is_spoiled()) return false;
  masked_ += part;
  release(out);
  return true;
}

void FrameMasker::release(std::string& out) {
  for (; !frames_.empty(); frames_.pop_front()) {
    Frame& frame = frames_.front();
    const size_t bytes = std::min<std::uint64_t>(frame.data_left, masked_.size());
    out.append(std::exchange(frame.head, {})).append(masked_, 0, bytes);
    masked_.erase(0, bytes);
    frame.data_left -= bytes;
    if (frame.data_left > 0) return;
  }
}

}  // namespace seawall::proxy
