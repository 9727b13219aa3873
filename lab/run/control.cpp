#include "lab/run/control.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/error.hpp"
#include "lab/world/host/lab_directory.hpp"
#include "lab/world/host/sandbox.hpp"

namespace seawall::lab::run {
namespace {

constexpr size_t kMostMessageBytes = 128 << 10;

UniqueFd open_socket() {
  return UniqueFd(check_errno(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "open a Unix socket"));
}

/// Calls bind() or connect() by way of a descriptor, since a socket's path may have only 107 bytes.
int with_address(const Path& directory, int socket, int (*call)(int, const sockaddr*, socklen_t)) {
  const UniqueFd folder(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/control.sock", folder.get());
  return call(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

UniqueFd listen_for_questions() {
  UniqueFd listener = open_socket();
  check_errno(with_address(world::inside(), listener.get(), ::bind), "bind the control socket");
  check_errno(::listen(listener.get(), SOMAXCONN), "listen on the control socket");
  ::fcntl(listener.get(), F_SETFL, O_NONBLOCK);
  return listener;
}

void send_json(int socket, const Json& message) {
  const std::string text = message.dump(-1, ' ', false, Json::error_handler_t::replace);
  ::send(socket, text.data(), text.size(), MSG_NOSIGNAL);
}

/// Discarded if the other end has gone.
Json receive_json(int socket) {
  std::string text(kMostMessageBytes, '\0');
  text.resize(std::max<ssize_t>(::recv(socket, text.data(), text.size(), 0), 0));
  return Json::parse(text, nullptr, false);
}

}  // namespace

ControlServer::ControlServer(Loop& loop, Handler handler)
    : handler_(std::move(handler)),
      listener_(listen_for_questions()),
      watch_(loop, listener_.get(), [this] { serve(); }) {}

// One at a time, so that the world goes on ticking however fast the questions come.
void ControlServer::serve() {
  const auto asker = std::make_shared<UniqueFd>(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!*asker) return;
  const timeval patience{.tv_sec = 1};
  ::setsockopt(asker->get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  const Respond respond = [asker](const Json& answer) { send_json(asker->get(), answer); };
  try {
    if (const Json question = receive_json(asker->get()); question.is_object()) handler_(question, respond);
  } catch (const InputError& error) {
    respond({{"error", error.what()}});
  }
}

Answer ask_lab(const std::string& name, const Json& question) {
  if (!world::LabDirectory::supervisor_of(name)) {
    throw InputError("no lab named {} is running: start one with `seawall-lab up`", name);
  }
  const UniqueFd socket = open_socket();
  if (with_address(world::LabDirectory::path_of(name), socket.get(), ::connect) != 0) {
    throw Error("the lab {} is still starting", name);
  }
  ucred lab{};
  socklen_t size = sizeof lab;
  check_errno(::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &lab, &size), "find the lab's process");
  send_json(socket.get(), question);
  Json answer = receive_json(socket.get());
  if (answer.is_discarded()) throw Error("the lab {} ended before it answered", name);
  if (answer.contains("error")) throw InputError("{}", answer["error"].get<std::string>());
  return {std::move(answer), fmt::format("/proc/{}/root/proc", lab.pid)};
}

}  // namespace seawall::lab::run
