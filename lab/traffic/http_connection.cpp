#include "lab/traffic/http_connection.hpp"

#include <array>

#include "base/error.hpp"
#include "lab/traffic/http2_end.hpp"
#include "lab/traffic/sockets.hpp"
#include "lab/traffic/tcp_state.hpp"
#include "lab/traffic/tls/client.hpp"

namespace seawall::lab::traffic {
namespace {

using history::Ending;

Ending ending_of(int error, bool established) {
  if (error == ECONNREFUSED) return Ending::refused;
  if (error == ECONNRESET || error == EPIPE) return Ending::reset;
  if (error == ETIMEDOUT) return Ending::timeout;
  return established ? Ending::timeout : Ending::unreachable;
}

Response response_of(HttpMessage message) {
  return {message.status,
          !message.field("Retry-After").empty(),
          message.field("Content-Encoding") == "gzip",
          Answer::from_field(message.field(kAnswerField)),
          std::string(message.field("Seawall-Status")),
          std::move(message.head),
          std::move(message.body)};
}

}  // namespace

Destination destination_of(const Stage& stage, bool tls) {
  return {stage.service,
          stage.server_name,
          tls ? stage.service_ca.string() : "",
          stage.clients_namespace,
          stage.clients_without_timestamps_namespace,
          stage.witness};
}

Dialer::Dialer(Poller& poller, Destination destination)
    : poller_(poller),
      destination_(std::move(destination)),
      with_timestamps_(open_namespace(destination_.clients_namespace)),
      without_timestamps_(open_namespace(destination_.clients_without_timestamps_namespace)) {
  if (!destination_.ca_file.empty())
    tls_ = std::make_shared<tls::Context>(destination_.ca_file, destination_.server_name);
}

class HttpConnection::State final : public Poller::Watcher, public std::enable_shared_from_this<State> {
 public:
  State(Dialer& dialer, UniqueFd socket, Handlers handlers, Depth depth, std::uint64_t hello)
      : poller_(dialer.poller_), socket_(std::move(socket)), handlers_(std::move(handlers)) {
    record_.http2 = depth == Depth::http2;
    if (record_.http2) http2_ = std::make_unique<Http2End>(Http2End::Role::client);
    if (dialer.tls_ && depth != Depth::tcp_only) tls_.emplace(*dialer.tls_, unsent_, hello, record_.http2);
    record_.dialled = Clock::now();
    error_ = connect_to(socket_.get(), internet::in_family_of(local_endpoint(socket_.get()).address,
                                                              dialer.destination_.service));
    record_.client = local_endpoint(socket_.get());
    poller_.add(socket_.get(), *this);
  }

  void write(std::string_view bytes) {
    if (!http2_) return send_data(bytes);
    last_stream_ = http2_->request(bytes);
    send_frames();
  }

  void close() {
    if (open_ && !ended_ && tls_ && unsent_.empty()) {
      tls_->close(unsent_);
      send();
    }
    ended_ = true;
    poller_.remove(socket_.get());
    socket_.reset();
  }

  [[nodiscard]] bool is_open() const { return open_ && !ended_ && !is_draining(); }
  [[nodiscard]] bool is_http2() const { return http2_ != nullptr; }
  [[nodiscard]] bool is_draining() const { return http2_ && (http2_->is_going_away() || has_lost_stream_); }
  [[nodiscard]] std::uint64_t end_of_last_request() const {
    return http2_ && http2_->has_sent(last_stream_) ? sent_bytes_ + unsent_.size() : 0;
  }
  [[nodiscard]] Response partial_response(int position) const {
    return response_of(http2_ ? http2_->partial_message(2 * position + 1) : reader_.message());
  }

  history::Connection record(Ending ending) {
    record_.at = Clock::now();
    record_.ending = ending;
    record_.bytes_acked = bytes_acked(socket_.get());
    if (ending == Ending::timeout && record_.detail.empty()) record_.detail = describe_timer(socket_.get());
    return record_;
  }

 private:
  void on_ready(bool peer_ended) override {
    const std::shared_ptr<State> alive = shared_from_this();
    if (ended_ || (record_.established == Instant() && !finish_connecting())) return;
    receive(peer_ended);
    send();
  }

  bool finish_connecting() {
    socklen_t size = sizeof error_;
    if (error_ == EINPROGRESS) getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_, &size);
    if (error_ == 0 || error_ == ECONNRESET) record_.established = Clock::now();
    if (error_ != 0) {
      end_by_error(error_);
    } else if (!tls_) {
      open();
    }
    return !ended_;
  }

  void open() {
    open_ = true;
    handlers_.on_open();
  }

  void send_data(std::string_view bytes) {
    if (tls_) {
      tls_->send(bytes, unsent_);
    } else {
      unsent_ += bytes;
    }
    send();
  }

  void send_frames() {
    std::string frames;
    http2_->send(frames);
    if (!frames.empty()) send_data(frames);
  }

  /// A socket reports its failure once. If that is here, the poller still calls, and receive() ends it.
  void send() {
    if (ended_ || error_ != 0) return;
    sent_bytes_ += unsent_.size();
    const int error = send_some(socket_.get(), unsent_);
    sent_bytes_ -= unsent_.size();
    if (error != EPIPE) error_ = error;
  }

  void receive(bool peer_ended) {
    std::array<char, 32768> buffer;
    while (!ended_) {
      const ssize_t read = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (read < 0 && errno != EAGAIN) return end_by_error(errno);
      if (read <= 0 && error_ != 0) return end_by_error(error_);
      if (read == 0) return hang_up();
      if (read < 0) return;
      on_bytes({buffer.data(), static_cast<size_t>(read)});
      if (static_cast<size_t>(read) < buffer.size() && !peer_ended) return;
    }
  }

  void on_bytes(std::string_view bytes) {
    if (!tls_) {
      reader_.unparsed() += bytes;
      return parse();
    }
    const bool was_open = tls_->is_open();
    std::optional<std::string> failure;
    try {
      tls_->receive(bytes, reader_.unparsed(), unsent_);
    } catch (const Error& error) {
      failure = error.what();
    }
    if (!was_open && tls_->is_open()) {
      send();  // the handshake's end goes ahead of the request, as with a TLS library
      open();
    }
    parse();
    if (failure) return end(Ending::tls_failure, *failure);
    if (tls_->has_peer_closed()) hang_up();
  }

  void parse() {
    if (http2_) return parse_frames();
    while (!ended_ && has_response()) deliver();
  }

  void parse_frames() {
    if (ended_ || reader_.unparsed().empty()) return;
    try {
      http2_->receive(std::exchange(reader_.unparsed(), {}));
    } catch (const Error& error) {
      return end(Ending::garbled, error.what());
    }
    while (!ended_ && !http2_->arrivals.empty()) {
      Http2End::Arrival arrival = std::move(http2_->arrivals.front());
      http2_->arrivals.pop_front();
      deliver(std::move(arrival));
    }
    if (ended_) return;
    send_frames();
    if (!is_draining() || !http2_->is_idle()) return;
    has_lost_stream_ ? end(Ending::reset, "a stream was reset") : end(Ending::hung_up, "it sent GOAWAY");
  }

  void deliver(Http2End::Arrival arrival) {
    using Kind = Http2End::Arrival::Kind;
    Response response = response_of(std::move(arrival.message));
    response.position = arrival.stream / 2;
    has_lost_stream_ |= arrival.kind == Kind::reset;
    if (arrival.kind == Kind::whole) return handlers_.on_response(response);
    handlers_.on_failure(arrival.kind == Kind::refused ? Ending::refused : Ending::reset, response);
  }

  bool has_response() {
    try {
      return reader_.parse();
    } catch (const Error& error) {
      end(Ending::garbled, error.what());
      return false;
    }
  }

  void deliver() {
    HttpMessage message = reader_.take();
    const bool last = !message.keep_alive;
    if (last) open_ = false;
    handlers_.on_response(response_of(std::move(message)));
    if (last) end(Ending::hung_up, "the answer said that the connection closes");
  }

  /// An answer with no declared length ends here, and a client takes it for whole. Otherwise HTTP's framing
  /// shows whether one was cut, with or without a close_notify.
  void hang_up() {
    if (!ended_ && reader_.ends_with_stream()) deliver();
    end(Ending::hung_up, "");
  }

  void end_by_error(int error) {
    end(ending_of(error, record_.established != Instant()), std::generic_category().message(error));
  }

  void end(Ending ending, std::string detail) {
    if (std::exchange(ended_, true)) return;
    record_.detail = std::move(detail);
    handlers_.on_end(ending);
  }

  Poller& poller_;
  UniqueFd socket_;
  int error_ = 0;  // of connect(), then of send()
  bool open_ = false;
  bool ended_ = false;
  Handlers handlers_;
  std::string unsent_;
  std::optional<tls::Client> tls_;
  std::uint64_t sent_bytes_ = 0;
  ResponseReader reader_;  // over HTTP/2, only its buffer
  std::unique_ptr<Http2End> http2_;
  std::int32_t last_stream_ = 0;
  bool has_lost_stream_ = false;
  history::Connection record_;
};

HttpConnection::HttpConnection(Dialer& dialer, const SourceHost& host, Handlers handlers, Depth depth,
                               std::uint64_t hello)
    : destination_(dialer.destination_) {
  UniqueFd socket = stream_socket_from(host.timestamps ? dialer.with_timestamps_ : dialer.without_timestamps_,
                                       host.address);
  if (host.small_mtu) {
    check_errno(setsockopt(socket.get(), SOL_SOCKET, SO_MARK, &kSmallMtuMark, sizeof kSmallMtuMark),
                "mark a socket");
  }
  state_ = std::make_shared<State>(dialer, std::move(socket), std::move(handlers), depth, hello);
}

HttpConnection::~HttpConnection() {
  state_->close();
}

void HttpConnection::write(std::string_view bytes) {
  state_->write(bytes);
}

void HttpConnection::write(const PaymentRequest& request, history::Sender sender, int attempt) {
  write(request.text(destination_.server_name, sender, destination_.witness, attempt));
}

bool HttpConnection::is_open() const {
  return state_->is_open();
}

bool HttpConnection::is_http2() const {
  return state_->is_http2();
}

bool HttpConnection::is_draining() const {
  return state_->is_draining();
}

std::uint64_t HttpConnection::end_of_last_request() const {
  return state_->end_of_last_request();
}

Response HttpConnection::partial_response(int position) const {
  return state_->partial_response(position);
}

history::Connection HttpConnection::record(Ending ending) const {
  return state_->record(ending);
}

}  // namespace seawall::lab::traffic
