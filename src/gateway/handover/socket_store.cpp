#include "gateway/handover/socket_store.hpp"

#include <fcntl.h>

#include "base/error.hpp"
#include "base/process.hpp"
#include "gateway/gateway.hpp"

namespace seawall::gateway {

constexpr ipc::Subject kSubject{};  // the one whose number no release will change

UniqueFd start_socket_store(const std::vector<int>& sockets) {
  auto [ours, theirs] = ipc::make_socket_pair();
  const auto pass_on = [&sockets, channel = theirs.get()] {
    ::dup2(channel, STDIN_FILENO);
    for (const int socket : sockets) ::fcntl(socket, F_SETFD, 0);
  };
  run_checked({.arguments = {"/proc/self/exe", kSocketStoreCommand}, .before_exec = pass_on});
  return std::move(ours);
}

void run_socket_store() {
  if (check_errno(::fork(), "fork") > 0) ::_exit(0);  // so that the successor has nobody to reap
  std::signal(SIGTERM, SIG_IGN);                      // as shards do, since a drain needs the sockets
  Loop loop;
  std::deque<ipc::Channel> channels;
  size_t closed = 0;
  const std::function<void(UniqueFd)> serve = [&](UniqueFd socket) {
    ipc::Channel& channel = channels.emplace_back(loop, std::move(socket), [&] {
      if (++closed == channels.size()) loop.stop();
    });
    channel.on_receive(kSubject, [&serve, &channel](ipc::Message& message) {
      if (!message.descriptors.empty()) return serve(std::move(message.descriptors[0]));
      const UniqueFd wanted(ipc::from_bytes<int>(message.bytes));
      channel.send(kSubject, {}, {wanted.get()});
    });
  };
  serve(UniqueFd(STDIN_FILENO));
  loop.run();
}

void SocketStores::add(UniqueFd shared_channel) {
  auto [ours, theirs] = ipc::make_socket_pair();
  ipc::Channel shared(never_run_, std::move(shared_channel), [] {});
  shared.send(kSubject, {}, {theirs.get()});
  shared.send_all();
  channels_.emplace_back(never_run_, std::move(ours), [] {});
}

UniqueFd SocketStores::fetch(size_t store, int number) {
  ipc::Channel& channel = channels_.at(store);
  channel.send(kSubject, ipc::bytes_of(number));
  channel.send_all();
  try {
    return std::move(channel.await(kSubject).descriptors.at(0));
  } catch (const Error&) {
    return {};
  }
}

}  // namespace seawall::gateway
