#include "lab/traffic/http2_end.hpp"

#include <array>
#include <charconv>
#include <utility>

#include "base/error.hpp"

namespace seawall::lab::traffic {
namespace {

using proxy::h2_field;

/// As Chromium's.
constexpr std::uint32_t kWindowBytes = 6 << 20;

std::string_view take_until(std::string_view& text, std::string_view separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + separator.size(), text.size()));
  return taken;
}

/// Leaves the body in `text`.
void take_fields(std::string_view& text, std::vector<nghttp2_nv>& fields) {
  for (std::string_view line = take_until(text, "\r\n"); !line.empty(); line = take_until(text, "\r\n")) {
    const std::string_view name = take_until(line, ": ");
    fields.push_back(h2_field(name == "Host" ? ":authority" : name, line));
  }
}

}  // namespace

Http2End::Http2End(Role role, std::uint32_t most_streams) : session_(role, *this) {
  const auto settings = std::to_array<nghttp2_settings_entry>(
      {{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
       role == Role::server ? nghttp2_settings_entry{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, most_streams}
                            : nghttp2_settings_entry{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}});
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

std::int32_t Http2End::request(std::string_view text) {
  std::string_view line = take_until(text, "\r\n");
  std::vector<nghttp2_nv> fields{h2_field(":method", take_until(line, " ")),
                                 h2_field(":path", take_until(line, " ")), h2_field(":scheme", "https")};
  take_fields(text, fields);
  const std::int32_t stream = nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(),
                                                     proxy::H2Session::body(), nullptr);
  streams_[stream].unsent_body = text;
  return stream;
}

void Http2End::respond(std::int32_t stream, std::string_view text) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  std::string_view line = take_until(text, "\r\n");
  take_until(line, " ");
  std::vector<nghttp2_nv> fields{h2_field(":status", take_until(line, " "))};
  take_fields(text, fields);
  found->second.unsent_body = text;
  nghttp2_submit_response(session_.get(), stream, fields.data(), fields.size(), proxy::H2Session::body());
}

// nghttp2 shows a breach only by the frame that it sends in return.
void Http2End::receive(std::string_view bytes) {
  if (!session_.receive(bytes) || !session_.send(unsent_)) throw Error("not HTTP/2");
  if (!breach_.empty()) throw Error("{}", breach_);
}

void Http2End::send(std::string& out) {
  out += std::exchange(unsent_, {});
  std::ignore = session_.send(out);
}

bool Http2End::has_sent(std::int32_t stream) const {
  return nghttp2_session_get_stream_local_close(session_.get(), stream) == 1;
}

HttpMessage Http2End::partial_message(std::int32_t stream) const {
  const auto found = streams_.find(stream);
  return found != streams_.end() && !found->second.has_arrived ? found->second.incoming : HttpMessage();
}

void Http2End::on_begin_fields(std::int32_t stream) {
  HttpMessage& message = streams_[stream].incoming;
  if (message.status < 200 && message.method.empty()) message = {.head = "\r\n"};
}

void Http2End::on_field(std::int32_t stream, std::string_view name, std::string_view value) {
  HttpMessage& message = streams_[stream].incoming;
  if (name == ":status") std::from_chars(value.begin(), value.end(), message.status);
  if (name == ":method") message.method = value;
  if (name == ":path") message.head.insert(0, value);
  if (!name.starts_with(':')) message.head.append(name).append(": ").append(value).append("\r\n");
}

void Http2End::on_data(std::int32_t stream, std::string_view bytes) {
  streams_[stream].incoming.body += bytes;
  nghttp2_session_consume(session_.get(), stream, bytes.size());
}

void Http2End::on_frame(const nghttp2_frame& frame) {
  is_going_away_ |= frame.hd.type == NGHTTP2_GOAWAY;
  const bool has_content = frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA;
  if (!has_content || (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) == 0) return;
  Stream& stream = streams_[frame.hd.stream_id];
  stream.has_arrived = true;
  arrivals.push_back({Arrival::Kind::whole, frame.hd.stream_id, std::move(stream.incoming)});
}

void Http2End::on_frame_sent(const nghttp2_frame& frame) {
  if (frame.hd.type == NGHTTP2_RST_STREAM) breach_ = nghttp2_http2_strerror(frame.rst_stream.error_code);
  if (frame.hd.type == NGHTTP2_GOAWAY) breach_ = nghttp2_http2_strerror(frame.goaway.error_code);
}

void Http2End::on_close(std::int32_t stream, std::uint32_t error) {
  auto closed = streams_.extract(stream);
  if (!closed || closed.mapped().has_arrived) return;
  arrivals.push_back({error == NGHTTP2_REFUSED_STREAM ? Arrival::Kind::refused : Arrival::Kind::reset, stream,
                      std::move(closed.mapped().incoming)});
}

ssize_t Http2End::read_body(std::int32_t stream, std::span<char> into, std::uint32_t& flags) {
  std::string& body = streams_[stream].unsent_body;
  const size_t count = body.copy(into.data(), into.size());
  body.erase(0, count);
  if (body.empty()) flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<ssize_t>(count);
}

}  // namespace seawall::lab::traffic
