// Hands every frame to the AF_XDP socket of its queue.
#include "filter/xdp/bpf.hpp"

extern "C" {
SEAWALL_MAP(sockets, BPF_MAP_TYPE_XSKMAP, 1, 0, 4, 4);

[[gnu::section("xdp")]] int redirect(xdp_md* context) {
  return seawall::bpf::call<BPF_FUNC_redirect_map>(&sockets, context->rx_queue_index, long{XDP_DROP});
}
}
