// The batch filter on an AF_XDP socket, on the first queue of one interface.
#pragma once

#include <xdp/xsk.h>

#include "experiments/af_xdp/batch_filter.hpp"
#include "filter/counters.hpp"
#include "filter/kernel/bpf_object.hpp"
#include "filter/kernel/interface.hpp"

namespace seawall::filter {

class SocketFilter {
 public:
  SocketFilter(const Memory& memory, const std::string& interface);
  SocketFilter(const SocketFilter&) = delete;
  SocketFilter& operator=(const SocketFilter&) = delete;
  ~SocketFilter();

  /// Filters one batch of what has arrived, and sends the answers.
  void turn(Instant now);

  [[nodiscard]] const LinkCounters& counters() const { return counters_; }

 private:
  void give_back(uint64_t address);
  void finish_sending(uint32_t answers);

  BatchFilter filter_;
  Interface interface_;
  BpfObject redirect_;
  XdpMode mode_ = XdpMode::native;
  Mapping buffers_;
  xsk_ring_prod free_{};
  xsk_ring_cons received_{};
  xsk_ring_prod to_send_{};
  xsk_ring_cons sent_{};
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
  LinkCounters counters_;
};

}  // namespace seawall::filter
