#include "flows/tcp/socket_maker.hpp"

#include <sched.h>
#include <sys/socket.h>

#include <future>

#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall::flows {
namespace {

/// Waking the thread costs more than a socket does.
constexpr size_t kBatch = 32;

}  // namespace

SocketMaker::SocketMaker(const NetworkNamespace& network) {
  std::packaged_task enter([&] {
    check_errno(::setns(network.fd(), CLONE_NEWNET), "enter a network namespace");
    drop_capabilities();
  });
  std::future<void> entered = enter.get_future();
  thread_ = std::jthread([this, enter = std::move(enter)](const std::stop_token& stop) mutable {
    enter();
    serve(stop);
  });
  entered.get();
}

void SocketMaker::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (turn_.wait(lock, stop, [this] { return wanted_.has_value(); })) {
    std::vector<UniqueFd>& spare = spare_[*wanted_];
    while (spare.size() < kBatch) {
      UniqueFd socket(::socket(*wanted_, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (!socket) break;
      spare.push_back(std::move(socket));
    }
    wanted_.reset();
    turn_.notify_all();
  }
}

UniqueFd SocketMaker::take(int family) {
  std::unique_lock lock(mutex_);
  std::vector<UniqueFd>& spare = spare_[family];
  if (spare.empty()) {
    wanted_ = family;
    turn_.notify_all();
    turn_.wait(lock, [this] { return !wanted_; });
  }
  if (spare.empty()) return {};
  UniqueFd socket = std::move(spare.back());
  spare.pop_back();
  return socket;
}

}  // namespace seawall::flows
