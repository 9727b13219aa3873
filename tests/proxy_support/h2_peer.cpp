#include "tests/proxy_support/h2_peer.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/endian/conversion.hpp>

#include "base/bytes.hpp"

namespace seawall::test {
namespace {

using proxy::Field;

constexpr size_t kMostFrameBytes = 16384;
constexpr std::int64_t kFirstWindow = 65535;

std::uint32_t number_at(std::string_view bytes, size_t place) {
  return boost::endian::load_big_u32(&as_bytes(bytes)[place]);
}

std::string with_length(std::string_view text) {
  std::string out(1, static_cast<char>(std::min<size_t>(text.size(), 127)));
  if (text.size() >= 127) {
    size_t rest = text.size() - 127;
    for (; rest >= 128; rest >>= 7) out += static_cast<char>(rest | 128);
    out += static_cast<char>(rest);
  }
  return out.append(text);
}

}  // namespace

std::string h2_number(std::uint32_t number) {
  std::array<std::uint8_t, 4> bytes{};
  boost::endian::store_big_u32(bytes.data(), number);
  return std::string(as_text(bytes));
}

std::string h2_frame(std::uint8_t type, std::uint8_t flags, std::int32_t stream, std::string_view payload) {
  return (h2_number(payload.size() << 8 | type) + static_cast<char>(flags) + h2_number(stream))
      .append(payload);
}

std::string h2_block(const std::vector<Field>& fields) {
  std::string block = " ";  // which sets the table's size to 0
  for (const Field& field : fields) block += '\0' + with_length(field.name) + with_length(field.value);
  return block;
}

std::string h2_fields(std::int32_t stream, const std::vector<Field>& fields, bool ends) {
  const std::string block = h2_block(fields);
  std::string frames;
  for (size_t start = 0; start < block.size(); start += kMostFrameBytes) {
    const int flags = (start == 0 && ends ? NGHTTP2_FLAG_END_STREAM : 0) |
                      (start + kMostFrameBytes >= block.size() ? NGHTTP2_FLAG_END_HEADERS : 0);
    frames += h2_frame(start == 0 ? NGHTTP2_HEADERS : NGHTTP2_CONTINUATION, flags, stream,
                       block.substr(start, kMostFrameBytes));
  }
  return frames;
}

std::string h2_head(std::int32_t stream, std::string method, std::string target, bool ends,
                    const std::vector<Field>& fields) {
  std::vector<Field> all{{":method", std::move(method)},
                         {":scheme", "https"},
                         {":authority", "pay.example"},
                         {":path", std::move(target)}};
  all.insert(all.end(), fields.begin(), fields.end());
  return h2_fields(stream, all, ends);
}

std::string h2_data(std::int32_t stream, std::string_view bytes, bool ends) {
  return h2_frame(NGHTTP2_DATA, ends ? NGHTTP2_FLAG_END_STREAM : 0, stream, bytes);
}

std::string h2_reset(std::int32_t stream) {
  return h2_frame(NGHTTP2_RST_STREAM, 0, stream, h2_number(NGHTTP2_CANCEL));
}

std::string h2_setting(std::uint16_t name, std::uint32_t value) {
  return h2_frame(NGHTTP2_SETTINGS, 0, 0, h2_number(name).substr(2) + h2_number(value));
}

std::string H2Peer::Response::operator[](std::string_view name) const {
  if (const std::string* value = head.find(name)) return *value;
  const auto trailer = std::ranges::find(trailers, name, &Field::name);
  return trailer != trailers.end() ? trailer->value : "";
}

H2Peer::H2Peer(Peer connected, std::uint32_t stream_window)
    : peer(std::move(connected)), inflater_(nullptr, nghttp2_hd_inflate_del), stream_window_(stream_window) {
  nghttp2_hd_inflater* made = nullptr;
  nghttp2_hd_inflate_new(&made);
  inflater_.reset(made);
  const int on = 1;
  setsockopt(peer.fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (!peer.connect_tls(nullptr, "", "\x02h2")) return;
  send(NGHTTP2_CLIENT_MAGIC + h2_setting(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, stream_window));
  await([this] { return has_settings_; });
}

bool H2Peer::upload(std::int32_t stream, std::string_view body, bool ends) {
  const auto room = [&] { return kFirstWindow + std::min(send_credit_[0], send_credit_[stream]); };
  while (!body.empty()) {
    if (!await([&] { return room() > 0; })) return false;
    const std::string_view part = body.substr(0, std::min<size_t>(room(), kMostFrameBytes));
    body.remove_prefix(part.size());
    for (const std::int32_t id : {0, stream}) send_credit_[id] -= static_cast<std::int64_t>(part.size());
    if (!send(h2_data(stream, part, ends && body.empty()))) return false;
  }
  return true;
}

bool H2Peer::await(const std::function<bool()>& condition) {
  while (!condition()) {
    if (!read_frame()) return false;
  }
  return true;
}

const H2Peer::Response& H2Peer::await_response(std::int32_t stream) {
  const Response& response = responses[stream];
  await([&] { return response.is_whole || response.reset; });
  return response;
}

bool H2Peer::sync() {
  send(h2_frame(NGHTTP2_PING, 0, 0, "12345678"));
  return await([this, before = ping_answers_] { return ping_answers_ > before; });
}

void H2Peer::open_window(std::int32_t stream, std::uint32_t bytes) {
  receive_credit_[stream] += bytes;
  send(h2_frame(NGHTTP2_WINDOW_UPDATE, 0, stream, h2_number(bytes)));
}

bool H2Peer::read_frame() {
  const auto size = [&] { return number_at(peer.input.view(), 0) >> 8; };
  while (peer.input.view().size() < 9 || peer.input.view().size() < 9 + size()) {
    if (peer.receive() != proxy::Io::done) return false;
  }
  const std::string frame(peer.input.view().substr(0, 9 + size()));
  peer.input.consume(frame.size());
  const std::string payload = frame.substr(9);
  const auto stream = static_cast<std::int32_t>(number_at(frame, 5));
  const bool ends_or_acks = (frame[4] & 1) != 0;
  switch (frame[3]) {
    case NGHTTP2_DATA:
      responses[stream].body += payload;
      responses[stream].is_whole = ends_or_acks;
      for (const std::int32_t id : {0, stream}) {
        receive_credit_[id] -= static_cast<std::int64_t>(payload.size());
        saw_violation |= receive_credit_[id] + (id == 0 ? kFirstWindow : stream_window_) < 0;
        if (opens_windows && !payload.empty()) open_window(id, payload.size());
      }
      break;
    case NGHTTP2_HEADERS:
      block_ends_stream_ = ends_or_acks;
      [[fallthrough]];
    case NGHTTP2_CONTINUATION:
      block_ += payload;
      if ((frame[4] & NGHTTP2_FLAG_END_HEADERS) != 0) on_fields(responses[stream], std::exchange(block_, {}));
      break;
    case NGHTTP2_RST_STREAM:
      responses[stream].reset = number_at(payload, 0);
      break;
    case NGHTTP2_SETTINGS:
      if (!ends_or_acks) send(h2_frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0));
      saw_violation |= !ends_or_acks && std::exchange(has_settings_, true);
      break;
    case NGHTTP2_PING:
      if (ends_or_acks) {
        ++ping_answers_;
      } else {
        const std::string answer = h2_frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, payload);
        answers_pings ? void(send(answer)) : unanswered_pings.push_back(answer);
      }
      break;
    case NGHTTP2_GOAWAY:
      goaways.push_back({number_at(payload, 0), number_at(payload, 4)});
      break;
    case NGHTTP2_WINDOW_UPDATE:
      send_credit_[stream] += number_at(payload, 0);
      break;
    default:
      saw_violation = true;
  }
  return true;
}

void H2Peer::on_fields(Response& response, std::string_view block) {
  std::vector<Field> fields;
  for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv field{};
    const ssize_t used =
        nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags, as_bytes(block).data(), block.size(), 1);
    saw_violation |= used < 0;
    if (used < 0) return;
    block.remove_prefix(used);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0)
      fields.push_back({std::string(as_text({field.name, field.namelen})),
                        std::string(as_text({field.value, field.valuelen}))});
  }
  nghttp2_hd_inflate_end_headers(inflater_.get());
  response.is_whole = block_ends_stream_;
  if (response.head.status != 0) {
    response.trailers = std::move(fields);
  } else if (const int status = std::stoi(fields.at(0).value); status < 200) {
    response.interim_statuses.push_back(status);
  } else {
    response.head = {.status = status, .fields = std::move(fields)};
  }
}

}  // namespace seawall::test
