#include "proxy/h2/channel.hpp"

#include <absl/strings/str_cat.h>

namespace seawall::proxy {
namespace {

constexpr size_t kMostUnsentBytes = size_t{64} << 10;
/// For an upload that has shown that it needs more than the first 64 KB.
constexpr std::int32_t kShareOfSpareWindow = 4;
/// About what an exchange takes beside its bodies.
constexpr size_t kExchangeBytes = size_t{8} << 10;
/// Whatever is sent may draw two window updates and a ping, by which gRPC measures its path.
constexpr int kFramesForEachPart = 3;
constexpr size_t kBytesForEachFrame = 512;

}  // namespace

// Each takes a part of what is left, so that many uploads still get some.
void H2Channel::widen() {
  extra_window_ = link_.spare_window / kShareOfSpareWindow;
  link_.spare_window -= extra_window_;
  nghttp2_session_set_local_window_size(session(), NGHTTP2_FLAG_NONE, id_,
                                        NGHTTP2_INITIAL_WINDOW_SIZE + extra_window_);
}

void H2Channel::on_data(std::string_view bytes) {
  received_.append(bytes);
  received_bytes_ += bytes.size();
  has_moved_ = true;
  sleeper_.wake_soon();
}

void H2Channel::on_end_received() {
  has_received_end_ = true;
  if (is_read()) return_window();
  sleeper_.wake_soon();
}

void H2Channel::on_close() {
  is_closed_ = true;
  was_reset_ |= !has_sent_end_ || !has_received_end_;
  if (was_reset_) sleeper_.wake_soon();
}

Io H2Channel::read(std::span<char> into, size_t& count) {
  count = 0;
  if (was_reset_) return Io::failed;
  std::string_view bytes = received_.view();
  if (!has_received_end_ && length_ == received_bytes_ && !bytes.empty()) bytes.remove_suffix(1);
  count = bytes.copy(into.data(), into.size());
  if (count == 0) return has_received_end_ ? Io::closed : Io::blocked;
  received_.consume(count);
  if (is_read()) return_window();
  if (has_received_end_) return Io::done;
  if (received_bytes_ >= NGHTTP2_INITIAL_WINDOW_SIZE / 2 && std::exchange(may_widen_, false)) widen();
  nghttp2_session_consume_stream(session(), id_, count);
  if (nghttp2_session_want_write(session()) != 0) link_.writer.wake_soon();
  return Io::done;
}

void H2Channel::send_head(const Head& head, std::optional<std::uint64_t> length, bool has_body) {
  if (was_reset_) return;
  const absl::AlphaNum status(head.status);
  const absl::AlphaNum digits(length.value_or(0));
  thread_local std::vector<nghttp2_nv> fields;
  fields.assign(1, h2_field(":status", {status.data(), status.size()}));
  add_h2_fields(fields, head.fields);
  if (length) fields.push_back(h2_field("content-length", {digits.data(), digits.size()}));
  if (head.status < 200) {
    nghttp2_submit_headers(session(), NGHTTP2_FLAG_NONE, id_, nullptr, fields.data(), fields.size(), nullptr);
  } else {
    // By default a long response would hold up those behind it.
    constexpr nghttp2_extpri kInTurns{.urgency = NGHTTP2_EXTPRI_DEFAULT_URGENCY, .inc = 1};
    nghttp2_session_change_extpri_stream_priority(session(), id_, &kInTurns, 1);
    nghttp2_submit_response(session(), id_, fields.data(), fields.size(),
                            has_body ? H2Session::body() : nullptr);
    is_shut_ = !has_body;
  }
  link_.writer.wake_soon();
}

Io H2Channel::write(std::string_view bytes, size_t& count) {
  count = was_reset_ ? 0 : std::min(bytes.size(), kMostUnsentBytes - unsent_.view().size());
  refused_bytes_ = bytes.size() - count;
  if (count == 0) return was_reset_ ? Io::failed : Io::blocked;
  unsent_.append(bytes.substr(0, count));
  resume();
  return Io::done;
}

void H2Channel::shutdown() {
  is_shut_ = true;
  if (!was_reset_) resume();
}

void H2Channel::resume() {
  if (std::exchange(is_deferred_, false)) nghttp2_session_resume_data(session(), id_);
  link_.writer.wake_soon();
}

ssize_t H2Channel::read_body(std::span<char> into, std::uint32_t& flags) {
  const size_t count = unsent_.view().copy(into.data(), into.size());
  unsent_.consume(count);
  has_moved_ |= count > 0;
  if (count > 0)
    link_.budget.earn(static_cast<int>(count / kBytesForEachFrame) +
                      (unsent_.empty() ? kFramesForEachPart : 0));
  if (refused_bytes_ > 0 && unsent_.view().size() <= kMostUnsentBytes / 2) sleeper_.wake_soon();
  if (is_shut_ && unsent_.empty() && !was_reset_) {
    flags |= NGHTTP2_DATA_FLAG_EOF;
    std::vector<nghttp2_nv> fields;
    add_h2_fields(fields, trailers_);
    if (!fields.empty() && nghttp2_submit_trailer(session(), id_, fields.data(), fields.size()) == 0)
      flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
  } else if (count == 0) {
    is_deferred_ = true;
    return NGHTTP2_ERR_DEFERRED;
  }
  return static_cast<ssize_t>(count);
}

bool H2Channel::has_connection_moved() {
  return std::exchange(seen_progress_, link_.progress) != link_.progress &&
         nghttp2_session_get_stream_remote_window_size(session(), id_) > 0;
}

void H2Channel::reset(std::uint32_t error) {
  if (is_closed_ || std::exchange(was_reset_, true)) return;
  nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, id_, error);
  link_.writer.wake_soon();
  sleeper_.wake_soon();
}

size_t H2Channel::held_bytes() const {
  return kExchangeBytes + field_bytes_ + received_.view().size() + unsent_.view().size() + refused_bytes_;
}

}  // namespace seawall::proxy
