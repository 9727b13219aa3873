// Processes and the sessions between them, as mesh::Mesh promises them, on virtual time.
#pragma once

#include <deque>
#include <vector>

#include "base/random.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::simulation {

class Network {
 public:
  using Action = std::function<void()>;

  Network(test::VirtualTime& time, Random& random, size_t size,
          std::function<void(size_t at, size_t peer)> on_session);

  void start(size_t node);
  void kill(size_t node);
  void pause(size_t node) { processes_[node].paused = true; }
  void resume(size_t node);
  [[nodiscard]] bool is_up(size_t node) const { return processes_[node].up; }

  /// One direction. A cut link holds its messages and drops its datagrams.
  void set_cut(size_t from, size_t to, bool cut);
  void set_delay(size_t from, size_t to, Duration delay) { links_[from][to].delay = delay; }
  /// Drops whatever is under way, and opens a new session if both ends are up.
  void renew_session(size_t a, size_t b);
  [[nodiscard]] bool reachable(size_t from, size_t to) const;

  /// Runs it in the node's present process: late if that is paused, and never if it has died.
  void after(size_t node, Duration delay, Action action);
  void send_message(size_t from, size_t to, Action on_arrival);
  void send_datagram(size_t from, size_t to, Action on_arrival);

 private:
  struct Process {
    bool up = false;
    bool paused = false;
    int run = 0;
    Instant died;
    std::deque<Action> held;
  };

  struct Link {
    bool open = false;
    bool cut = false;
    Duration delay{};
    std::deque<std::pair<Instant, Action>> messages;
  };

  void run(size_t node, Action action);
  void deliver(size_t from, size_t to);
  Duration draw_delay(const Link& link) {
    return from_seconds(to_seconds(link.delay) * random_.uniform(0.5, 1.5));
  }

  test::VirtualTime& time_;
  Random& random_;
  std::function<void(size_t, size_t)> on_session_;
  std::vector<Process> processes_;
  std::vector<std::vector<Link>> links_;
};

}  // namespace seawall::simulation
