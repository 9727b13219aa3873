// Steering at a site's machine. It reports load and arrivals each second, and announces what the leading
// controller orders. It never sheds load by itself: without a leader the last orders stand, through restarts
// too.
#pragma once

#include <set>

#include "announce/announcement.hpp"
#include "base/state_file.hpp"
#include "mesh/udp_socket.hpp"
#include "node/node.hpp"
#include "steering/site/held_filters.hpp"
#include "steering/site/load_meter.hpp"
#include "steering/site/siblings.hpp"
#include "steering/upstream/filter.hpp"

namespace seawall::steering {

class SiteEnd {
 public:
  /// Vectors are in the order of the site's neighbours.
  struct Hooks {
    std::function<void(announce::Announcements)> announce;
    std::function<std::vector<Received>()> received;
    /// Whether each neighbour would hear an announcement if one were ordered.
    std::function<std::vector<bool>()> usable;
    /// False in a handover, until this process has the filter and knows its sessions. Nothing is reported
    /// then, and the last report stands but for the load, which the standby tells.
    std::function<bool()> is_on_duty = [] { return true; };
    /// Takes the gateways that every announcing site knows, or none if that is not known.
    std::function<void(std::set<config::NodeId>)> prefer_gateways = [](const auto&) {};
    /// Each second: among how many machines the site's traffic is spread, counting this one.
    std::function<void(size_t machines)> share = [](size_t) {};
    /// What the leader would have each neighbour filter. It may repeat itself.
    std::function<void(announce::FiltersByNeighbour)> filter = [](const auto&) {};
    /// The family, if any, of which a usable neighbour would hear nothing.
    std::function<announce::Families(size_t link)> lacking = [](size_t) { return 0; };
    /// The share of clean packets that the site drops for lack of CPU.
    std::function<double()> late_share = [] { return 0.0; };
  };

  /// `inherited` and `filters` are what a predecessor announced. They stand until orders come.
  SiteEnd(node::Node& node, Hooks hooks, announce::Announcements inherited = {},
          announce::FiltersByNeighbour filters = {});
  /// Waits for the orders to reach the disk.
  ~SiteEnd();

  /// Tells the controllers now what they would hear within a second.
  void send_reports();
  /// A packet of an open connection has come in on this link.
  void on_arrival(const IpAddress& client, size_t link);

  /// False just after a start, while the leader or a sibling may yet say that the disk's orders are old.
  [[nodiscard]] bool has_orders(Instant now) const;
  /// For whenever all else lets the site announce. Before the first time, it has the leader judge its config.
  /// One that has been out of touch may have been drained meanwhile, so it gives the leader a moment to say
  /// so.
  bool may_announce(bool is_announcing, Instant now);

 private:
  [[nodiscard]] const config::Machine& self() const { return *node_.config().find_machine(node_.self().id); }
  [[nodiscard]] const config::Site& site() const { return *node_.config().find_site(self().site); }
  void load_orders();
  void take_leaders_orders(const mesh::Peer& from, ByteView payload);
  void take_siblings(const mesh::Peer& from, ByteView payload);
  /// False if a later leader has been heard, or they lack a command that the present ones have.
  bool take_orders(wire::Orders orders);
  /// False once the leader has answered, or has had time to.
  bool awaits_answer(Instant now);
  [[nodiscard]] bool is_site_drained() const;
  [[nodiscard]] bool is_machine_drained() const;
  void tell_siblings(config::NodeId gateway);
  void tick(Instant now);
  void save_orders();
  void obey();
  void listen_for_sflow();
  void take_sflow(const Endpoint& from, ByteView datagram);
  void measure(Instant now);
  [[nodiscard]] wire::Report report() const;
  void publish();

  node::Node& node_;
  Hooks hooks_;
  StateFile orders_file_;
  wire::Orders orders_;
  announce::Announcements inherited_;
  bool is_successor_;
  bool confirmed_ = false;
  Instant refusing_until_;  // It has lately had orders from a store that was replaced.
  HeldFilters filters_;
  Instant started_ = Clock::now();
  std::optional<Instant> in_touch_at_;  // When it last had orders, or could announce.
  Instant asked_at_;
  bool needs_answer_;
  std::uint64_t question_ = 0;
  int questions_asked_ = 0;
  Instant next_question_;
  std::set<config::NodeId> met_;  // The gateways that have had a session with this run.

  Siblings siblings_;
  size_t machines_in_service_;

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
