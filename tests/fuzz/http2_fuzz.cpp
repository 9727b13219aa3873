// Frames from a client of HTTP/2, between holds, hand-overs and a socket that takes nothing.
//
// A request that reaches admission must come in the order of its stream, and be one message in HTTP/1.1. And
// a session that is rebuilt whenever it is idle must say the same as one that is kept.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "proxy/h2/connection.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/parked.pb.h"
#include "tests/proxy_support/h2_peer.hpp"
#include "tests/proxy_support/stand_ins.hpp"

namespace {

using namespace seawall;
using namespace seawall::proxy;
using namespace seawall::test;

/// Longer than any name that the input can spell.
constexpr std::string_view kIdField = "x-the-number-of-this-stream-which-is-known-only-to-the-fuzzer-itself";

void expect(bool condition) {
  if (!condition) std::abort();
}

std::string greeting() {
  return NGHTTP2_CLIENT_MAGIC + h2_frame(NGHTTP2_SETTINGS, 0, 0);
}

/// Mostly well-formed, since any error of the connection ends a run.
std::string next_frames(FuzzedDataProvider& input, std::int32_t& last_stream) {
  const std::int32_t stream = std::max(last_stream - 2 * input.ConsumeIntegralInRange(0, 3), 0);
  const bool ends = input.ConsumeBool();
  const auto amount = input.ConsumeIntegralInRange<std::uint32_t>(0, 100'000);
  switch (input.ConsumeIntegralInRange(0, 8)) {
    case 0:
      last_stream += 2;
      return h2_head(last_stream, "POST", "/", ends, {{std::string(kIdField), std::to_string(last_stream)}});
    case 1: {
      const auto text = [&] { return input.ConsumeRandomLengthString(20); };
      const std::vector<Field> fields{{text(), text()}, {text(), text()}};
      const std::string method = text();
      return h2_head(last_stream += 2, method, text(), ends, fields);
    }
    case 2:
      return h2_data(stream, std::string(amount % 16384, 'x'), ends);
    case 3:
      return h2_fields(stream, {{"x-sum", "1"}}, ends);
    case 4:
      return h2_reset(stream);
    case 5:
      return h2_frame(NGHTTP2_WINDOW_UPDATE, 0, ends ? 0 : stream, h2_number(amount));
    case 6:
      return h2_setting(input.ConsumeIntegralInRange(1, 9), amount);
    case 7:
      return h2_frame(NGHTTP2_PING, ends ? NGHTTP2_FLAG_ACK : 0, 0, h2_number(0) + h2_number(amount % 8));
    default: {
      const auto type = input.ConsumeIntegralInRange(0, 17);
      const auto flags = input.ConsumeIntegral<std::uint8_t>();
      return h2_frame(type, flags, ends ? 0 : stream, input.ConsumeRandomLengthString(60));
    }
  }
}

/// Refuses or replays, so that no application is needed.
class Judge final : public Admitter {
 public:
  explicit Judge(FuzzedDataProvider& input) : input_(input) {}

  std::unique_ptr<Ticket> new_ticket() override { return std::make_unique<Case>(*this); }
  std::unique_ptr<Ticket> claim_early(std::string_view, Keyed) override { return new_ticket(); }

 private:
  class Case final : public IdleTicket {
   public:
    explicit Case(Judge& judge) : IdleTicket(judge.decided), judge_(judge) {}

   private:
    void consider(Query query) override { decide(judge_.rule(*query.head)); }
    Judge& judge_;
  };

  Verdict rule(const Head& head) {
    if (const std::string* id = head.find(kIdField)) {
      expect(std::stoi(*id) > last_id_);
      last_id_ = std::stoi(*id);
    }
    std::string text;
    write_head(text, head, Framing::of_length(0));
    Parser parser = Parser::for_request(Parser::From::gateway);
    const size_t used = parser.feed(text);
    expect(parser.done() && used == text.size() && parser.head().target == head.target &&
           parser.head().fields.size() == head.fields.size() + 1 - head.count("Content-Length"));

    if (input_.ConsumeBool()) {
      return {.kind = Verdict::Kind::refuse,
              .refusal = static_cast<Refusal>(input_.ConsumeIntegralInRange<size_t>(0, kRefusalCount - 1))};
    }
    Answer answer =
        make_answer(200, "text/plain", std::string(input_.ConsumeIntegralInRange(0, 150'000), 'x'));
    if (input_.ConsumeBool()) answer.trailers.push_back({"grpc-status", "0"});
    return {.kind = Verdict::Kind::replay, .stored_answer = encode_stored(&answer, std::nullopt).value()};
  }

  FuzzedDataProvider& input_;
  int last_id_ = 0;
};

void check_connection(FuzzedDataProvider input) {
  Judge judge(input);
  Context context{judge};
  Hider hider;
  const IpAddress address = IpAddress::from_v4(1);
  auto service = std::make_shared<Service>("pay", std::vector<Endpoint>{{address, 443}}, std::nullopt, hider,
                                           Pool(context.poller, {}, std::nullopt, 1, {}), KeyPolicy({}));
  auto transport = std::make_unique<MemoryTransport>(context.poller);
  bool& is_full = transport->is_full;
  Stream client(std::move(transport), nullptr);
  Fiber fiber;
  std::optional<H2Connection> connection(std::in_place, context, service, fiber, client, address, false);
  client.input.append(greeting() +
                      (input.ConsumeBool() ? h2_frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0) : ""));
  const auto is_over = [&](bool is_sweep) {
    context.wakeups.run();
    context.poller.poll({});
    return connection->advance(is_sweep).has_value();
  };
  for (std::int32_t last_stream = -1; input.remaining_bytes() > 0;) {
    const int step = input.ConsumeIntegralInRange(0, 15);
    if (step == 0) is_full = !is_full;
    if (step == 1) connection->set_held(input.ConsumeBool());
    if (step == 2 && input.ConsumeBool()) connection->leave(Ending::idle);
    if (step == 3 && connection->rest() == ClientConnection::Rest::at_rest) {
      parked::Http2 state;
      connection->park(state);
      connection.emplace(context, service, fiber, client, address, false, &state);
    }
    if (step > 3) client.input.append(next_frames(input, last_stream));
    if (step < 12 && is_over(step == 4)) return;
  }
  connection->fail(Ending::broken);
  expect(is_over(false) || is_over(false));
}

/// Answers each request when it ends.
class Responder final : public H2Session::Handler {
 public:
  explicit Responder(bool rests) : rests_(rests) { greet(*session_); }

  /// What it says to those frames, without what may differ: HPACK's table size, and when the window is
  /// renewed.
  std::vector<std::string> hear(std::string_view frames) {
    if (rests_ && open_ == 0 && last_stream_ > 0) {
      const DormantSession dormant = DormantSession::of(*session_, last_stream_);
      dormant.restore(session_.emplace(H2Session::Role::server, *this), *this);
    }
    std::string out;
    is_over = !session_->receive(frames) || !session_->send(out) || session_->is_over();
    std::vector<std::string> said;
    for (std::string_view rest = out; !rest.empty();) {
      const FrameRun run = first_frames(rest).value();
      rest.remove_prefix(run.bytes.size());
      if (run.type == NGHTTP2_WINDOW_UPDATE && run.stream == 0) continue;
      said.emplace_back(run.type == NGHTTP2_HEADERS ? run.bytes.substr(3, 6) : run.bytes);
    }
    return said;
  }

  bool is_over = false;

 private:
  void on_begin_fields(std::int32_t stream) override {
    if (stream <= last_stream_) return;
    last_stream_ = stream;
    ++open_;
  }
  void on_field(std::int32_t, std::string_view, std::string_view) override {}
  void on_data(std::int32_t stream, std::string_view bytes) override {
    nghttp2_session_consume(session_->get(), stream, bytes.size());
  }
  void on_frame(const nghttp2_frame& frame) override {
    if (frame.hd.type > NGHTTP2_HEADERS || (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) == 0) return;
    const nghttp2_nv status = h2_field(":status", "200");
    unsent_[frame.hd.stream_id] = 20'000;
    nghttp2_submit_response(session_->get(), frame.hd.stream_id, &status, 1, H2Session::body());
  }
  void on_close(std::int32_t, std::uint32_t) override { --open_; }
  ssize_t read_body(std::int32_t stream, std::span<char> into, std::uint32_t& flags) override {
    const size_t count = std::min(unsent_[stream], into.size());
    std::ranges::fill(into, 'x');
    unsent_[stream] -= count;
    if (unsent_[stream] == 0) flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(count);
  }

  std::optional<H2Session> session_{std::in_place, H2Session::Role::server, *this};
  std::map<std::int32_t, size_t> unsent_;
  std::int32_t last_stream_ = 0;
  int open_ = 0;
  bool rests_;
};

void check_rebuilding(FuzzedDataProvider input) {
  Responder kept(false);
  Responder rebuilt(true);
  std::string frames =
      greeting() + h2_frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0) + h2_head(1, "GET", "/", true);
  for (std::int32_t last_stream = 1; input.remaining_bytes() > 0 && !kept.is_over;) {
    expect(kept.hear(frames) == rebuilt.hear(frames) && kept.is_over == rebuilt.is_over);
    frames = next_frames(input, last_stream);
    if (first_frames(frames).value().bytes.empty()) return;  // a session is never given half of a head
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  check_connection({data, size});
  check_rebuilding({data, size});
  return 0;
}
