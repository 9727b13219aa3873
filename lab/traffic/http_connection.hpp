// One client connection: a kernel TCP socket, TLS if the scenario has it, and responses of HTTP/1.1 or HTTP/2
// out of it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/network_namespace.hpp"
#include "lab/history/records.hpp"
#include "lab/traffic/answer.hpp"
#include "lab/traffic/payment.hpp"
#include "lab/traffic/poller.hpp"
#include "lab/traffic/population.hpp"

namespace seawall::lab::traffic {

namespace tls {
class Context;
}

/// How to reach the service.
struct Destination {
  Endpoint service;
  std::string server_name;
  std::string ca_file;  ///< Empty for plain HTTP.
  std::string clients_namespace;
  std::string clients_without_timestamps_namespace;
  int witness = 0;  ///< The machine that dials.
};
BOOST_DESCRIBE_STRUCT(Destination, (),
                      (service, server_name, ca_file, clients_namespace, clients_without_timestamps_namespace,
                       witness))

Destination destination_of(const Stage& stage, bool tls);

/// A response, or as much of one as arrived.
struct Response {
  int status = 0;
  bool retry_after = false;
  bool compressed = false;
  std::optional<Answer> answer;
  std::string reason;  ///< Its Seawall-Status header.
  std::string head;    ///< The reason phrase and every field, each on a line.
  std::string body;
  std::optional<int> position;  ///< Over HTTP/2, of its request among those written.
};

class Dialer {
 public:
  Dialer(Poller& poller, Destination destination);

  [[nodiscard]] const Destination& destination() const { return destination_; }

 private:
  friend class HttpConnection;

  Poller& poller_;
  Destination destination_;
  NetworkNamespace with_timestamps_;
  NetworkNamespace without_timestamps_;
  std::shared_ptr<tls::Context> tls_;
};

class HttpConnection {
 public:
  /// They are called by the poller, never from a method, and may destroy the connection.
  struct Handlers {
    std::function<void()> on_open = [] {};
    std::function<void(const Response&)> on_response = [](const Response&) {};
    std::function<void(history::Ending)> on_end;
    /// Over HTTP/2, for a request that was `refused` or `reset` by itself.
    std::function<void(history::Ending, const Response&)> on_failure;
  };
  enum class Depth { tcp_only, full, http2 };

  /// `hello` is as in tls::Client.
  HttpConnection(Dialer& dialer, const SourceHost& host, Handlers handlers, Depth depth = Depth::full,
                 std::uint64_t hello = 0);
  HttpConnection(const HttpConnection&) = delete;
  HttpConnection& operator=(const HttpConnection&) = delete;
  ~HttpConnection();

  /// Only after on_open. Over HTTP/2 it must be one whole request, as HTTP/1.1 text.
  void write(std::string_view bytes);
  void write(const PaymentRequest& request, history::Sender sender, int attempt = 0);
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] bool is_http2() const;
  /// Over HTTP/2: it takes no more requests, and ends once those that it has have ended.
  [[nodiscard]] bool is_draining() const;
  /// Over HTTP/2, how many bytes it has written, if the last request is all among them. Otherwise 0.
  [[nodiscard]] std::uint64_t end_of_last_request() const;
  /// Over HTTP/1.1, of the oldest request that has none.
  [[nodiscard]] Response partial_response(int position) const;
  /// Its record, were it to end now.
  [[nodiscard]] history::Connection record(history::Ending ending) const;

 private:
  class State;
  const Destination& destination_;
  std::shared_ptr<State> state_;
};

}  // namespace seawall::lab::traffic
