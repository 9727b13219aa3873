#include "proxy/io/stream.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"
#include "detour/pipes.hpp"

namespace seawall::proxy {
namespace {

constexpr int kReadsPerTurn = 16;
constexpr Duration kWorkOfARead = 50us;
constexpr Duration kProgressPeriod = 1s;

/// All zeros if the kernel will not say.
tcp_info tcp_info_of(const UniqueFd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void InputBuffer::append(std::string_view bytes) {
  bytes_.erase(0, std::exchange(start_, 0));
  bytes_.append(bytes);
}

void InputBuffer::consume(size_t count) {
  start_ += count;
  if (!empty()) return;
  std::string().swap(bytes_);
  start_ = 0;
}

// OpenSSL goes through read_socket and write_socket, which know when a system call would be in vain.
const BIO_METHOD* Stream::bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "seawall stream");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, size_t room, size_t* count) -> int {
      const Io result = static_cast<Stream*>(BIO_get_data(bio))->read_socket(into, room, *count);
      BIO_clear_retry_flags(bio);
      if (result == Io::blocked) BIO_set_retry_read(bio);
      return result == Io::done;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, size_t size, size_t* count) -> int {
      const Io result = static_cast<Stream*>(BIO_get_data(bio))->write_socket(bytes, size, *count);
      BIO_clear_retry_flags(bio);
      if (result == Io::blocked) BIO_set_retry_write(bio);
      return result == Io::done;
    });
    BIO_meth_set_ctrl(made, [](BIO* bio, int command, long, void*) -> long {
      if (command == BIO_CTRL_EOF) return static_cast<Stream*>(BIO_get_data(bio))->at_end_;
      return command == BIO_CTRL_FLUSH;
    });
    return made;
  }();
  return method;
}

Stream::Stream(Poller& poller, UniqueFd socket, TlsSession tls)
    : poller_(poller), tls_(std::move(tls)), socket_(std::move(socket)) {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  failed_ = !poller_.add(socket_.get(), *this);
  if (!tls_) return;
  BIO* bio = BIO_new(bio_method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
}

Stream::Stream(Poller& poller, std::unique_ptr<detour::Pipe> pipe) : poller_(poller), pipe_(std::move(pipe)) {
  pipe_->on_news = [this] { on_ready(0); };
}

Stream::~Stream() {
  pipe_ ? poller_.forget(*this) : poller_.remove(socket_.get());
}

void Stream::on_ready(std::uint32_t events) {
  reads_in_a_row_ = 0;
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) closing_ = readable_ = true;
  if ((events & EPOLLIN) != 0) readable_ = true;
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) writable_ = true;
  if (fiber_ != nullptr) fiber_->wake();  // last, since the fiber may destroy this stream
}

void Stream::on_overdue() {
  was_overdue_ = failed_ = true;
  on_ready(0);
}

void Stream::rank(Poller::Rank rank) {
  ranks_as_handshake_ = rank == Poller::Rank::handshake;
  poller_.rank(socket_.get(), rank);
}

Io Stream::read_socket(char* into, size_t room, size_t& count) {
  count = 0;
  if (failed_) return Io::failed;
  if (!readable_) return Io::blocked;
  const ssize_t result = recv(socket_.get(), into, room, 0);
  if (result > 0) {
    count = result;
    readable_ = count == room || closing_;  // a short read emptied the socket
    return Io::done;
  }
  if (result == 0) {
    at_end_ = !reset_seen_;
    return at_end_ ? Io::closed : Io::failed;
  }
  readable_ = false;
  failed_ = errno != EAGAIN;
  was_reset_by_peer_ |= errno == ECONNRESET || errno == EPIPE;
  return failed_ ? Io::failed : Io::blocked;
}

Io Stream::write_socket(const char* bytes, size_t size, size_t& count) {
  count = 0;
  if (ranks_as_handshake_) rank(Poller::Rank::request);
  const ssize_t result = ::send(socket_.get(), bytes, size, MSG_NOSIGNAL);
  if (result >= 0) {
    count = result;
    written_bytes_ += count;
    return Io::done;
  }
  if (errno == EAGAIN) return Io::blocked;
  // The kernel reports a reset only once, and later reads would look like an orderly close.
  reset_seen_ = true;
  was_reset_by_peer_ |= errno == ECONNRESET;
  return Io::failed;
}

Io Stream::read_pipe(char* into, size_t room, size_t& count) {
  count = pipe_->read({into, room});
  if (count > 0) return Io::done;
  if (pipe_->is_finished()) return Io::closed;
  return pipe_->is_closed() ? Io::failed : Io::blocked;
}

Io Stream::write_pipe(std::string_view bytes, size_t& count) {
  count = pipe_->write(bytes);
  if (count > 0) return Io::done;
  return pipe_->is_closed() ? Io::failed : Io::blocked;
}

// SSL_get_error takes whatever is in the thread's queue for this connection's failure.
SSL* Stream::tls_for_io() {
  if (ERR_peek_error() != 0) ERR_clear_error();
  return tls_.get();
}

Io Stream::tls_failure(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return Io::blocked;
  ERR_clear_error();
  return error == SSL_ERROR_ZERO_RETURN ? Io::closed : Io::failed;
}

Task<Io> Stream::handshake(Instant deadline) {
  while (!writable_ && !failed_) {
    if (!co_await fiber_->wait(deadline)) co_return Io::blocked;
  }
  if (failed_ || was_reset()) co_return Io::failed;
  while (tls_) {
    const int result = SSL_do_handshake(tls_for_io());
    if (result == 1) {
      SSL_free_buffers(tls_.get());  // OpenSSL would keep them until the first request
      owes_ticket_ = SSL_is_server(tls_.get()) == 1 && SSL_version(tls_.get()) == TLS1_3_VERSION;
      if (owes_ticket_) acknowledge_now();  // since nothing else answers the client's Finished
      break;
    }
    if (tls_failure(result) != Io::blocked) co_return Io::failed;
    if (!co_await fiber_->wait(deadline)) co_return Io::blocked;
  }
  co_return Io::done;
}

Io Stream::try_receive() {
  if (is_aborted_) return Io::failed;
  std::array<char, 16384> bytes;
  size_t count = 0;
  Io result = Io::done;
  if (pipe_) {
    result = read_pipe(bytes.data(), bytes.size(), count);
  } else if (!tls_) {
    result = read_socket(bytes.data(), bytes.size(), count);
  } else if (!readable_ && !failed_ && SSL_has_pending(tls_.get()) == 0 && !has_closing_alert()) {
    result = Io::blocked;
  } else if (SSL_read_ex(tls_for_io(), bytes.data(), bytes.size(), &count) != 1) {
    result = tls_failure(0);
  }
  if (result == Io::done) input.append({bytes.data(), count});
  return result;
}

bool Stream::must_give_way(Duration worked) {
  if (pipe_ && worked == Duration()) return false;  // it holds only its window
  reads_in_a_row_ += 1 + static_cast<int>(worked / kWorkOfARead);
  if (reads_in_a_row_ <= kReadsPerTurn) return false;
  pipe_ ? poller_.defer(*this) : poller_.repeat_events(socket_.get());
  return true;
}

Task<Io> Stream::receive(Instant deadline) {
  if (must_give_way()) co_await fiber_->wait(Fiber::kNever);
  while (true) {
    if (const Io result = try_receive(); result != Io::blocked) co_return result;
    if (!co_await fiber_->wait(deadline)) co_return Io::blocked;
  }
}

// A session ticket goes with the first answer. Sent sooner and never acknowledged, it would close TCP's
// window on that answer.
Io Stream::try_send(std::string_view& bytes) {
  const bool has_ticket =
      !bytes.empty() && std::exchange(owes_ticket_, false) && SSL_new_session_ticket(tls_.get()) == 1;
  while (!bytes.empty()) {
    size_t count = 0;
    Io result = Io::done;
    if (pipe_) {
      result = write_pipe(bytes, count);
      written_bytes_ += count;
    } else if (!tls_) {
      result = write_socket(bytes.data(), bytes.size(), count);
    } else if (SSL_write_ex(tls_for_io(), bytes.data(), bytes.size(), &count) != 1) {
      result = tls_failure(0) == Io::blocked ? Io::blocked : Io::failed;
    }
    if (result != Io::done) return result;
    bytes.remove_prefix(count);
  }
  if (has_ticket) SSL_free_buffers(tls_.get());  // making it has set up one for reading
  return Io::done;
}

// The kernel wakes a writer only once a third of its buffer is free, which can take a slow reader minutes.
// And it may grow that buffer for one that reads nothing. So only what the peer has taken is progress.
Task<Io> Stream::send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile) {
  while (true) {
    if (const Io result = try_send(bytes); result != Io::blocked) co_return result;
    const bool other_moved = meanwhile != nullptr && (*meanwhile)();
    const std::uint64_t taken = written_bytes_ - unacknowledged_bytes();
    const Instant now = Clock::now();
    if (std::exchange(taken_bytes_, taken) != taken || other_moved) last_taken_ = now;
    const Instant deadline = last_taken_ + patience;
    if (now >= deadline) co_return Io::blocked;
    co_await fiber_->wait(std::min(deadline, now + kProgressPeriod));
  }
}

Task<bool> Stream::await_delivery(Duration patience) {
  Instant deadline = Clock::now() + patience;
  for (size_t left = unacknowledged_bytes(); left > 0 && !was_reset();) {
    if (Clock::now() >= deadline) co_return false;
    co_await fiber_->wait(Clock::now());  // acknowledgements raise no event
    const size_t earlier = std::exchange(left, unacknowledged_bytes());
    if (left < earlier) deadline = Clock::now() + patience;
  }
  co_return true;
}

bool Stream::is_quiet() {
  readable_ = true;
  return try_receive() == Io::blocked;
}

bool Stream::was_reset() const {
  if (pipe_) return pipe_->is_closed();
  return closing_ && tcp_info_of(socket_).tcpi_state == TCP_CLOSE;
}

Duration Stream::round_trip() const {
  return std::chrono::microseconds(tcp_info_of(socket_).tcpi_rtt);
}

const Endpoint& Stream::own_end() {
  if (own_end_) return *own_end_;
  boost::asio::ip::tcp::endpoint own;
  socklen_t size = own.capacity();
  getsockname(socket_.get(), own.data(), &size);
  return own_end_.emplace(from_asio(own));
}

bool Stream::has_closing_alert() const {
  return tls_ && (SSL_get_shutdown(tls_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

bool Stream::is_closing() const {
  if (has_closing_alert()) return true;
  pollfd state{.fd = socket_.get(), .events = POLLRDHUP};
  return ::poll(&state, 1, 0) > 0;
}

size_t Stream::unacknowledged_bytes() const {
  int bytes = 0;
  ioctl(socket_.get(), TIOCOUTQ, &bytes);
  return bytes;
}

void Stream::acknowledge_now() {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

void Stream::finish_sending() {
  if (pipe_) return pipe_->finish();
  if (tls_ && SSL_shutdown(tls_.get()) < 0) ERR_clear_error();
  shutdown(socket_.get(), SHUT_WR);
}

void Stream::abort() {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket_.get(), &nowhere, sizeof nowhere);
  input.consume(input.view().size());
  is_aborted_ = failed_ = closing_ = true;
}

void Stream::reset_on_close(bool reset) {
  resets_on_close_ = reset;
  const linger option{.l_onoff = reset ? 1 : 0, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

}  // namespace seawall::proxy
