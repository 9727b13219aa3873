// What a Dataplane is made of. Only its own source files include this.
#pragma once

#include "filter/dataplane.hpp"
#include "filter/kernel/uplinks.hpp"
#include "filter/kernel/xdp_filter.hpp"
#include "filter/strain.hpp"
#include "filter/watch/watcher.hpp"

namespace seawall::filter {

class Dataplane::Parts {
 public:
  Parts(Loop& loop, const TableSizes& sizes, size_t max_bytes);

  XdpFilter filter;
  Tables& tables;
  Uplinks uplinks;
  Watcher watcher;
  size_t max_packet_bytes;
  std::function<void(const CleanPacket&)> on_packet;
  uint32_t flow_limit = 0;
  size_t gone_flows = 0;  ///< At most `flow_limit`.
  uint64_t stale_packets = 0;

  void vouch(Instant now);

 private:
  void deliver(const Record& record, ByteView frame);

  Strain strain_;
  Ring clean_ring_;
  ReadWatch clean_watch_;
  Ticker heartbeat_;
  Ticker link_check_;
};

}  // namespace seawall::filter
