#include "bench/site/clients.hpp"

#include "base/random.hpp"
#include "base/time.hpp"

namespace seawall::bench {
namespace {

constexpr size_t kBurst = 128;
constexpr size_t kIpOffset = sizeof(packet::EthernetHeader);
constexpr packet::Ethernet kFromTheRouter = {{{2, 0, 0, 0, 0, 1}}, {{2, 0, 0, 0, 0, 2}}};

/// Half are acknowledgements, and half a payment's request or answer.
size_t payload_bytes(std::uint32_t serial) {
  return serial % 2 == 0 ? 0 : 400 + serial % 200;
}

}  // namespace

Clients::Clients(const std::vector<UniqueFd>& queues, size_t threads, std::uint64_t window, double rate)
    : queues_(queues), thread_count_(threads), window_(window), rate_(rate), last_serial_(kActiveFlows) {
  for (size_t thread = 0; thread < threads; ++thread)
    threads_.emplace_back([this, thread](const std::stop_token& stop) { run(stop, thread); });
}

// The sequence number is a serial, and the acknowledgement number the flow's.
void Clients::run(const std::stop_token& stop, size_t thread) {
  ::pthread_setname_np(::pthread_self(), "bench-clients");
  Random random(thread);
  const Bytes payload(600, 'x');
  Bytes frame =
      packet::build_frame(kFromTheRouter, packet::build_tcp({.flags = packet::kAck, .payload = payload}));
  auto& ip = *reinterpret_cast<packet::Ipv4Header*>(&frame[kIpOffset]);
  auto& tcp = *reinterpret_cast<packet::TcpHeader*>(&frame[kIpOffset + sizeof ip]);
  for (std::uint32_t serial = 1; !stop.stop_requested();) {
    std::uint64_t replies = 0;
    for (size_t queue = thread; queue < queues_.size(); queue += thread_count_)
      replies += read_replies(queues_[queue].get());
    answered += replies;
    const bool is_early = rate_ > 0 && static_cast<double>(sent) > rate_ * to_seconds(Clock::now() - start_);
    if (!sending_ || is_early || sent >= answered + window_ * thread_count_) {
      std::this_thread::sleep_for(300us);
      continue;
    }
    const size_t burst = rate_ > 0 ? 1 : kBurst;
    sent += burst;
    for (const std::uint32_t end = serial + burst; serial < end; ++serial) {
      const auto number =
          static_cast<std::uint32_t>(random.below(kActiveFlows / thread_count_) * thread_count_ + thread);
      const packet::Flow flow = flow_number(number);
      ip.source = flow.client.v4();
      ip.destination = flow.service.v4();
      ip.total_bytes = sizeof ip + sizeof tcp + payload_bytes(serial);
      tcp.source_port = flow.client_port;
      tcp.destination_port = flow.service_port;
      tcp.sequence = serial;
      tcp.acknowledgement = number;
      packet::set_checksums(std::span(frame).subspan(kIpOffset, ip.total_bytes));
      std::ignore = ::write(queues_[thread].get(), frame.data(), kIpOffset + ip.total_bytes);
    }
  }
}

std::uint64_t Clients::read_replies(int queue) {
  std::array<std::uint8_t, 2048> frame;
  std::uint64_t count = 0;
  for (ssize_t size; (size = ::read(queue, frame.data(), frame.size())) > 0;) {
    const auto reply = packet::parse_tcp(packet::ip_of_frame(ByteView(frame).first(size)));
    if (!reply) continue;
    ++count;
    const std::uint32_t number = reply->acknowledgement;
    const bool is_right = number < kActiveFlows && reply->outbound_flow() == flow_number(number) &&
                          reply->payload.size() == payload_bytes(reply->sequence) &&
                          std::exchange(last_serial_[number], reply->sequence) < reply->sequence;
    if (!is_right) ++wrong;
  }
  return count;
}

}  // namespace seawall::bench
