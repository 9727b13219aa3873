// A site's filter in the kernel, as its daemon sees it. Use it from the event loop's thread, but for
// the calls about flows and doors, which any thread may make.
//
// It starts detached, with no rules, flows or gateways, and serving nothing. Fill it, attach(), and keep
// calling serve_until(). It proves to the kernel that the loop turns, so half a second after the daemon dies
// or freezes the filter answers and forwards nothing. It stays attached then, and goes on shielding the host.
//
// A handover shares no kernel state: the new process fills its own Dataplane and calls attach(), which swaps
// the program on each interface atomically. The old process reads what is left in its queue, and goes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/loop.hpp"
#include "config/mesh_config.hpp"
#include "filter/counters.hpp"
#include "filter/door.hpp"
#include "packet/headers.hpp"
#include "rules/rule.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::filter {

/// A packet that passed the filter.
struct CleanPacket {
  ByteView ip;        ///< The IP packet as it arrived, without padding. Valid during the call.
  packet::Flow flow;  ///< For Verdict::too_big, the flow that the ICMP error quotes.
  LinkIndex link = 0;
  /// `handshake`: it bears a valid cookie, Cookie(acknowledgement - 1), whether or not its flow is known.
  /// `established`: its flow was added, or it closely follows a handshake that this filter let through.
  /// `unknown_flow`: it was dropped, and this is one of a few copies a second. It proves nothing.
  /// `syn_answered`: it is a copy of a SYN-ACK of a passthrough service, and `flow` is not set.
  Verdict verdict = Verdict::established;
  ByteView header;               ///< Ethernet, and VLAN tags.
  std::uint32_t interface = 0;   ///< Its index, or zero if the packet came by no neighbour's link.
  bool is_from_speaker = false;  ///< The link's BGP speaker brought it, and no other router.
};

/// A link's BGP speaker, as ARP has found it.
struct Speaker {
  std::uint32_t device = 0;  ///< An interface's index.
  packet::Mac mac{};
};

struct CpuShortage {
  bool is_short = false;     ///< Some forwarding thread is.
  double refused_share = 0;  ///< Of SYNs.
  double late_share = 0;     ///< Of clean packets: those dropped for having waited.
};

class Dataplane {
 public:
  using PacketHandler = std::function<void(const CleanPacket&, Instant now)>;

  /// Loads the program, with tables sized by `mesh`, or for rules by `rule_room`. `max_packet_bytes` is the
  /// longest IP packet that the tunnel carries, from which SYN-ACKs get their MSS. `hash_seed` spreads flows
  /// over the queues. Throws Error with the remedy.
  Dataplane(Loop& loop, const config::MeshConfig& mesh, const config::Machine& site, size_t max_packet_bytes,
            std::uint64_t hash_seed = 0, std::optional<rules::Capacity> rule_room = {});
  /// Leaves the program attached, as a crash would. Call detach() for a planned stop.
  ~Dataplane();

  /// Attaches to every neighbour's interface, in the driver if it can and otherwise in generic mode. It
  /// replaces an earlier Seawall filter, and leaves alone an interface with some other program.
  /// Throws Error if it got onto none, though it goes on trying.
  void attach();
  /// Leaves alone an interface that a successor has taken.
  void detach();
  /// The neighbours whose interface lacks the filter after attach(), and cannot get it for now.
  [[nodiscard]] std::set<std::string> unfiltered() const;
  /// Any thread may ask.
  [[nodiscard]] std::optional<Speaker> speaker_of(LinkIndex link) const;
  /// Of several route servers on one interface, their members' load counts for the first of these.
  void set_announced(std::set<std::string> neighbours);
  /// Throws Error if reconfigure() could not take all of this.
  void check(const config::MeshConfig& mesh, const config::Machine& site) const;
  /// Takes new services, neighbours, members and limits. The sizes of the tables stay.
  void reconfigure(const config::MeshConfig& mesh, const config::Machine& site);
  /// Whether IPv6 was configured after the tables were made. Only a new Dataplane can serve it.
  [[nodiscard]] bool lacks_ipv6() const;
  /// The site's limits are divided among this many machines. After a (re)configuration, among all of them.
  void share_limits(size_t machines);

  /// The lease gate: from `deadline` on, nothing addressed to a service is answered or forwarded.
  /// Instant::max() leaves the gate open, as a withdrawn site needs. SYNs stop at `for_syns`, if that is
  /// sooner.
  void serve_until(Instant deadline, Instant for_syns = Instant::max());

  /// Staged changes are invisible to packets until commit() switches to all of them at once.
  void stage(std::span<const rules::Change> changes);
  /// Drops what is staged, and starts the next version from no rules. The present one stays in force.
  void reset_rules();
  /// Throws Error, leaving the present version in force, if the new one passes rules::Capacity.
  void commit(rules::Version version);
  [[nodiscard]] rules::Version enforced_version() const;
  /// The room that the last version to be refused would have needed.
  [[nodiscard]] rules::Capacity refused_size() const;

  /// Adding a flow twice, or removing an absent one, does nothing. False if the table is full, or if the flow
  /// is not to a service.
  bool add_flow(const packet::Flow& flow);
  void remove_flow(const packet::Flow& flow);
  /// Speeds up either, if it follows soon. Only the loop's thread may call it.
  void prefetch_flow(const packet::Flow& flow) const;
  /// For a second or two, the flow's segments that are far from these numbers are dropped, but for a few, and
  /// use up none of its limits. Any thread may call it.
  void set_window(const packet::Flow& flow, std::uint32_t sequence, std::uint32_t acknowledgement);
  /// Up to `filter.flows` flows of gateways that are gone have room of their own. Returns how many do not.
  size_t set_gone_flows(size_t count);
  /// The other flows as a share of `filter.flows`. The table has room for a sixteenth more.
  [[nodiscard]] double flow_fullness() const;

  /// Cookies of this gateway are made and checked with these keys from now on. `{}` retires it.
  void set_keys(GatewaySlot gateway, const CookieKeys& keys);
  /// Cookies of the gateway's ended runs pass too, so that their clients can be reset. Give the latest first.
  void set_former_keys(GatewaySlot gateway, std::span<const CookieKeys> runs);
  /// SYNs to a service go to the doors by weight, but for `refused_share` of them, which get a reset. With
  /// no weight above zero, all get a reset. Those of regulars and allowed sources go to `for_regulars`
  /// instead, if there are any.
  void set_doors(const Endpoint& service, std::span<const Door> doors, double refused_share = 0,
                 std::span<const Door> for_regulars = {});
  /// An IPv6 prefix counts as a /64 at the longest.
  void set_regulars(std::span<const Prefix> regulars);
  /// SYNs to a service get no answer at all until the next set_doors(). This is how it starts.
  void fall_silent(const Endpoint& service);

  /// One for each receive queue of the uplink that had most at the start, and at most one for each processor.
  [[nodiscard]] size_t queue_count() const;
  /// Calls back on `loop`, which may be another thread's, for each clean packet of a queue, in the order of
  /// arrival. Packets that waited through a pause, or until the gate had closed, are dropped instead.
  [[nodiscard]] std::unique_ptr<ReadWatch> on_packet(size_t queue, Loop& loop, PacketHandler handler);

  [[nodiscard]] CpuShortage cpu_shortage() const;

  /// By LinkIndex, so there is one more than there are neighbours.
  [[nodiscard]] std::vector<LinkCounters> counters() const;

  /// Adds the filter's status section, metrics and API (captures, top sources, count rules) to a node.
  void publish(node::Node& node);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::filter
