// The clients and the application, as forked processes. Every answer is checked against its request.
#pragma once

#include <functional>
#include <vector>

#include "base/files.hpp"
#include "base/network_namespace.hpp"
#include "base/time.hpp"
#include "bench/gateway/ladder.hpp"

namespace seawall::bench {

constexpr const char* kServiceAddress = "203.0.113.10";
constexpr const char* kServiceName = "pay.example";
constexpr const char* kApplication = "10.0.0.250:8080";

/// Within the usual limit of 20,000 descriptors, with room for an uneven spread and for other sockets.
constexpr size_t kConnectionsPerProcess = 13'500;

inline int processes_to_hold(size_t connections) {
  return static_cast<int>(connections / kConnectionsPerProcess + 1);
}

/// Forked children, which end with this.
class Children {
 public:
  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  void start(const NetworkNamespace& network, const std::function<void()>& work);
  void signal(int number) const;

 private:
  std::vector<pid_t> pids_;
};

/// Serves kApplication for ever, beside others that do. It answers with as many bytes as the path asks for.
void run_application();

struct Demand {
  int sites = 1;
  int processes = 1;
  size_t connections = 0;
  double rate = 0;  ///< Over all connections, at random. At 0, each asks again as soon as it has its answer.
  bool keyed = false;
  int requests_per_connection = 0;  ///< On average, before a full handshake replaces it. At 0, it stays.
  size_t request_bytes = 400;
  size_t answer_bytes = 600;
  /// Above 0, these join that many others: they take the next addresses, and connect only when they ask.
  size_t earlier_clients = 0;
};

class Clients {
 public:
  /// Returns once all are connected and have had one answer.
  Clients(const NetworkNamespace& network, const Demand& demand, const Path& authority);
  ~Clients();

  void start_asking();
  /// For a demand that has a rate.
  void set_rate(double rate);
  void pause() const;
  /// Has those that an overload has shut out connect again, a few at a time, and waits for that.
  void gather();
  /// Fewer than asked for, if a strained gateway has closed some.
  [[nodiscard]] size_t open() const;
  Tally measure(Duration length);

  struct Board;

 private:
  size_t connections_;
  Board* board_;  // shared with the children
  Children children_;
};

}  // namespace seawall::bench
