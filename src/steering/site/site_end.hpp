// Steering at a site. It reports load and arrivals each second, and announces what the leading controller
// orders. It never sheds load by itself: without a leader the last orders stand, through restarts too.
#pragma once

#include "announce/announcement.hpp"
#include "mesh/udp_socket.hpp"
#include "node/node.hpp"
#include "steering/site/load_meter.hpp"
#include "steering/wire.hpp"

namespace seawall::steering {

class SiteEnd {
 public:
  /// Vectors are in the order of the site's neighbours.
  struct Hooks {
    std::function<void(announce::Announcements)> announce;
    std::function<std::vector<Received>()> received;
    /// Whether each neighbour would hear an announcement if one were ordered.
    std::function<std::vector<bool>()> usable;
    /// False while another process has the filter, as in a handover. No load is reported then.
    std::function<bool()> is_counting = [] { return true; };
  };

  SiteEnd(node::Node& node, Hooks hooks);

  /// A packet of an open connection has come in on this link.
  void on_arrival(const IpAddress& client, size_t link);

  /// False just after a start, while the leader may yet say that the disk's orders are out of date.
  [[nodiscard]] bool has_orders(Instant now) const;

 private:
  [[nodiscard]] const config::Site& self() const { return *node_.config().find_site(node_.self().id); }
  void load_orders();
  void take_orders(const mesh::Peer& from, ByteView payload);
  void obey();
  void listen_for_sflow();
  void take_sflow(const Endpoint& from, ByteView datagram);
  void measure(Instant now);
  [[nodiscard]] wire::Report report() const;
  void send(config::NodeId controller, const wire::Report& report);
  void publish();

  node::Node& node_;
  Hooks hooks_;
  Path orders_file_;
  wire::Orders orders_;
  bool confirmed_ = false;
  Instant started_ = Clock::now();

  LoadMeter meter_;
  std::vector<LinkLoad> loads_;
  Random random_;
  std::vector<std::pair<IpAddress, size_t>> sampled_;
  size_t arrivals_ = 0;

  std::optional<mesh::UdpSocket> sflow_socket_;
  std::optional<ReadWatch> sflow_watch_;
  Ticker ticker_;
};

}  // namespace seawall::steering
