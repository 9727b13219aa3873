#include "experiments/af_xdp/socket_filter.hpp"

#include <sys/socket.h>

#include "base/error.hpp"

namespace seawall::embedded {
std::string_view xdp_redirect();
}

namespace seawall::filter {
namespace {

/// Fewer than any ring holds, so a ring always has room.
constexpr uint32_t kBuffers = 2 * BatchFilter::kBatch;
constexpr uint32_t kBufferBytes = XSK_UMEM__DEFAULT_FRAME_SIZE;

void check(int negative_errno, std::string_view attempt) {
  errno = -negative_errno;
  check_errno(negative_errno, attempt);
}

}  // namespace

SocketFilter::SocketFilter(const Memory& memory, const std::string& interface)
    : filter_(memory),
      interface_(interface),
      redirect_(embedded::xdp_redirect(), {}),
      buffers_(kBuffers * kBufferBytes) {
  const std::span<uint8_t> area = buffers_.as<uint8_t>();
  xsk_umem* umem = nullptr;
  check(xsk_umem__create(&umem, area.data(), area.size(), &free_, &sent_, nullptr),
        "register AF_XDP buffers");
  umem_.reset(umem);

  const xsk_socket_config config = {.rx_size = XSK_RING_CONS__DEFAULT_NUM_DESCS,
                                    .tx_size = XSK_RING_PROD__DEFAULT_NUM_DESCS,
                                    .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD};
  xsk_socket* socket = nullptr;
  check(xsk_socket__create(&socket, interface.c_str(), 0, umem, &received_, &to_send_, &config),
        "open an AF_XDP socket");
  socket_.reset(socket);
  check(xsk_socket__update_xskmap(socket, redirect_.map("sockets")), "register the AF_XDP socket");
  for (uint32_t buffer = 0; buffer < kBuffers; ++buffer) give_back(buffer * kBufferBytes);
  mode_ = interface_.attach(redirect_.program("redirect"));
}

SocketFilter::~SocketFilter() {
  interface_.detach(redirect_.program("redirect"), mode_);
}

void SocketFilter::turn(Instant now) {
  uint8_t* area = buffers_.as<uint8_t>().data();
  uint32_t first = 0;
  const uint32_t count = xsk_ring_cons__peek(&received_, BatchFilter::kBatch, &first);
  std::array<std::span<uint8_t>, BatchFilter::kBatch> frames;
  for (uint32_t i = 0; i < count; ++i) {
    const xdp_desc& frame = *xsk_ring_cons__rx_desc(&received_, first + i);
    frames[i] = {area + frame.addr, frame.len};
  }
  xsk_ring_cons__release(&received_, count);

  const std::span<const Judgement> results = filter_.run(std::span(frames).first(count), now);
  uint32_t answers = 0;
  for (uint32_t i = 0; i < count; ++i) {
    counters_.by_verdict[static_cast<size_t>(results[i].verdict)] += {1, frames[i].size()};
    const uint64_t address = frames[i].data() - area;
    if (uint32_t slot = 0;
        is_answered(results[i].verdict) && xsk_ring_prod__reserve(&to_send_, 1, &slot) == 1) {
      *xsk_ring_prod__tx_desc(&to_send_, slot) = {address, static_cast<uint32_t>(results[i].output.size()),
                                                  0};
      ++answers;
    } else {
      give_back(address);
    }
  }
  finish_sending(answers);
}

/// In copy mode the kernel sends at most 32 frames a call. It completes each when the device has done with
/// it.
void SocketFilter::finish_sending(uint32_t answers) {
  constexpr uint32_t kPerCall = 32;
  xsk_ring_prod__submit(&to_send_, answers);
  for (uint32_t sent = 0; sent < answers; sent += kPerCall) {
    ::sendto(xsk_socket__fd(socket_.get()), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
  }
  uint32_t first = 0;
  const uint32_t count = xsk_ring_cons__peek(&sent_, kBuffers, &first);
  for (uint32_t i = 0; i < count; ++i) give_back(*xsk_ring_cons__comp_addr(&sent_, first + i));
  xsk_ring_cons__release(&sent_, count);
}

void SocketFilter::give_back(uint64_t address) {
  uint32_t slot = 0;
  xsk_ring_prod__reserve(&free_, 1, &slot);
  *xsk_ring_prod__fill_addr(&free_, slot) = address;
  xsk_ring_prod__submit(&free_, 1);
}

}  // namespace seawall::filter
