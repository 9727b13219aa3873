#include "bench/gateway/delay_line.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <string>
#include <tuple>

namespace seawall::bench {

void run_delay_line(int one_device, int other_device, Duration delay) {
  struct Packet {
    Instant due;
    int device;
    std::string bytes;
  };
  std::deque<Packet> line;
  std::array<pollfd, 2> devices{{{one_device, POLLIN}, {other_device, POLLIN}}};
  std::array<char, 2048> buffer{};
  while (true) {
    poll(devices.data(), devices.size(), 1);
    const Instant now = Clock::now();
    for (const auto& [from, to] :
         {std::pair(one_device, other_device), std::pair(other_device, one_device)}) {
      for (ssize_t size = 0; (size = read(from, buffer.data(), buffer.size())) > 0;)
        line.push_back({now + delay, to, std::string(buffer.data(), size)});
    }
    for (; !line.empty() && line.front().due <= now; line.pop_front())
      std::ignore = write(line.front().device, line.front().bytes.data(), line.front().bytes.size());
  }
}

}  // namespace seawall::bench
