#include "lab/traffic/http_connection.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <csignal>

#include "base/error.hpp"
#include "lab/traffic/sockets.hpp"
#include "lab/traffic/tcp_state.hpp"

namespace seawall::lab::traffic {
namespace {

namespace web = boost::beast::http;
using history::Ending;
using Descriptor = asio::posix::stream_descriptor;
using Parser = web::response_parser<web::string_body>;

Ending ending_of(int error, bool established) {
  if (error == ECONNREFUSED) return Ending::refused;
  if (error == ECONNRESET || error == EPIPE) return Ending::reset;
  if (error == ETIMEDOUT) return Ending::timeout;
  return established ? Ending::timeout : Ending::unreachable;
}

Response response_of(const Parser& parser) {
  if (!parser.is_header_done()) return {};
  const auto& message = parser.get();
  Response response{
      static_cast<int>(message.result_int()),          message.count(web::field::retry_after) > 0,
      message[web::field::content_encoding] == "gzip", Answer::from_field(message[kAnswerField]),
      std::string(message.reason()) + "\r\n",          message.body(),
      std::string(message["Seawall-Status"])};
  for (const auto& field : message) {
    response.head.append(field.name_string()).append(": ").append(field.value()).append("\r\n");
  }
  return response;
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

Dialer::Dialer(Loop& loop, Destination destination) : loop_(loop), destination_(std::move(destination)) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL
  if (destination_.ca_file.empty()) return;
  tls_.reset(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (SSL_CTX_load_verify_file(tls_.get(), destination_.ca_file.c_str()) != 1) {
    throw Error("cannot read the certificate authority {}", destination_.ca_file);
  }
  SSL_CTX_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set1_groups_list(tls_.get(), "X25519:P-256");  // as browsers and SDKs offer
  SSL_CTX_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                   SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // A FIN without close_notify is a hang-up. HTTP's framing shows whether it cut an answer.
  SSL_CTX_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
}

class HttpConnection::State : public std::enable_shared_from_this<State> {
 public:
  State(Loop& loop, UniqueFd fd, Handlers handlers)
      : socket_(loop, fd.release()), handlers_(std::move(handlers)) {}

  void use_tls(SSL_CTX* context, const std::string& server_name) {
    tls_.reset(SSL_new(context));
    SSL_set_fd(tls_.get(), socket_.native_handle());
    SSL_set_connect_state(tls_.get());
    SSL_set_tlsext_host_name(tls_.get(), server_name.c_str());
    SSL_set1_host(tls_.get(), server_name.c_str());
  }

  void dial(const Endpoint& service) {
    record_.dialled = Clock::now();
    connect_error_ = connect_to(socket_.native_handle(), service);
    record_.client = local_endpoint(socket_.native_handle());
    wait(Descriptor::wait_write);
  }

  void write(std::string_view bytes) {
    unsent_ += bytes;
    wait(Descriptor::wait_write);
  }

  void close() {
    if (open_ && tls_ && !ended_) SSL_shutdown(tls_.get());
    ended_ = true;
    socket_.close();
  }

  [[nodiscard]] bool is_open() const { return open_ && !ended_; }
  [[nodiscard]] Response partial_response() const { return parser_ ? response_of(*parser_) : Response(); }

  history::Connection record(Ending ending) {
    record_.at = Clock::now();
    record_.ending = ending;
    record_.bytes_acked = bytes_acked(socket_.native_handle());
    if (ending == Ending::timeout && record_.detail.empty())
      record_.detail = describe_timer(socket_.native_handle());
    return record_;
  }

 private:
  void wait(Descriptor::wait_type direction) {
    if (ended_ || std::exchange(waiting_[direction], true)) return;
    socket_.async_wait(direction, [self = shared_from_this(), direction](boost::system::error_code) {
      self->waiting_[direction] = false;
      if (self->ended_ || !self->finish_opening()) return;
      self->receive();
      self->send();
    });
  }

  bool finish_opening() {
    if (open_) return true;
    if (record_.established == Instant()) {
      socklen_t size = sizeof connect_error_;
      if (connect_error_ == EINPROGRESS)
        getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &connect_error_, &size);
      if (connect_error_ == 0 || connect_error_ == ECONNRESET) record_.established = Clock::now();
      if (connect_error_ != 0) {
        end_by_error(connect_error_);
        return false;
      }
    }
    if (tls_ && settle(SSL_do_handshake(tls_.get()), Descriptor::wait_read) == 0) return false;
    open_ = true;
    handlers_.on_open();
    return true;
  }

  void send() {
    while (!ended_ && !unsent_.empty()) {
      const int fd = socket_.native_handle();
      const size_t sent = settle(tls_ ? SSL_write(tls_.get(), unsent_.data(), unsent_.size())
                                      : ::send(fd, unsent_.data(), unsent_.size(), MSG_NOSIGNAL),
                                 Descriptor::wait_write);
      if (sent == 0) return;
      unsent_.erase(0, sent);
    }
  }

  void receive() {
    std::array<char, 16384> buffer;
    while (!ended_) {
      const int fd = socket_.native_handle();
      const size_t read = settle(tls_ ? SSL_read(tls_.get(), buffer.data(), buffer.size())
                                      : ::recv(fd, buffer.data(), buffer.size(), 0),
                                 Descriptor::wait_read);
      if (read == 0) return;
      unparsed_.append(buffer.data(), read);
      parse();
    }
  }

  /// The bytes that a call moved. If there were none, it waits or ends the connection.
  size_t settle(ssize_t result, Descriptor::wait_type direction) {
    if (result > 0) return result;
    const int error = errno;
    const int reason = tls_          ? SSL_get_error(tls_.get(), result)
                       : result == 0 ? SSL_ERROR_ZERO_RETURN
                                     : SSL_ERROR_SYSCALL;
    if (reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE) {
      wait(reason == SSL_ERROR_WANT_READ ? Descriptor::wait_read : Descriptor::wait_write);
    } else if (reason == SSL_ERROR_ZERO_RETURN) {
      hang_up();
    } else if (reason != SSL_ERROR_SYSCALL) {
      const char* text = ERR_reason_error_string(ERR_peek_error());
      end(Ending::tls_failure, text == nullptr ? "" : text);
    } else if (error == EAGAIN) {
      wait(direction);
    } else {
      end_by_error(error);
    }
    ERR_clear_error();
    return 0;
  }

  void parse() {
    while (!ended_ && !unparsed_.empty()) {
      if (!parser_) {
        parser_ = std::make_unique<Parser>();
        parser_->body_limit(std::numeric_limits<std::uint32_t>::max());
      }
      boost::system::error_code error;
      unparsed_.erase(0, parser_->put(asio::buffer(unparsed_), error));
      if (error == web::error::need_more) return;
      if (error) return end(Ending::garbled, error.message());
      if (parser_->is_done()) deliver();
    }
    unparsed_.shrink_to_fit();
  }

  void deliver() {
    const std::unique_ptr<Parser> whole = std::move(parser_);
    const bool last = !whole->keep_alive();
    if (last) open_ = false;
    handlers_.on_response(response_of(*whole));
    if (last) end(Ending::hung_up, "the answer said that the connection closes");
  }

  /// An answer with no declared length ends here, and a client takes it for whole.
  void hang_up() {
    if (parser_ && parser_->is_header_done() && parser_->need_eof()) deliver();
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

  Descriptor socket_;
  Handlers handlers_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  std::unique_ptr<Parser> parser_;
  std::string unsent_;
  std::string unparsed_;
  history::Connection record_;
  std::array<bool, 2> waiting_{};
  int connect_error_ = 0;
  bool open_ = false;
  bool ended_ = false;
};

HttpConnection::HttpConnection(Dialer& dialer, const SourceHost& host, Handlers handlers, Depth depth)
    : destination_(dialer.destination_) {
  const Destination& destination = dialer.destination_;
  const Path place =
      host.timestamps ? destination.clients_namespace : destination.clients_without_timestamps_namespace;
  UniqueFd socket = stream_socket_from(place, host.address);
  if (host.small_mtu) {
    check_errno(setsockopt(socket.get(), SOL_SOCKET, SO_MARK, &kSmallMtuMark, sizeof kSmallMtuMark),
                "mark a socket");
  }
  state_ = std::make_shared<State>(dialer.loop_, std::move(socket), std::move(handlers));
  if (dialer.tls_ && depth == Depth::full) state_->use_tls(dialer.tls_.get(), destination.server_name);
  state_->dial(destination.service);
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
