// Blocking clients and applications on loopback, which send exactly the bytes that a test gives them.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/io/stream.hpp"

namespace seawall::test {

/// A self-signed certificate, which is therefore its own authority. All PEM.
struct Identity {
  explicit Identity(const std::string& name);

  std::string certificate;
  std::string key;
};

/// One end of a connection. A read gives up after 30 s.
class Peer {
 public:
  explicit Peer(UniqueFd socket);

  /// Both return whether the handshake succeeded.
  bool connect_tls(const Identity* own = nullptr, const std::string& server_name = "",
                   std::string_view alpn = "");
  bool accept_tls(const Identity& own);
  [[nodiscard]] std::string peer_subject() const;

  bool send(std::string_view bytes);
  /// Nothing if the connection ended before the message did.
  std::optional<proxy::Answer> read_request();
  std::optional<proxy::Answer> read_answer(std::string_view method = "GET");
  std::optional<proxy::Answer> ask(std::string_view request);
  /// Adds to `input`.
  proxy::Io receive();
  /// Reads to the end, and says whether that was a close or a reset.
  proxy::Io read_to_end();

  void finish_sending();
  void reset();
  void close() { socket_.reset(); }
  [[nodiscard]] int fd() const { return socket_.get(); }

  proxy::InputBuffer input;

 private:
  std::optional<proxy::Answer> read(proxy::Parser parser);

  UniqueFd socket_;
  proxy::TlsSession tls_;
};

class Listener {
 public:
  Listener();

  [[nodiscard]] Endpoint endpoint() const { return endpoint_; }
  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] UniqueFd connect() const;
  /// Empty after stop().
  UniqueFd accept();
  void stop();

 private:
  UniqueFd socket_;
  Endpoint endpoint_;
};

/// A client, and the other end of its connection as a gateway would adopt it.
std::pair<Peer, UniqueFd> connected_pair();

std::string answer_text(int status, std::string_view body, std::string_view fields = "");

/// An application with a thread for each connection. It keeps every request that it receives whole.
class Application {
 public:
  /// Answers one request, and returns whether to wait for another.
  using Handler = std::function<bool(Peer&, const proxy::Answer& request)>;
  /// Takes a connection over before anything is read.
  using RawHandler = std::function<void(Peer&)>;

  /// By default it answers 200, with the target and the body.
  explicit Application(const Identity* tls = nullptr);
  ~Application();

  void handle(Handler handler);
  void handle_raw(RawHandler handler);
  /// From now on it answers `Expect: 100-continue`, once it has a whole request.
  void say_continue() { says_continue_ = true; }
  /// Until thaw() it receives nothing and closes nothing, though its kernel accepts connections and bytes.
  void freeze() { frozen_ = true; }
  void thaw();
  /// Connections are refused from now on.
  void stop();

  [[nodiscard]] Endpoint endpoint() const { return listener_.endpoint(); }
  [[nodiscard]] std::vector<proxy::Answer> receipts() const;
  std::vector<proxy::Answer> take_receipts();
  [[nodiscard]] UniqueFd connect() const { return listener_.connect(); }
  [[nodiscard]] int connections() const { return connections_; }

 private:
  void serve(Peer& peer);

  const Identity* tls_;
  Listener listener_;
  mutable std::mutex mutex_;
  Handler handler_;
  RawHandler raw_handler_;
  std::vector<proxy::Answer> receipts_;
  std::atomic<int> connections_ = 0;
  std::atomic<bool> frozen_ = false;
  std::atomic<bool> says_continue_ = false;
  std::vector<std::shared_ptr<Peer>> peers_;
  std::vector<std::jthread> threads_;
  std::jthread acceptor_;
};

/// The anonymous memory that a process has in use.
double resident_bytes(pid_t pid);

/// Polls for up to 30 s.
bool eventually(const std::function<bool()>& condition);

}  // namespace seawall::test
