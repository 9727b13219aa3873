// Makes sockets in another network namespace. Entering one needs a capability that a shard gives up, so a
// thread enters while it can, gives up its own, and stays.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "base/network_namespace.hpp"

namespace seawall::flows {

class SocketMaker {
 public:
  explicit SocketMaker(const NetworkNamespace& network);

  /// A non-blocking TCP socket of AF_INET or AF_INET6. Empty if the kernel has none to give.
  UniqueFd take(int family);

 private:
  void serve(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any turn_;
  std::optional<int> wanted_;
  std::map<int, std::vector<UniqueFd>> spare_;  // by family
  std::jthread thread_;
};

}  // namespace seawall::flows
