// Asks every site, with packets, which rules it enforces.
//
// A SYN that passes is answered by the site. An open connection is probed with a byte of old data, which the
// gateway's kernel reports as a duplicate (RFC 2883), naming the byte. So either kind of answer says which
// probe got through, and no probe disturbs its connection.
#pragma once

#include <atomic>
#include <deque>

#include "lab/history/recorder.hpp"
#include "lab/traffic/http_connection.hpp"
#include "lab/traffic/markers.hpp"
#include "packet/packet.hpp"

namespace seawall::lab::traffic {

class Prober {
 public:
  /// Opens the connections that it will probe.
  Prober(const Stage& stage, Dialer& dialer, Markers& markers, history::Recorder& recorder);

  void start() { probing_ = true; }
  void stop() { probing_ = false; }
  void tick(Instant now);
  void probe_hard(int site, Instant now);
  /// Whether every round has been recorded.
  [[nodiscard]] bool is_idle() const { return in_flight_.empty(); }

  /// A packet for a marker has left a site. Any thread may call it.
  void on_answer(ByteView packet);

 private:
  struct Site {
    int index = 0;
    Instant next_round;
    Instant next_chase;
    Instant hard_until;
    std::uint64_t beacons_seen = 0;
    std::uint64_t chasing = 0;         ///< A beacon's number.
    std::vector<std::uint32_t> chase;  ///< The probes sent for it.
  };
  struct Connection {
    IpAddress marker;
    std::unique_ptr<HttpConnection> http;
    Instant next_dial;
    std::uint16_t port = 0;
    bool answered = false;
    // As the gateway's last packet had them.
    std::atomic<std::uint32_t> client_sequence;
    std::atomic<std::uint32_t> server_sequence;
  };
  struct Round {
    history::ProbeRound record;
    std::uint32_t first_probe = 0;
  };

  void keep_open(Connection& connection, Instant now);
  void probe_all(Site& site, Instant now);
  void chase_beacon(Site& site, Instant now);
  /// Returns the number of the first marker's probe.
  std::uint32_t send_round(int site, const std::vector<IpAddress>& markers);
  Bytes probe_packet(const IpAddress& marker, std::uint32_t number);
  Connection* connection_of(const packet::Address& marker);
  std::atomic<Instant>& answer_to(std::uint32_t probe) { return answers_[probe % answers_.size()]; }

  const Stage& stage_;
  Dialer& dialer_;
  Markers& markers_;
  history::Recorder& recorder_;
  Random random_;
  std::vector<Site> sites_;
  std::deque<Connection> connections_;
  std::deque<Round> in_flight_;
  std::vector<std::atomic<Instant>> answers_;
  std::uint32_t next_probe_ = 0;
  bool probing_ = false;
};

}  // namespace seawall::lab::traffic
