// What a Dataplane is made of. Only its own source files include this.
#pragma once

#include <deque>

#include "filter/clean_queue.hpp"
#include "filter/kernel/xdp_filter.hpp"
#include "filter/watch/watcher.hpp"

namespace seawall::filter {

class Dataplane::Parts {
 public:
  Parts(Loop& loop, const TableSizes& sizes, const Queues& spread, size_t max_bytes);

  XdpFilter filter;
  Tables& tables;
  Uplinks uplinks;
  Watcher watcher;
  size_t max_packet_bytes;
  std::deque<CleanQueue> queues;
  std::mutex flows_mutex;  ///< For the tables' flows, services and doors, and `gone_flows`.
  uint32_t flow_limit = 0;
  size_t gone_flows = 0;  ///< At most `flow_limit`.

  void vouch(Instant now);

 private:
  Ticker heartbeat_;
  Ticker link_check_;
};

}  // namespace seawall::filter
