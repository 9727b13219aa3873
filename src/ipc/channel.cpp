#include "ipc/channel.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/error.hpp"

namespace seawall::ipc {
namespace {

constexpr size_t kMostDescriptors = 8;
constexpr Duration kRetryWhenFull = 2ms;

struct Header {
  std::uint32_t bytes = 0;
  std::uint16_t subject = 0;
  std::uint16_t descriptors = 0;
};

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(kMostDescriptors * sizeof(int))> bytes{};
};

ssize_t send_with(int socket, std::string_view bytes, const std::vector<UniqueFd>& descriptors) {
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  Control control;
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size() * sizeof(int));
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    int* numbers = reinterpret_cast<int*>(CMSG_DATA(header));
    for (const UniqueFd& descriptor : descriptors) *numbers++ = descriptor.get();
  }
  return ::sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

}  // namespace

std::pair<UniqueFd, UniqueFd> make_socket_pair() {
  std::array<int, 2> ends{};
  check_errno(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a channel");
  return {UniqueFd(ends[0]), UniqueFd(ends[1])};
}

Channel::Channel(Loop& loop, UniqueFd socket, std::function<void()> on_close)
    : loop_(loop),
      socket_(std::move(socket)),
      on_close_(std::move(on_close)),
      retry_(loop, [this](Instant) { flush(); }) {
  watch_.emplace(loop, socket_.get(), [this] {
    receive();
    deliver();
  });
}

void Channel::send(Subject subject, std::string_view bytes, const std::vector<int>& descriptors) {
  if (descriptors.size() > kMostDescriptors) throw std::logic_error("too many descriptors for one message");
  if (!is_open_) return;
  std::vector<UniqueFd> copies;
  copies.reserve(descriptors.size());
  for (const int descriptor : descriptors)
    copies.emplace_back(check_errno(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "copy a descriptor"));
  if (outgoing_.empty() || outgoing_.back().sent > 0 || !copies.empty())
    outgoing_.push_back({.descriptors = std::move(copies)});
  const Header header{static_cast<std::uint32_t>(bytes.size()), static_cast<std::uint16_t>(subject),
                      static_cast<std::uint16_t>(descriptors.size())};
  outgoing_.back().bytes.append(reinterpret_cast<const char*>(&header), sizeof header).append(bytes);
  if (!std::exchange(flush_is_coming_, true)) post(loop_, lifetime_.guard([this] { flush(); }));
}

void Channel::flush() {
  while (!outgoing_.empty()) {
    Outgoing& first = outgoing_.front();
    const ssize_t sent =
        send_with(socket_.get(), std::string_view(first.bytes).substr(first.sent), first.descriptors);
    if (sent < 0) return retry_.set(Clock::now() + kRetryWhenFull);  // reading tells if the peer has gone
    first.descriptors.clear();
    first.sent += sent;
    if (first.sent == first.bytes.size()) outgoing_.pop_front();
  }
  flush_is_coming_ = false;
}

void Channel::send_all() {
  constexpr timespec kRest{.tv_nsec = 200'000};
  pollfd hang_up{.fd = socket_.get()};
  flush();
  while (!outgoing_.empty() && ::ppoll(&hang_up, 1, &kRest, nullptr) <= 0) flush();
}

void Channel::on_receive(Subject subject, Handler handler) {
  handlers_.at(static_cast<size_t>(subject)) = std::move(handler);
}

Message Channel::await(Subject subject) {
  post(loop_, lifetime_.guard([this] { deliver(); }));
  while (true) {
    if (const auto found = std::ranges::find(inbox_, subject, &Message::subject); found != inbox_.end()) {
      Message message = std::move(*found);
      inbox_.erase(found);
      return message;
    }
    if (!is_open_) throw Error("the gateway's other process has gone");
    pollfd readable{.fd = socket_.get(), .events = POLLIN};
    ::poll(&readable, 1, -1);
    receive();
  }
}

size_t Channel::backlog_bytes() const {
  size_t bytes = 0;
  for (const Outgoing& part : outgoing_) bytes += part.bytes.size() - part.sent;
  return bytes;
}

void Channel::receive() {
  constexpr int kMostReads = 64;
  std::array<char, 65536> bytes;
  for (int reads = 0; is_open_ && reads < kMostReads; ++reads) {
    Control control;
    iovec data{bytes.data(), bytes.size()};
    msghdr message{.msg_iov = &data,
                   .msg_iovlen = 1,
                   .msg_control = control.bytes.data(),
                   .msg_controllen = sizeof control};
    const ssize_t size = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size < 0 && errno == EAGAIN) break;
    // Descriptors are matched to messages by their order, so going on after losing one would mix them up.
    is_open_ = size > 0 && (message.msg_flags & MSG_CTRUNC) == 0;
    if (!is_open_) break;
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
      const int* numbers = reinterpret_cast<const int*>(CMSG_DATA(header));
      const size_t count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
      for (size_t i = 0; i < count; ++i) received_descriptors_.emplace_back(numbers[i]);
    }
    input_.append(bytes.data(), size);
    if (size < std::ssize(bytes) && message.msg_controllen == 0) break;  // a read stops short at descriptors
  }
  split_input();
}

void Channel::split_input() {
  std::string_view rest = input_;
  for (Header header; rest.size() >= sizeof header; rest.remove_prefix(sizeof header + header.bytes)) {
    std::memcpy(&header, rest.data(), sizeof header);
    if (rest.size() < sizeof header + header.bytes) break;
    if (header.subject >= handlers_.size() || header.descriptors > received_descriptors_.size()) {
      is_open_ = false;
      break;
    }
    Message& message = inbox_.emplace_back(
        Message{static_cast<Subject>(header.subject), std::string(rest.substr(sizeof header, header.bytes))});
    for (; message.descriptors.size() < header.descriptors; received_descriptors_.pop_front())
      message.descriptors.push_back(std::move(received_descriptors_.front()));
  }
  input_.erase(0, input_.size() - rest.size());
}

void Channel::deliver() {
  while (!inbox_.empty()) {
    Message message = std::move(inbox_.front());
    inbox_.pop_front();
    if (const Handler& handler = handlers_[static_cast<size_t>(message.subject)]) handler(message);
  }
  if (is_open_ || !watch_) return;
  watch_.reset();
  outgoing_.clear();
  on_close_();
}

}  // namespace seawall::ipc
