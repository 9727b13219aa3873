#include "lab/traffic/application.hpp"

#include <absl/strings/str_cat.h>

#include "base/error.hpp"
#include "lab/internet/twins.hpp"
#include "lab/traffic/answer.hpp"
#include "lab/traffic/draws.hpp"
#include "lab/traffic/http2_end.hpp"
#include "lab/traffic/payment.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr size_t kMaxBodyBytes = size_t{256} << 20;
/// A cut answer passes for a whole one most easily when no length is declared.
constexpr double kChunkedShare = 0.2;

Style draw_style(const scenario::Origins& settings, bool takes_gzip, Random& random) {
  const auto one_of = [&](Style first, Style compressed) {
    const int styles = static_cast<int>(compressed) - static_cast<int>(first) + (takes_gzip ? 1 : 0);
    return static_cast<Style>(static_cast<int>(first) + random.below(styles));
  };
  if (random.chance(settings.declined_share)) return Style::declined;
  if (random.chance(settings.leaky_share)) return one_of(Style::leak_in_redirect, Style::leak_in_gzip);
  if (random.chance(settings.look_alike_share)) return one_of(Style::look_alike, Style::look_alike_gzip);
  return Style::plain;
}

std::string frame(Answer::Message answer, const HttpMessage& request, bool chunked, bool is_http2) {
  std::string text = std::move(answer.head);
  if (!request.keep_alive) text += "Connection: close\r\n";
  if (chunked && is_http2) {
    absl::StrAppend(&text, "\r\n", answer.body);
  } else if (chunked) {
    absl::StrAppend(&text, "Transfer-Encoding: chunked\r\n\r\n", absl::Hex(answer.body.size()), "\r\n",
                    answer.body, "\r\n0\r\n\r\n");
  } else {
    absl::StrAppend(&text, "Content-Length: ", answer.body.size(), "\r\n\r\n");
    if (request.method != "HEAD") text += answer.body;
  }
  return text;
}

}  // namespace

/// It reads a request, works on it, and writes the answer, and only then takes another.
class Application::Connection final : public Poller::Watcher {
 public:
  Connection(Application& application, UniqueFd socket, int gateway)
      : application_(application), socket_(std::move(socket)), gateway_(gateway) {
    if (application_.settings_.http2) http2_ = std::make_unique<Http2End>(Http2End::Role::server);
    application_.poller_.add(socket_.get(), *this);
  }
  ~Connection() { application_.poller_.remove(socket_.get()); }

  void finish_working() {
    working_ = false;
    if (http2_) http2_->respond(stream_, std::exchange(answer_, {}));
    proceed();
  }

  std::list<Connection>::iterator place;

 private:
  void on_ready(bool ended) override {
    readable_ = true;
    peer_ended_ |= ended;
    proceed();
  }

  void proceed() {
    const bool goes_on = http2_ ? keep_alive_ = keep_alive_ && exchange_http2() : working_ || exchange();
    if (!goes_on && !working_) application_.connections_.erase(place);
  }

  /// It reads while it works, so as to acknowledge a PING, but only once it has noted the request before
  /// that.
  bool exchange_http2() {
    bool is_open = true;
    while (readable_ && is_open) is_open = receive();
    try {
      http2_->receive(std::exchange(reader_.unparsed(), {}));
    } catch (const Error&) {
      is_open = false;
    }
    for (const Http2End::Arrival& arrival : std::exchange(http2_->arrivals, {})) {
      if (arrival.kind != Http2End::Arrival::Kind::whole) continue;
      auto [due, answer] = application_.serve(arrival.message, gateway_);
      if (std::exchange(working_, true)) return false;  // its SETTINGS allow one stream
      application_.working_.emplace(due, this);
      stream_ = arrival.stream;
      answer_ = std::move(answer);
    }
    http2_->send(unsent_);
    return send_some(socket_.get(), unsent_) == 0 && is_open;
  }

  /// Returns whether the connection goes on.
  bool exchange() {
    if (send_some(socket_.get(), unsent_) != 0) return false;
    if (!unsent_.empty()) return true;
    if (!keep_alive_) return false;
    try {
      while (!reader_.parse()) {
        if (!readable_) return true;
        if (!receive()) return false;
      }
    } catch (const Error&) {
      unsent_ = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
      send_some(socket_.get(), unsent_);
      return false;
    }
    const HttpMessage request = reader_.take();
    auto [due, answer] = application_.serve(request, gateway_);
    if (application_.settings_.says_continue && request.field("Expect") == "100-continue") {
      unsent_ = "HTTP/1.1 100 Continue\r\n\r\n";
      send_some(socket_.get(), unsent_);
    }
    application_.working_.emplace(due, this);
    unsent_ += answer;
    keep_alive_ = request.keep_alive;
    return working_ = true;
  }

  bool receive() {
    std::array<char, 32768> buffer;
    const ssize_t read = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    readable_ = read == buffer.size() || (read > 0 && peer_ended_);
    if (read <= 0) return read < 0 && errno == EAGAIN;
    reader_.unparsed().append(buffer.data(), read);
    return true;
  }

  Application& application_;
  UniqueFd socket_;
  int gateway_;
  RequestReader reader_;
  std::string unsent_;
  std::unique_ptr<Http2End> http2_;
  std::int32_t stream_ = 0;  // over HTTP/2, the one that it works on
  std::string answer_;       // to that
  bool readable_ = false;
  bool peer_ended_ = false;
  bool working_ = false;
  bool keep_alive_ = true;
};

Application::Application(Poller& poller, const scenario::Scenario& scenario, int origin, OriginStage stage,
                         Random random, history::Recorder& recorder)
    : poller_(poller),
      settings_(scenario.origins),
      response_bytes_(scenario.clients.response_bytes),
      has_ipv6_(scenario.has_ipv6()),
      origin_(origin),
      stage_(std::move(stage)),
      random_(random),
      recorder_(recorder),
      listener_(listen_on(stage_.network_namespace, stage_.application)) {
  poller_.add(listener_.get(), *this);
}

Application::~Application() {
  poller_.remove(listener_.get());
  recorder_.add(receipts_);
}

Instant Application::tick(Instant now) {
  if (!receipts_.empty()) recorder_.add(receipts_);
  receipts_.clear();
  // A request that is read meanwhile is due after `now`, so its receipt too is recorded before its answer.
  while (!working_.empty() && working_.top().first < now) {
    Connection* const connection = working_.top().second;
    working_.pop();
    connection->finish_working();
  }
  return working_.empty() ? Instant::max() : working_.top().first;
}

void Application::on_ready(bool /*ended*/) {
  while (std::optional<Accepted> accepted = accept_on(listener_.get())) {
    const auto gateway = stage_.gateways.find(accepted->peer);
    const auto place =
        connections_.emplace(connections_.end(), *this, std::move(accepted->socket),
                             gateway == stage_.gateways.end() ? history::kNoGateway : gateway->second);
    place->place = place;
  }
}

std::pair<Instant, std::string> Application::serve(const HttpMessage& request, int gateway) {
  const Instant now = Clock::now();
  const Trace trace = Trace::from_field(request.field(kTraceField)).value_or(Trace());
  const bool is_payment = trace.sender != history::Sender::other;
  const bool takes_gzip = request.field("Accept-Encoding").find("gzip") != std::string_view::npos;
  const Style style = is_payment ? draw_style(settings_, takes_gzip, random_) : Style::plain;
  const Answer answer(request_hash(request.method, request.target(), request.body), nonces_(), style);
  const size_t bytes = is_payment ? std::min<double>(draw(response_bytes_, random_), kMaxBodyBytes) : 0;
  Endpoint own = stage_.application;
  if (has_ipv6_ && answer.leak() != history::Leakiness::none && random_.chance(0.5))
    own.address = internet::twin_of(own.address);
  Answer::Message message = answer.message(bytes, own);
  const bool declined = style == Style::declined;
  const Duration service = declined ? Duration() : from_seconds(draw(settings_.service_ms, random_) / 1000);

  // After a detour, the gateway that brings a request is not the one that has its connection.
  const std::string_view via = settings_.http2 ? "\nvia:" : "\nVia:";
  const bool took_detour = request.head.find(via) != request.head.rfind(via);
  receipts_.emplace_back(history::Receipt{.at = now,
                                          .origin = origin_,
                                          .sender = trace.sender,
                                          .request = trace.request,
                                          .attempt = trace.attempt,
                                          .hash = answer.request_hash(),
                                          .nonce = answer.nonce(),
                                          .status = answer.status(),
                                          .body_bytes = static_cast<std::uint32_t>(message.checked_bytes),
                                          .service = service,
                                          .leak = answer.leak(),
                                          .gateway = took_detour ? history::kNoGateway : gateway,
                                          .declined = declined,
                                          .look_alike = answer.is_look_alike(),
                                          .client_machine = trace.machine});
  return {now + service,
          frame(std::move(message), request, is_payment && random_.chance(kChunkedShare), settings_.http2)};
}

}  // namespace seawall::lab::traffic
