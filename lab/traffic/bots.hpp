// Attackers that finish the handshake from their real addresses, so that no packet filter can tell them
// apart.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/random.hpp"
#include "lab/history/recorder.hpp"
#include "lab/traffic/http_connection.hpp"

namespace seawall::lab::traffic {

/// The bots of one attack.
class Bots {
 public:
  /// Opens `connections_per_s` at the attack's full intensity, and holds at most `max_connections`.
  Bots(const scenario::Attack& attack, const scenario::Clients& clients, double connections_per_s,
       std::vector<SourceHost> hosts, size_t max_connections, Random random, Dialer& dialer,
       history::Recorder& recorder);
  ~Bots();

  void tick(double now_s);

 private:
  struct Bot {
    std::unique_ptr<HttpConnection> http;
    size_t host = 0;
    Persona persona;
    std::string unsent;
    double next_s = 0;  ///< When a slow one sends its next byte, or a sleeper its next request.
    bool awaits_answer = false;
  };

  void open(double now_s);
  void close(std::list<Bot>::iterator bot);
  void on_open(std::list<Bot>::iterator bot);
  void on_response(std::list<Bot>::iterator bot);
  PaymentRequest next_request(const Bot& bot);
  void ask(Bot& bot);
  /// Lets the slow ones and the sleepers send what is due.
  void wake();
  [[nodiscard]] bool is_asleep() const;

  scenario::Attack attack_;
  scenario::Clients clients_;
  double client_gap_s_;  // the mean time between requests on a clean connection
  double connections_per_s_;
  std::vector<SourceHost> hosts_;
  size_t max_connections_;
  Random random_;
  Dialer& dialer_;
  history::Recorder& recorder_;
  std::list<Bot> bots_;                                            // the oldest first
  absl::flat_hash_map<size_t, std::list<Bot>::iterator> resting_;  // paced ones, by host
  history::BotActivity activity_;
  double owed_ = 0;
  double now_s_ = 0;
  double next_wake_s_ = 0;
  bool sending_ = false;
};

}  // namespace seawall::lab::traffic
