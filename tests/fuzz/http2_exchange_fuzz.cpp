// Whole exchanges between a client and an application that both speak HTTP/2, the latter over loopback.
//
// No answer may be stored before the application has ended a stream. A key may be freed only by an answer
// that declines, or if the application never gets the request's head. And once both peers have gone, every
// exchange must end.
#include <fuzzer/FuzzedDataProvider.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cstdlib>

#include "base/asio_address.hpp"
#include "proxy/h2/connection.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "tests/proxy_support/h2_peer.hpp"
#include "tests/proxy_support/stand_ins.hpp"

namespace {

using namespace seawall;
using namespace seawall::proxy;
using namespace seawall::test;
using boost::asio::ip::tcp;

void expect(bool condition) {
  if (!condition) std::abort();
}

/// What the application has said on any connection.
struct Said {
  bool an_end = false;
  bool not_run = false;
  int heads = 0;  // that it has had whole
};

const char* any_type(FuzzedDataProvider& input) {
  return input.PickValueInArray({"application/json", "application/grpc", "application/grpc-web",
                                 "application/grpc-web-text", "text/event-stream"});
}

/// One connection, at the application.
class ApplicationEnd {
 public:
  explicit ApplicationEnd(tcp::socket socket) : socket_(std::move(socket)) {
    socket_.non_blocking(true);
    socket_.set_option(tcp::no_delay(true));
    socket_.set_option(tcp::socket::linger(true, 0));
    send(h2_frame(NGHTTP2_SETTINGS, 0, 0));
  }

  void send(std::string_view bytes) {
    ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  void read(Said& said) {
    std::array<char, kReadBytes> bytes;
    for (ssize_t size = 0; (size = recv(socket_.native_handle(), bytes.data(), bytes.size(), 0)) > 0;)
      input_.append({bytes.data(), static_cast<size_t>(size)});
    if (input_.view().starts_with(NGHTTP2_CLIENT_MAGIC)) input_.consume(NGHTTP2_CLIENT_MAGIC_LEN);
    for (FrameRun run; !(run = first_frames(input_.view()).value()).bytes.empty();
         input_.consume(run.bytes.size())) {
      if (run.type == NGHTTP2_HEADERS) stream_ = run.stream;
      said.heads += run.type == NGHTTP2_HEADERS ? 1 : 0;
      if (run.type == NGHTTP2_PING)
        acks_ += h2_frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, run.bytes.substr(kFrameHeaderBytes));
    }
  }

  std::string next_frames(FuzzedDataProvider& input, Said& said) {
    const bool ends = input.ConsumeBool();
    const int kind = input.ConsumeIntegralInRange(0, 7);
    const auto code = input.ConsumeIntegralInRange<std::uint32_t>(0, 17);
    said.an_end |= ends && kind <= 3;
    switch (kind) {
      case 0:
      case 1: {
        const int status =
            input.PickValueInArray({200, 202, 204, 100, 101, 103, 307, 400, 401, 500, 600, 999});
        std::vector<Field> fields{{":status", std::to_string(status)}, {"content-type", any_type(input)}};
        if (kind == 1)
          fields.push_back({input.ConsumeBool() ? "content-length" : "grpc-status", std::to_string(code)});
        said.not_run |= status == 401 || code == 16;
        return h2_fields(stream_, fields, ends);
      }
      case 2:
        said.not_run |= code == 16;
        return h2_fields(stream_, {{"grpc-status", std::to_string(code)}}, ends);
      case 3: {
        const std::string bytes = input.ConsumeBytesAsString(code);
        said.not_run |= bytes.find_first_of("\x80g") != std::string::npos;  // gRPC-Web's trailers may begin
        return h2_data(stream_, bytes, ends);
      }
      case 4:
        return std::exchange(acks_, {});
      case 5:
        return h2_frame(NGHTTP2_RST_STREAM, 0, stream_, h2_number(code));
      case 6:
        return h2_frame(NGHTTP2_GOAWAY, 0, 0, h2_number(ends ? 0 : stream_) + h2_number(code));
      default:
        return h2_frame(NGHTTP2_WINDOW_UPDATE, 0, 0, h2_number(4 << code)) +
               h2_frame(NGHTTP2_WINDOW_UPDATE, 0, stream_, h2_number(4 << code));
    }
  }

 private:
  tcp::socket socket_;
  InputBuffer input_;
  std::string acks_;
  std::int32_t stream_ = 0;
};

/// Lets every request through, and checks what is reported of it.
class Judge final : public Admitter {
 public:
  std::unique_ptr<Ticket> new_ticket() override { return std::make_unique<Case>(*this); }
  std::unique_ptr<Ticket> claim_early(std::string_view, Keyed) override { return new_ticket(); }

  Said said;
  int sent = 0;  // and not taken back

 private:
  class Case final : public IdleTicket {
   public:
    explicit Case(Judge& judge) : IdleTicket(judge.decided), said_(judge.said), sent_(judge.sent) {}
    void mark_sent(const Endpoint&) override { ++sent_; }
    void leave_key_unused(int status) override {
      if (status == 0) --sent_;
      expect(status == 0 || said_.not_run);
    }
    void report_answered(int status, std::optional<std::string> stored) override {
      expect(status >= 200 && status <= 599);
      expect(!stored || (said_.an_end && stored_status(*stored) == status));
    }

   private:
    void consider(Query query) override {
      decide({.kind = query.found_no_application ? Verdict::Kind::refuse : Verdict::Kind::forward,
              .refusal = Refusal::no_application});
    }

    const Said& said_;
    int& sent_;
  };
};

class Client {
 public:
  std::string next_frames(FuzzedDataProvider& input) {
    if (stream_ > 0 && input.ConsumeIntegralInRange(0, 3) == 3) return h2_reset(stream_);
    std::vector<Field> fields{{"content-type", any_type(input)}};
    if (input.ConsumeBool()) fields.push_back({"idempotency-key", std::to_string(stream_)});
    unsent_ = input.PickValueInArray<size_t>({5, 0, 2'000, 100'000, 300'000});
    ends_ = input.ConsumeIntegralInRange(0, 3) < 3;
    return h2_head(stream_ += 2, input.PickValueInArray({"POST", "POST", "GET", "HEAD"}), "/", unsent_ == 0,
                   fields);
  }

  /// Little enough for the window, as long as the gateway reads on.
  std::string next_data() {
    const size_t size = std::min<size_t>(unsent_, 16'000);
    unsent_ -= size;
    return size > 0 ? h2_data(stream_, std::string(size, '\0'), ends_ && unsent_ == 0) : "";
  }
  [[nodiscard]] bool is_sending() const { return unsent_ > 0; }

 private:
  std::int32_t stream_ = -1;
  size_t unsent_ = 0;
  bool ends_ = false;
};

tcp::acceptor& listener() {
  static boost::asio::io_context loop;
  static tcp::acceptor acceptor(loop, {boost::asio::ip::address_v4::loopback(), 0});
  if (!acceptor.non_blocking()) acceptor.non_blocking(true);
  return acceptor;
}

std::shared_ptr<Service> make_service(Context& context, Hider& hider) {
  wire::Service declared;
  declared.set_application_http2(true);
  auto service = std::make_shared<Service>(
      "pay", std::vector<Endpoint>{{IpAddress::from_v4(1), 443}}, std::nullopt, hider,
      Pool(context.poller, {from_asio(listener().local_endpoint())}, std::nullopt, 8, declared),
      KeyPolicy({}));
  service->application_http2 = true;
  return service;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  Judge judge;
  Context context{judge};
  context.application_timeout = context.idle_timeout = 1h;
  Hider hider;
  std::shared_ptr<Service> service = make_service(context, hider);
  Stream stream(std::make_unique<MemoryTransport>(context.poller), nullptr);
  stream.input.append(NGHTTP2_CLIENT_MAGIC + h2_frame(NGHTTP2_SETTINGS, 0, 0));
  Fiber fiber;
  const IpAddress address = IpAddress::from_v4(2);
  H2Connection connection(context, service, fiber, stream, address, true);
  Client client;
  std::vector<ApplicationEnd> ends;
  const auto is_over = [&] {
    context.poller.poll({});
    context.wakeups.run();
    context.abandoned.sweep();
    context.lingering.sweep(Clock::now());
    boost::system::error_code error;
    if (tcp::socket socket = listener().accept(error); !error) ends.emplace_back(std::move(socket));
    for (ApplicationEnd& end : ends) end.read(judge.said);
    expect(judge.said.heads <= judge.sent);
    return connection.advance(true).has_value();
  };

  while (input.remaining_bytes() > 0) {
    const int step = ends.empty() ? 0 : input.ConsumeIntegralInRange(0, 7);
    if (step == 0) stream.input.append(client.next_frames(input));
    if (step == 1) ends.pop_back();
    if (step == 2) std::ranges::rotate(ends, ends.begin() + 1);
    std::string frames;
    for (int more = step - 2; more > 0; --more) frames += ends.back().next_frames(input, judge.said);
    if (!frames.empty()) ends.back().send(frames);
    for (int quiet_turns = 0; quiet_turns < 3; quiet_turns += client.is_sending() ? 0 : 1) {
      stream.input.append(client.next_data());
      if (is_over()) return 0;
    }
  }
  connection.fail(Ending::broken);
  for (const Instant deadline = Clock::now() + 60s; !is_over(); ends.clear()) expect(Clock::now() < deadline);
  return 0;
}
