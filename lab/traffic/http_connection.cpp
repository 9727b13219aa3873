#include "lab/traffic/http_connection.hpp"

#include <array>

#include "base/error.hpp"
#include "lab/traffic/http_reader.hpp"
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
    if (dialer.tls_ && depth == Depth::full) tls_.emplace(*dialer.tls_, unsent_, hello);
    record_.dialled = Clock::now();
    error_ = connect_to(socket_.get(), dialer.destination_.service);
    record_.client = local_endpoint(socket_.get());
    poller_.add(socket_.get(), *this);
  }

  void write(std::string_view bytes) {
    if (tls_) {
      tls_->send(bytes, unsent_);
    } else {
      unsent_ += bytes;
    }
    send();
  }

  void close() {
    if (is_open() && tls_ && unsent_.empty()) {
      tls_->close(unsent_);
      send();
    }
    ended_ = true;
    poller_.remove(socket_.get());
    socket_.reset();
  }

  [[nodiscard]] bool is_open() const { return open_ && !ended_; }
  [[nodiscard]] Response partial_response() const { return response_of(reader_.message()); }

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

  /// A socket reports its failure once. If that is here, the poller still calls, and receive() ends it.
  void send() {
    if (ended_ || error_ != 0) return;
    const int error = send_some(socket_.get(), unsent_);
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
    while (!ended_ && has_response()) deliver();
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
  ResponseReader reader_;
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

Response HttpConnection::partial_response() const {
  return state_->partial_response();
}

history::Connection HttpConnection::record(Ending ending) const {
  return state_->record(ending);
}

}  // namespace seawall::lab::traffic
