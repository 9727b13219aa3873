// The internet's side of the site benchmark. It writes clients' frames into the site's card, reads the
// replies, and checks that each flow's come back whole and in order.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "base/unique_fd.hpp"
#include "packet/packet.hpp"

namespace seawall::bench {

constexpr std::uint32_t kFlows = 4'000'000;
/// As many as a shift moves to one site.
constexpr std::uint32_t kActiveFlows = 600'000;

/// Distinct for each number, and scattered over 100.0.0.0/8.
inline packet::Flow flow_number(std::uint32_t number) {
  return {100U << 24 | (number * 0x9e3779b1U & 0xffffff), 0xcb007101,
          static_cast<std::uint16_t>(1024 + number % 60'000), 80};
}

class Clients {
 public:
  /// `queues` are the far ends of a TAP device. Each thread keeps up to `window` packets on their way.
  /// With a `rate`, in packets a second, they leave evenly.
  Clients(const std::vector<UniqueFd>& queues, size_t threads, std::uint64_t window, double rate);

  void stop_sending() { sending_ = false; }

  std::atomic<std::uint64_t> sent = 0;
  std::atomic<std::uint64_t> answered = 0;
  std::atomic<std::uint64_t> wrong = 0;  ///< Altered, or out of order.

 private:
  void run(const std::stop_token& stop, size_t thread);
  std::uint64_t read_replies(int queue);

  const std::vector<UniqueFd>& queues_;
  size_t thread_count_;
  std::uint64_t window_;
  double rate_;
  Instant start_ = Clock::now();
  std::atomic<bool> sending_ = true;
  std::vector<std::uint32_t> last_serial_;  // by flow
  std::vector<std::jthread> threads_;
};

}  // namespace seawall::bench
