// Writes a history by hand, for the cases that need minutes, many sites or exact times.
#pragma once

#include "bench.hpp"

namespace seawall::lab::test {

inline Instant at(double seconds) {
  return Instant() + 1000s + from_seconds(seconds);
}

/// Two sites and three origins, with a cap of 100 each, for 120 s.
class Story {
 public:
  explicit Story(int gateways = 1, int site_size = 1) : gateways_(gateways) {
    history::Setup setup = small_setup(100);
    setup.duration_s = 120;
    setup.sites.push_back({"site1", 1e9, 1e6});
    setup.site_size = site_size;
    setup.origins[0].gateways = gateways;
    setup.origins.resize(3, setup.origins[0]);
    add(setup);
    add(history::Milestone{at(0), history::Phase::zero});
    add(history::Milestone{at(120), history::Phase::end});
    add(history::Milestone{at(125), history::Phase::finished});
    for (int machine = 0; machine < setup.site_machines(); ++machine)
      add(history::Announcement{.at = at(-10), .site = machine, .announced = true});
    for (const int site : {0, 1}) add(history::SiteLoad{.at = at(120), .span = 120s, .site = site});
  }

  void add(history::Record record) { history.add(std::move(record)); }

  void fault(history::Action action, history::Node target, double from_s, double until_s = 1e6) {
    add(history::Fault{at(from_s), action, false, target});
    add(history::Fault{at(until_s), action, true, target});
  }

  /// Begins a connection. The calls that follow are about it, until close().
  void open(double at_s) {
    ++connection_.id;
    connection_.client = {IpAddress::from_v4(0xf0000000 + connection_.id), 5000};
    connection_.dialled = connection_.established = at(at_s);
    connection_.bytes_acked = 500;
    connection_.http2 = false;
    position_ = 0;
  }

  void open_http2(double at_s) {
    open(at_s);
    connection_.http2 = true;
  }

  /// Over HTTP/2, a request that the mesh turns away with REFUSED_STREAM.
  void refused_stream(double at_s) {
    history::Attempt attempt = send(at_s, 0, at_s + 0.1);
    attempt.ending = history::Ending::refused;
    add(attempt);
  }

  void packet(double at_s, int site, history::Fate fate = history::Fate::delivered) {
    add(history::ClientPacket{at(at_s), connection_.client, site, fate});
  }

  /// To site 0.
  void segment(double at_s, history::Fate fate, std::uint16_t bytes, std::uint32_t sequence = 0) {
    history::ClientPacket packet{at(at_s), connection_.client, 0, fate};
    packet.sequence = sequence;
    packet.bytes = bytes;
    add(packet);
  }

  /// Gives the connection sequence numbers, and sends the bytes that follow its acknowledged ones.
  void next_bytes(double at_s, int site) {
    const Endpoint client = connection_.client;
    add(history::ClientPacket{connection_.dialled, client, 0, history::Fate::delivered, true, 999});
    add(history::ClientPacket{connection_.dialled + 1ms, client, 0, history::Fate::delivered, false, 1000,
                              500});
    add(history::ClientPacket{at(at_s), client, site, history::Fate::delivered, false, 1500, 80});
  }

  void answered(double at_s, int site, int origin = 0, double wait_s = 0.1, double queued_s = 0.05) {
    history::Attempt attempt = send(at_s, site, at_s + wait_s);
    attempt.status = 200;
    attempt.answer_for = attempt.nonce = attempt.request;
    add(attempt);
    add(history::Receipt{at(at_s + queued_s),
                         origin,
                         history::Sender::client,
                         attempt.request,
                         0,
                         attempt.request,
                         attempt.nonce,
                         200,
                         0,
                         service,
                         {},
                         origin * gateways_});
  }

  void refused(double at_s, double wait_s = 0.1) {
    history::Attempt attempt = send(at_s, 0, at_s + wait_s);
    attempt.status = 503;
    attempt.retry_after = true;
    add(attempt);
  }

  /// A request with which the connection ends.
  void failed(double at_s, int site, history::Ending ending, double until_s) {
    history::Attempt attempt = send(at_s, site, until_s);
    attempt.ending = ending;
    add(attempt);
    close(until_s, ending);
  }

  void close(double at_s, history::Ending ending = history::Ending::closed) {
    connection_.at = at(at_s);
    connection_.ending = ending;
    add(connection_);
  }

  report::Report judge() {
    history.sort();
    return checks::judge(history);
  }

  history::History history;
  std::uint64_t end_byte = 0;  ///< Of the requests that follow.
  Duration service{};          ///< Of the answers that follow.

 private:
  history::Attempt send(double at_s, int site, double until_s) {
    ++requests_;
    add(history::Request{.at = at(at_s), .id = requests_, .hash = requests_});
    packet(at_s + 0.01, site);
    return {.at = at(until_s),
            .sent = at(at_s),
            .request = requests_,
            .connection = connection_.id,
            .position = position_++,
            .end_byte = end_byte};
  }

  int gateways_;
  history::Connection connection_;
  int position_ = 0;
  std::uint64_t requests_ = 0;
};

}  // namespace seawall::lab::test
