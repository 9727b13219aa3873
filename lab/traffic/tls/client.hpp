// A TLS 1.3 client for making load, with no sockets. The server does all that it does for an SDK: a full
// handshake with X25519, a signature and session tickets. The client checks that signature and every record,
// but uses one key share for all its connections, so it is no way to protect real secrets. See
// journal/decisions/lab/the-labs-clients.md.
#pragma once

#include <vector>

#include "base/random.hpp"
#include "lab/traffic/tls/trust.hpp"

namespace seawall::lab::traffic::tls {

/// What the clients of one thread share.
class Context {
 public:
  Context(const std::string& ca_file, const std::string& server_name);

 private:
  friend class Client;

  Trust trust_;
  std::vector<Suite> suites_;
  std::array<std::uint8_t, 32> private_key_{};
  std::string suite_codes_;
  std::string extensions_;
  Random random_{secret_number()};
};

class Client {
 public:
  /// Each method appends what is to be sent to `out`. Each low bit of `variant` adds a suite of TLS 1.2 to
  /// the hello, and so gives it another fingerprint.
  Client(Context& context, std::string& out, std::uint64_t variant = 0, bool offers_http2 = false);
  ~Client();

  /// Appends the server's data to `data`. Throws Error if the handshake or a record fails, or on an alert.
  void receive(std::string_view bytes, std::string& data, std::string& out);
  /// Both only once it is open.
  void send(std::string_view data, std::string& out);
  void close(std::string& out);

  [[nodiscard]] bool is_open() const { return !handshake_; }
  [[nodiscard]] bool has_peer_closed() const { return peer_closed_; }

 private:
  struct Handshake;

  void on_record(std::string_view record, std::string& data, std::string& out);
  void on_handshake_bytes(std::string_view bytes, std::string& out);
  void on_server_hello(std::string_view body);
  void finish_handshake(std::string& out);

  Context& context_;
  Suite* suite_ = nullptr;
  std::unique_ptr<Handshake> handshake_;
  RecordKeys reading_;
  RecordKeys writing_;
  std::string partial_record_;
  bool peer_closed_ = false;
};

}  // namespace seawall::lab::traffic::tls
