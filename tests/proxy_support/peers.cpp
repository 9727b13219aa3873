#include "tests/proxy_support/peers.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <csignal>

#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall::test {

using proxy::Answer;
using proxy::Io;

Identity::Identity(const std::string& name) {
  const TempDirectory folder;
  run_checked({{"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", "/CN=" + name, "-addext", "subjectAltName=DNS:" + name, "-keyout",
                folder.path() / "key", "-out", folder.path() / "certificate"}});
  certificate = read_file(folder.path() / "certificate");
  key = read_file(folder.path() / "key");
}

Peer::Peer(UniqueFd socket) : socket_(std::move(socket)) {
  std::signal(SIGPIPE, SIG_IGN);
  const timeval patience{.tv_sec = 30};
  const int on = 1;
  setsockopt(fd(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  setsockopt(fd(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

bool Peer::connect_tls(const Identity* own, const std::string& server_name, std::string_view alpn) {
  const std::unique_ptr<SSL_CTX, proxy::TlsDeleter> context(SSL_CTX_new(TLS_client_method()));
  if (own != nullptr) {
    const TempDirectory folder;
    const Path file = folder.path() / "identity";
    write_file(file, own->certificate + own->key);
    SSL_CTX_use_certificate_chain_file(context.get(), file.c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), file.c_str(), SSL_FILETYPE_PEM);
  }
  tls_.reset(SSL_new(context.get()));
  SSL_set1_groups_list(tls_.get(), "X25519");  // as browsers and SDKs offer
  if (!server_name.empty()) SSL_set_tlsext_host_name(tls_.get(), server_name.c_str());
  SSL_set_alpn_protos(tls_.get(), as_bytes(alpn).data(), alpn.size());
  SSL_set_fd(tls_.get(), fd());
  return SSL_connect(tls_.get()) == 1;
}

bool Peer::accept_tls(const Identity& own) {
  const std::string ticket_key(proxy::kTicketKeyBytes, 'k');
  tls_ = proxy::TlsContext::for_clients(own.certificate, own.key, "", ticket_key).new_session();
  SSL_set_fd(tls_.get(), fd());
  return SSL_accept(tls_.get()) == 1;
}

std::string Peer::peer_subject() const {
  std::array<char, 256> text{};
  X509_NAME_oneline(X509_get_subject_name(SSL_get0_peer_certificate(tls_.get())), text.data(), text.size());
  return &text[1];  // after a slash
}

bool Peer::send(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t sent =
        tls_ ? SSL_write(tls_.get(), bytes.data(), bytes.size()) : write(fd(), bytes.data(), bytes.size());
    if (sent <= 0) return false;
    bytes.remove_prefix(sent);
  }
  return true;
}

Io Peer::receive() {
  std::array<char, 65536> bytes;
  ERR_clear_error();
  errno = 0;
  const ssize_t count =
      tls_ ? SSL_read(tls_.get(), bytes.data(), bytes.size()) : ::read(fd(), bytes.data(), bytes.size());
  if (count > 0) {
    input.append({bytes.data(), static_cast<size_t>(count)});
    return Io::done;
  }
  if (errno == EAGAIN) return Io::blocked;
  const bool orderly = tls_ ? SSL_get_error(tls_.get(), count) == SSL_ERROR_ZERO_RETURN : count == 0;
  return orderly ? Io::closed : Io::failed;
}

Io Peer::read_to_end() {
  Io result = Io::done;
  while (result == Io::done) result = receive();
  return result;
}

std::optional<Answer> Peer::read(proxy::Parser parser) {
  while (true) {
    input.consume(parser.feed(input.view()));
    if (parser.done()) return parser.take_message();
    if (parser.failed()) return std::nullopt;
    const Io result = receive();
    if (result == Io::closed) {
      parser.feed_end();
    } else if (result != Io::done) {
      return std::nullopt;
    }
  }
}

std::optional<Answer> Peer::read_request() {
  return read(proxy::Parser::for_request());
}

std::optional<Answer> Peer::read_answer(std::string_view method) {
  return read(proxy::Parser::for_answer(method));
}

std::optional<Answer> Peer::ask(std::string_view request) {
  send(request);
  return read_answer(request.substr(0, request.find(' ')));
}

void Peer::finish_sending() {
  if (tls_) SSL_shutdown(tls_.get());
  shutdown(fd(), SHUT_WR);
}

void Peer::reset() {
  const linger at_once{.l_onoff = 1};
  setsockopt(fd(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  close();
}

Listener::Listener() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  // A port that the kernel chose would be free after stop(), and another test's server could answer there.
  // One that is asked for by number stays taken, so a second socket draws the number.
  const UniqueFd draw(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int fd : {draw.get(), socket_.get()}) {
    const int share = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &share, sizeof share);
    check_errno(bind(fd, reinterpret_cast<sockaddr*>(&address), size), "bind to loopback");
    getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size);
  }
  listen(socket_.get(), 1024);
  endpoint_ = {IpAddress::from_v4(INADDR_LOOPBACK), ntohs(address.sin_port)};
}

UniqueFd Listener::connect() const {
  UniqueFd client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(endpoint_.port), {htonl(INADDR_LOOPBACK)}};
  check_errno(::connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              "connect");
  return client;
}

UniqueFd Listener::accept() {
  return UniqueFd(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
}

void Listener::stop() {
  shutdown(socket_.get(), SHUT_RDWR);
}

std::pair<Peer, UniqueFd> connected_pair() {
  Listener door;
  Peer client(door.connect());
  UniqueFd socket = door.accept();
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  return {std::move(client), std::move(socket)};
}

std::string answer_text(int status, std::string_view body, std::string_view fields) {
  return fmt::format("HTTP/1.1 {} Reason\r\n{}Content-Length: {}\r\n\r\n{}", status, fields, body.size(),
                     body);
}

Application::Application(const Identity* tls)
    : tls_(tls),
      handler_([](Peer& peer, const Answer& request) {
        return peer.send(answer_text(200, request.head.target + request.body));
      }),
      acceptor_([this] {
        while (UniqueFd socket = listener_.accept()) {
          ++connections_;
          const auto peer = std::make_shared<Peer>(std::move(socket));
          peers_.push_back(peer);
          threads_.emplace_back([this, peer] {
            serve(*peer);
            frozen_.wait(true);
            shutdown(peer->fd(), SHUT_RDWR);
          });
        }
      }) {}

Application::~Application() {
  stop();
}

void Application::thaw() {
  frozen_ = false;
  frozen_.notify_all();
}

void Application::stop() {
  thaw();
  listener_.stop();
  if (acceptor_.joinable()) acceptor_.join();
  for (const auto& peer : peers_) shutdown(peer->fd(), SHUT_RDWR);
  threads_.clear();
}

void Application::serve(Peer& peer) {
  if (tls_ != nullptr && !peer.accept_tls(*tls_)) return;
  std::unique_lock lock(mutex_);
  const RawHandler raw_handler = raw_handler_;
  lock.unlock();
  if (raw_handler) return raw_handler(peer);
  while (const auto request = peer.read_request()) {
    frozen_.wait(true);
    lock.lock();
    receipts_.push_back(*request);
    const Handler handler = handler_;
    lock.unlock();
    if (says_continue_ && request->head.has_item("Expect", "100-continue"))
      peer.send("HTTP/1.1 100 Continue\r\n\r\n");
    if (!handler(peer, *request)) return;
  }
}

void Application::handle(Handler handler) {
  const std::scoped_lock lock(mutex_);
  handler_ = std::move(handler);
}

void Application::handle_raw(RawHandler handler) {
  const std::scoped_lock lock(mutex_);
  raw_handler_ = std::move(handler);
}

std::vector<Answer> Application::receipts() const {
  const std::scoped_lock lock(mutex_);
  return receipts_;
}

std::vector<Answer> Application::take_receipts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(receipts_, {});
}

double resident_bytes(pid_t pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid));
  constexpr std::string_view kKey = "RssAnon:";
  return 1024 * std::stod(status.substr(status.find(kKey) + kKey.size()));
}

bool eventually(const std::function<bool()>& condition) {
  for (const Instant deadline = Clock::now() + 30s; Clock::now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    if (condition()) return true;
  }
  return false;
}

}  // namespace seawall::test
