// Attackers that finish the handshake from their real addresses, so that no packet filter can tell them
// apart.
#pragma once

#include <list>

#include "base/random.hpp"
#include "lab/history/recorder.hpp"
#include "lab/traffic/http_connection.hpp"

namespace seawall::lab::traffic {

/// The bots of one attack.
class Bots {
 public:
  /// Opens `connections_per_s` at the attack's full intensity, and holds at most `max_connections`.
  Bots(const scenario::Attack& attack, double connections_per_s, std::vector<SourceHost> hosts,
       size_t max_connections, Random random, Dialer& dialer, history::Recorder& recorder);
  ~Bots();

  void tick(double now_s);

 private:
  struct Bot {
    std::unique_ptr<HttpConnection> http;
    IpAddress address;
    std::string unsent;
    double next_byte_s = 0;
  };

  void open(double now_s);
  std::string next_request(const Bot& bot);
  void trickle(double now_s);

  scenario::Attack attack_;
  double connections_per_s_;
  std::vector<SourceHost> hosts_;
  size_t max_connections_;
  Random random_;
  Dialer& dialer_;
  history::Recorder& recorder_;
  std::list<Bot> bots_;  // the oldest first
  history::BotActivity activity_;
  double owed_ = 0;
  double last_tick_s_ = 0;
  double next_trickle_s_ = 0;
  bool sending_ = false;
};

}  // namespace seawall::lab::traffic
