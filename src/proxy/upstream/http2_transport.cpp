#include "proxy/upstream/http2_transport.hpp"

#include <openssl/ssl.h>

#include <array>
#include <bit>

#include "base/bytes.hpp"
#include "proxy/h2/frames.hpp"
#include "proxy/http/request.hpp"
#include "proxy/io/socket_transport.hpp"
#include "proxy/request/incoming_request.hpp"

namespace seawall::proxy {
namespace {

/// How much of an answer may lie here while its client takes none, and the request still flows.
constexpr std::uint32_t kWindowBytes = 256 << 10;
/// The window does not bound heads.
constexpr size_t kMostTextBytes = size_t{8} * kWindowBytes;
constexpr size_t kBytesPerWrite = size_t{64} << 10;
/// Enough to get past a whole window.
constexpr int kMostReadsForEvent = 32;
/// Tomcat never opens its window again for a body that it has left unread. Others do once half is used.
constexpr std::int32_t kLeastWindowForReuse = 16 << 10;
/// Tomcat takes a run of frames of under about 50 bytes for a flood.
constexpr size_t kLeastDataBytes = 128;
/// After such a silence any bytes go at once, or the server might give up on the body.
constexpr Duration kLongestGathering = 5s;

using PingData = std::array<std::uint8_t, 8>;

PingData ping_for(std::int32_t stream) {
  return std::bit_cast<PingData>(std::int64_t{stream});
}

PingData ping_for_head(std::int32_t stream) {
  return ping_for(-stream);
}

TlsSession offering_http2(TlsSession tls) {
  constexpr std::string_view kProtocols = "\x02h2";
  if (tls) SSL_set_alpn_protos(tls.get(), as_bytes(kProtocols).data(), kProtocols.size());
  return tls;
}

}  // namespace

Http2Transport::Http2Transport(Poller& poller, UniqueFd socket, TlsSession tls)
    : Http2Transport(poller, std::make_unique<SocketTransport>(poller, std::move(socket)), std::move(tls)) {}

Http2Transport::Http2Transport(Poller& poller, std::unique_ptr<Transport> socket, TlsSession tls)
    : Transport(poller), socket_(socket.get()), wire_(std::move(socket), offering_http2(std::move(tls))) {
  socket_->belong_to(*this);
  constexpr auto kSettings = std::to_array<nghttp2_settings_entry>(
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes}});
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, kSettings.data(), kSettings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
}

void Http2Transport::on_field(std::int32_t stream, std::string_view name, std::string_view value) {
  if (stream != stream_.id || ending_ == Io::failed) return;
  if (!stream_.answer.add_field(name, value)) ending_ = Io::failed;
}

void Http2Transport::on_data(std::int32_t stream, std::string_view bytes) {
  nghttp2_session_consume_connection(session_.get(), bytes.size());
  if (stream != stream_.id || ending_ == Io::failed) return;
  stream_.answer.add_data(bytes, text_.for_appending());
  stream_.owed_window += bytes.size();
}

// Submitted sooner, the PING would overtake a body that waits for its window.
void Http2Transport::on_frame_sent(const nghttp2_frame& frame) {
  if (frame.hd.stream_id == 0) return;
  stream_.sent_bytes += frame.hd.length;
  ++stream_.sent_frames;
  if (frame.hd.type == NGHTTP2_HEADERS && std::exchange(pings_next_head_, false))
    nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, ping_for_head(stream_.id).data());
  if (!stream_.request.done()) stream_.last_framed = Clock::now();
  if ((frame.hd.flags & NGHTTP2_FLAG_END_STREAM) == 0) return;
  stream_.is_sent = true;
  nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, ping_for(stream_.id).data());
}

void Http2Transport::on_close(std::int32_t stream, std::uint32_t /*error*/) {
  if (stream != stream_.id) return;
  stream_.is_closed = true;
  stream_.is_cut |= !stream_.is_sent || !stream_.answer.has_ended();
}

void Http2Transport::on_frame(const nghttp2_frame& frame) {
  if (ending_ == Io::failed) return;
  const bool is_ours = stream_.id != 0 && frame.hd.stream_id == stream_.id;
  const bool ends_stream = (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  switch (frame.hd.type) {
    case NGHTTP2_SETTINGS:
      has_settings_ = true;
      break;
    case NGHTTP2_PING:
      if ((frame.hd.flags & NGHTTP2_FLAG_ACK) != 0) on_ping_acknowledged(frame.ping.opaque_data);
      break;
    case NGHTTP2_GOAWAY:
      stream_.was_reset_by_peer |= frame.goaway.last_stream_id < stream_.id && !stream_.is_closed;
      break;
    case NGHTTP2_RST_STREAM:
      if (is_ours) on_reset(frame.rst_stream.error_code);
      break;
    case NGHTTP2_HEADERS:
      if (is_ours) stream_.answer.end_block(ends_stream, text_.for_appending());
      if (is_ours && !stream_.request.body().empty()) nghttp2_session_resume_data(session_.get(), stream_.id);
      [[fallthrough]];
    case NGHTTP2_DATA:
      if (is_ours) stream_.has_spoken_behind_ping = stream_.is_confirmed;
      if (is_ours && ends_stream) stream_.answer.end(text_.for_appending());
      break;
    default:
      break;
  }
}

// A proxy says CANCEL both when its server needs no more and when that has died, so that counts only as a
// close does over HTTP/1.1. Later resets are about frames that crossed the first.
void Http2Transport::on_reset(std::uint32_t code) {
  if (std::exchange(stream_.was_reset_by_peer, true) || !stream_.answer.has_ended()) return;
  const bool is_cancelled = code == NGHTTP2_CANCEL || code == NGHTTP2_STREAM_CLOSED;
  const bool is_short = stream_.request.done() && stream_.body_bytes <= kHeldBodyBytes;
  stream_.wants_no_more = code == NGHTTP2_NO_ERROR || (is_cancelled && is_short);
  stream_.has_dropped_body = code != NGHTTP2_NO_ERROR && !is_cancelled && !stream_.is_confirmed;
  stream_.is_cut |= stream_.has_dropped_body;
}

void Http2Transport::on_ping_acknowledged(std::span<const std::uint8_t> data) {
  if (stream_.is_sent && std::ranges::equal(data, ping_for(stream_.id)))
    stream_.owes_continue = !std::exchange(stream_.is_confirmed, true);
  // A server also acknowledges a PING behind a head that it has turned away.
  if (stream_.id > 0 && !stream_.is_closed && std::ranges::equal(data, ping_for_head(stream_.id)))
    stream_.is_head_confirmed = true;
}

Task<bool> Http2Transport::open(Fiber& fiber, Instant deadline) {
  attach(&fiber);
  wire_.attach(&fiber);
  if (co_await wire_.handshake(deadline) != Io::done) co_return false;
  while (!has_settings_) {
    if (flush() == Io::failed) co_return false;
    const Io result = fetch();
    if (result > Io::blocked || (result == Io::blocked && !co_await fiber.wait(deadline))) co_return false;
  }
  co_return true;
}

void Http2Transport::hold_request() {
  flush();  // so that the request's frame is the next
  is_holding_ = true;
}

// nginx and nghttp2 count a stream from its frame's header on, and so include it in a later GOAWAY.
void Http2Transport::announce() {
  if (stream_.is_refused || !unsent_.empty()) return;
  const bool is_framed = session_.send(unsent_.for_appending(), kFrameHeaderBytes) && !unsent_.empty();
  std::string_view header = unsent_.view().substr(0, kFrameHeaderBytes);
  stream_.is_refused = !is_framed || wire_.try_send(header) != Io::done;
  if (!stream_.is_refused) unsent_.consume(kFrameHeaderBytes);
}

void Http2Transport::release_request() {
  expect_input();
  for (int reads = 0; reads < kMostReadsForEvent && fetch() == Io::done;) ++reads;
  stream_.is_refused |= stream_.is_closed || ending_ != Io::done || !text_.empty() ||
                        nghttp2_session_want_read(session_.get()) == 0;
  is_holding_ = stream_.is_refused;
}

Io Http2Transport::flush() {
  if (is_holding_) return Io::blocked;
  while (!is_shut_down_) {
    if (!session_.send(unsent_.for_appending(), kBytesPerWrite)) return ending_ = Io::failed;
    if (unsent_.empty()) return Io::done;
    std::string_view rest = unsent_.view();
    const Io result = wire_.try_send(rest);
    const size_t sent = unsent_.view().size() - rest.size();
    unsent_.consume(sent);
    if (result != Io::done) return result;
  }
  return Io::failed;
}

Io Http2Transport::fetch() {
  if (ending_ != Io::done) return ending_;
  if (wire_.input.empty()) {
    const Io result = wire_.try_receive();
    if (result > Io::blocked) ending_ = result;
    if (result != Io::done) return result;
  }
  const std::string_view bytes = wire_.input.view();
  if (!session_.receive(bytes) || text_.view().size() > kMostTextBytes) ending_ = Io::failed;
  wire_.input.consume(bytes.size());
  if (std::exchange(stream_.owes_continue, false) && !stream_.answer.has_final_head() && !stream_.is_closed)
    text_.append("HTTP/1.1 100 Continue\r\n\r\n");
  return Io::done;
}

// A server's PINGs need answers also while nobody reads, as when the client pauses. A write that is under way
// sees to that itself, and only its caller may decide that it goes on.
void Http2Transport::on_part_ready() {
  if (has_settings_ && taken_bytes_ == 0) {
    for (int reads = 0; reads < kMostReadsForEvent && fetch() == Io::done;) ++reads;
    flush();
  }
  wake();
}

// A request that was given up on its way must not arrive later, which only the connection's reset ensures.
bool Http2Transport::withdraw_request() {
  if (is_shut_down_ || ending_ != Io::done) return false;
  if (is_holding_) return true;
  if (!stream_.is_closed) {
    const size_t on_the_way = unacknowledged_bytes();
    if (on_the_way > 0 && (stream_.is_sent || on_the_way >= stream_.sent_bytes)) return false;
    // After CANCEL, Node would tell its handler that the body has ended.
    nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream_.id, NGHTTP2_INTERNAL_ERROR);
  }
  taken_bytes_ = 0;
  return flush() == Io::done;
}

// Jetty counts each frame of an upload that it has turned away toward a flood, and would end the connection
// under the next request. grpc-java ends it at the third PING since it last spoke, and a request may need
// two.
bool Http2Transport::takes_requests() const {
  if (stream_.sent_frames > 2 && (stream_.was_reset_by_peer || !stream_.is_confirmed)) return false;
  if (stream_.rpc == Rpc::grpc && stream_.id > 0 && !stream_.has_spoken_behind_ping) return false;
  return nghttp2_session_check_request_allowed(session_.get()) != 0 && !wire_.is_worn() &&
         nghttp2_session_get_remote_window_size(session_.get()) >= kLeastWindowForReuse &&
         nghttp2_session_get_remote_settings(session_.get(), NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS) > 0;
}

Io Http2Transport::read(std::span<char> into, size_t& count) {
  count = 0;
  while (text_.empty()) {
    if (const size_t owed = std::exchange(stream_.owed_window, 0); owed > 0 && !stream_.is_closed)
      nghttp2_session_consume_stream(session_.get(), stream_.id, owed);
    const size_t moved_before = moved_bytes_;
    const bool was_held_up = !unsent_.empty();
    // A failed write can still leave an answer, or a GOAWAY, to be read.
    flush();
    if (taken_bytes_ > 0 && (moved_bytes_ > moved_before || (was_held_up && unsent_.empty())))
      poller_.enqueue(*this);  // no event will tell the writer
    if (stream_.is_cut || stream_.is_refused) return Io::failed;
    if (nghttp2_session_want_read(session_.get()) == 0) return Io::failed;
    const Io result = fetch();
    if (result == Io::blocked && stream_.is_closed && !takes_requests()) return Io::closed;
    if (result != Io::done) return result;
    if (text_.empty() && must_give_way()) return Io::blocked;
  }
  text_.consume(count = text_.view().copy(into.data(), into.size()));
  return Io::done;
}

size_t Http2Transport::take(std::string_view bytes) {
  if (stream_.request.done()) stream_ = Http2Stream();
  Parser& request = stream_.request;
  request.body().erase(0, std::exchange(stream_.framed_bytes, 0));
  const std::string_view text = stream_.unparsed.empty() ? bytes : stream_.unparsed.append(bytes);
  const size_t waiting = request.body().size();
  stream_.unparsed = std::string(text.substr(request.feed(text)));
  stream_.body_bytes += request.body().size() - waiting;
  if (request.failed() || request.state() == Parser::State::in_head) return 0;
  if (request.done() && !trailers_.empty()) request.trailers() = std::exchange(trailers_, {});
  if (stream_.id == 0) {
    submit_request();
  } else {
    stream_.is_overdue = Clock::now() - stream_.last_framed >= kLongestGathering;
    nghttp2_session_resume_data(session_.get(), stream_.id);
  }
  return bytes.size();
}

void Http2Transport::submit_request() {
  Parser& request = stream_.request;
  Head& head = request.head();
  const std::string authority(authority_of(head));
  std::vector<nghttp2_nv> fields{h2_field(":method", head.method),
                                 h2_field(":scheme", wire_.uses_tls() ? "https" : "http"),
                                 h2_field(":authority", authority), h2_field(":path", head.target)};
  if (head.has_item("TE", "trailers")) fields.push_back(h2_field("te", "trailers"));
  head.remove("Host");
  add_h2_fields(fields, head.fields);
  for (const nghttp2_nv& field : fields) stream_.head_bytes += field.namelen + field.valuelen + 32;
  const bool has_body = !request.done() || !request.body().empty() || !request.trailers().empty() ||
                        request.framing().kind == Framing::Kind::chunked;
  stream_.rpc = rpc_of(head);
  stream_.answer = Http2Answer(head.method == "HEAD");
  stream_.id = takes_requests() && !exceeded_head_limit()
                   ? nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(),
                                            has_body ? H2Session::body() : nullptr, nullptr)
                   : -1;
  stream_.is_refused = stream_.id < 0;
  if (is_holding_) announce();
}

// A client that sends messages, or has heard from the server, may be waiting for a reply to these bytes.
bool Http2Transport::gathers_body() {
  return !stream_.request.done() && stream_.rpc == Rpc::none && !stream_.answer.has_final_head() &&
         !stream_.is_overdue && stream_.request.body().size() - stream_.framed_bytes < kLeastDataBytes;
}

ssize_t Http2Transport::read_body(std::int32_t /*stream*/, std::span<char> into, std::uint32_t& flags) {
  if (gathers_body()) return NGHTTP2_ERR_DEFERRED;
  Parser& request = stream_.request;
  const std::string_view part = std::string_view(request.body()).substr(stream_.framed_bytes, into.size());
  std::ranges::copy(part, into.begin());
  stream_.framed_bytes += part.size();
  moved_bytes_ += part.size();
  if (stream_.framed_bytes < request.body().size()) return std::ssize(part);
  std::string().swap(request.body());
  stream_.framed_bytes = 0;
  if (!request.done()) return part.empty() ? NGHTTP2_ERR_DEFERRED : std::ssize(part);
  flags |= NGHTTP2_DATA_FLAG_EOF;
  if (request.trailers().empty()) return std::ssize(part);
  flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
  std::vector<nghttp2_nv> trailers;
  add_h2_fields(trailers, request.trailers());
  if (nghttp2_submit_trailer(session_.get(), stream_.id, trailers.data(), trailers.size()) != 0)
    return NGHTTP2_ERR_CALLBACK_FAILURE;
  return std::ssize(part);
}

bool Http2Transport::has_framed_all() {
  return stream_.request.done() ? stream_.is_sent : stream_.request.body().empty() || gathers_body();
}

Io Http2Transport::write(std::string_view bytes, size_t& count) {
  count = 0;
  if (taken_bytes_ == 0) taken_bytes_ = take(bytes);
  while (true) {
    if (taken_bytes_ == 0 || stream_.is_cut || stream_.is_refused) return Io::failed;
    const Io flushed = flush();
    if (flushed == Io::failed) return Io::failed;
    if (flushed == Io::done && has_framed_all()) {
      count = std::exchange(taken_bytes_, 0);
      moved_bytes_ = 0;
      return Io::done;
    }
    // The window opens by frames that may lie behind some of the answer.
    const Io fetched = fetch();
    if (fetched > Io::blocked) return Io::failed;
    if (fetched == Io::blocked || must_give_way()) break;
  }
  // The caller sees progress, but one byte stays with it until all has gone.
  count = std::min(std::exchange(moved_bytes_, 0), taken_bytes_ - 1);
  taken_bytes_ -= count;
  return count > 0 ? Io::done : Io::blocked;
}

void Http2Transport::shutdown() {
  is_shut_down_ = true;
  wire_.finish_sending();
}

bool Http2Transport::was_ended_by_peer() const {
  return stream_.was_reset_by_peer || stream_.is_refused || wire_.was_ended_by_peer();
}

bool Http2Transport::exceeded_head_limit() const {
  return stream_.head_bytes >
         nghttp2_session_get_remote_settings(session_.get(), NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE);
}

void Http2Transport::ask_to_confirm_again() {
  stream_.is_confirmed = false;
  nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, ping_for(stream_.id).data());
  flush();
}

// A server also acknowledges a PING behind a request that it has turned away.
std::optional<bool> Http2Transport::confirmed_request() const {
  return stream_.is_confirmed && !stream_.is_cut && !stream_.is_refused;
}

size_t Http2Transport::unacknowledged_bytes() const {
  if (stream_.has_dropped_body) return stream_.sent_bytes;
  return stream_.is_confirmed ? 0 : wire_.unacknowledged_bytes();
}

}  // namespace seawall::proxy
