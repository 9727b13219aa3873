#include "tests/ledger/simulation/network.hpp"

#include <utility>

namespace seawall::simulation {

Network::Network(test::VirtualTime& time, Random& random, size_t size,
                 std::function<void(size_t, size_t)> on_session)
    : time_(time),
      random_(random),
      on_session_(std::move(on_session)),
      processes_(size),
      links_(size, std::vector<Link>(size)) {}

void Network::start(size_t node) {
  processes_[node].up = true;
  for (size_t peer = 0; peer < processes_.size(); ++peer) {
    // The peer may still get what the last run sent, until the new session begins.
    links_[node][peer].open = links_[peer][node].open = peer == node;
    links_[peer][node].messages.clear();
    if (peer != node)
      after(node, from_seconds(random_.exponential(0.03)), [=, this] { renew_session(node, peer); });
  }
}

void Network::kill(size_t node) {
  processes_[node] = {.run = processes_[node].run + 1, .died = time_.now()};
}

void Network::resume(size_t node) {
  processes_[node].paused = false;
  for (const Action& action : std::exchange(processes_[node].held, {})) action();
}

void Network::run(size_t node, Action action) {
  if (processes_[node].paused) return processes_[node].held.push_back(std::move(action));
  if (processes_[node].up) action();
}

void Network::after(size_t node, Duration delay, Action action) {
  if (!is_up(node)) return;
  time_.after(delay, [this, node, started = processes_[node].run, action = std::move(action)] {
    if (processes_[node].run == started) run(node, action);
  });
}

void Network::renew_session(size_t a, size_t b) {
  if (a == b || !is_up(a) || !is_up(b)) return;
  for (const auto& [from, to] : {std::pair{a, b}, {b, a}}) {
    links_[from][to].messages.clear();
    links_[from][to].open = true;
  }
  run(a, [=, this] { on_session_(a, b); });
  run(b, [=, this] { on_session_(b, a); });
}

bool Network::reachable(size_t from, size_t to) const {
  const bool heard_lately = is_up(to) || time_.now() - processes_[to].died < 1s;
  return links_[from][to].open && heard_lately && !links_[to][from].cut;
}

void Network::set_cut(size_t from, size_t to, bool cut) {
  links_[from][to].cut = cut && from != to;
  deliver(from, to);
}

void Network::send_message(size_t from, size_t to, Action on_arrival) {
  Link& link = links_[from][to];
  if (!link.open) return;
  const Instant due = time_.now() + draw_delay(link);
  link.messages.emplace_back(due, std::move(on_arrival));
  time_.at(due, [=, this] { deliver(from, to); });
}

void Network::deliver(size_t from, size_t to) {
  Link& link = links_[from][to];
  while (!link.cut && !link.messages.empty() && link.messages.front().first <= time_.now()) {
    Action on_arrival = std::move(link.messages.front().second);
    link.messages.pop_front();
    run(to, std::move(on_arrival));
  }
}

void Network::send_datagram(size_t from, size_t to, Action on_arrival) {
  const Link& link = links_[from][to];
  if (link.open && !link.cut && !random_.chance(0.02)) after(to, draw_delay(link), std::move(on_arrival));
}

}  // namespace seawall::simulation
