// Repeats the SYN-ACKs of passthrough services until a gateway has the connection. A client that waits for
// its server to speak sends the handshake's last ACK once, and again only in answer to another SYN-ACK.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/time.hpp"
#include "flows/tunnel.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class SynAckRepeater {
 public:
  /// It doubles each time, as in Linux.
  static constexpr Duration kFirstWait = 1s;
  static constexpr int kRepeats = 5;
  /// Of one /24 or /48. SYNs may be forged, so this bounds what can be aimed at a victim.
  static constexpr size_t kMostOfANetwork = 64;

  /// Sends it again. False if there is no more need.
  using Repeat = absl::FunctionRef<bool(const packet::TcpPacket& syn_ack, ByteView ip, Link link)>;

  void add(ByteView syn_ack, Link link, Instant now);
  void forget(const packet::Flow& flow);
  /// Returns when to call it again, if at all.
  std::optional<Instant> repeat_due(Instant now, Repeat repeat);

 private:
  struct Entry {
    Bytes ip;
    Link link = kAnyLink;
    Instant due;
    int repeats = 0;
  };

  absl::flat_hash_map<packet::Flow, Entry> entries_;
  absl::flat_hash_map<packet::Address, size_t> by_network_;
  absl::btree_multimap<Instant, packet::Flow> reminders_;
};

}  // namespace seawall::flows
