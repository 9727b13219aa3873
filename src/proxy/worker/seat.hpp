// What a Server knows of a client's connection, whatever is spoken on it.
#pragma once

#include <memory>

#include "base/address.hpp"
#include "proxy/io/task.hpp"

namespace seawall::proxy {

class ClientConnection {
 public:
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  virtual ~ClientConnection() = default;

  Fiber& fiber() { return fiber_; }
  [[nodiscard]] const IpAddress& client_address() const { return client_address_; }
  /// Ends the connection as soon as no request is in flight.
  void ban() {
    banned_ = true;
    fiber_.wake();
  }
  /// Ends it at the first point where that loses nothing.
  void evict() {
    evicted_ = true;
    fiber_.wake();
  }

 protected:
  ClientConnection(const IpAddress& client_address, Instant& deadline)
      : fiber_(deadline), client_address_(client_address) {}

  Fiber fiber_;
  IpAddress client_address_;
  bool banned_ = false;
  bool evicted_ = false;
};

/// Where a shard keeps one connection. Seats lie side by side, so a sweep touches no idle connection's
/// memory.
struct Seat {
  Instant deadline = Fiber::kNever;
  std::uint64_t number = 0;
  std::unique_ptr<ClientConnection> connection;
};

}  // namespace seawall::proxy
