#include "lab/world/wire/lane.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include "base/error.hpp"

namespace seawall::lab::world {
namespace {

constexpr Duration kIdleWait = 50ms;
/// A busy lane naps until this long after its last turn began. Waking for each packet costs more than the
/// packet.
constexpr Duration kTurnSpacing = 500us;
/// The wire stands for hardware, which does not wait for the programs that use it.
constexpr int kNiceness = -10;
constexpr Duration kFloodStep = 1ms;
/// A step floods a part of the links, so that each gets a burst worth its system calls.
constexpr size_t kStepsPerRound = 8;
/// Flood that is later than this is given up, and counts against the run's validity.
constexpr double kMostDebtS = 0.5;
/// These bound how long clean packets wait behind the flood, and behind one busy device.
constexpr int kMostFloodPerStep = 512;
constexpr int kMostReadsPerTurn = 256;
constexpr size_t kMostReceived = 100'000;
constexpr Port kBell{PortKind::routers, 1};

bool is_on_open_flow(ByteView packet, const Flows& flows) {
  const auto tcp = packet::parse_tcp(packet);
  return tcp && (tcp->flags & packet::kSyn) == 0 && flows.contains(tcp->inbound_flow());
}

}  // namespace

Lane::Lane(Setup setup, std::shared_ptr<const Conditions> conditions)
    : setup_(std::move(setup)),
      poller_(check_errno(::epoll_create1(EPOLL_CLOEXEC), "make an epoll set")),
      bell_(check_errno(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd")),
      random_(setup_.seed, "lane"),
      published_(std::move(conditions)),
      debts_(setup_.flooded_links.size(), {.as_of = now_}),
      thread_([this](const std::stop_token& stop) { run(stop); }) {
  watch(kBell, bell_.get());
}

void Lane::watch(Port port, int fd) {
  epoll_event event{.events = EPOLLIN,
                    .data = {.u64 = std::bit_cast<std::uint64_t>(
                                 std::array{static_cast<std::uint32_t>(port.kind), port.index})}};
  check_errno(::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, fd, &event), "watch a device");
}

void Lane::forget(int fd) {
  check_errno(::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, fd, nullptr), "stop watching a device");
}

void Lane::publish(std::shared_ptr<const Conditions> conditions) {
  const std::scoped_lock lock(mutex_);
  published_.swap(conditions);
}

void Lane::receive(Port to, ByteView packet) {
  const std::scoped_lock lock(mutex_);
  if (received_.empty()) ::eventfd_write(bell_.get(), 1);
  if (received_.size() < kMostReceived) received_.emplace_back(to, Bytes(packet.begin(), packet.end()));
}

Duration Lane::take_worst_lateness() {
  return worst_lateness_.exchange({});
}

void Lane::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "lab-wire");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness);
  std::array<epoll_event, 128> events{};
  while (!stop.stop_requested()) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_due() - Clock::now());
    const int ready =
        ::epoll_wait(poller_.get(), events.data(), events.size(), std::max<int>(wait.count(), 0));
    now_ = Clock::now();
    const auto conditions = [&] {
      const std::scoped_lock lock(mutex_);
      return published_;
    }();
    const Turn turn{*conditions, random_, *this};
    turn_ = &turn;

    land_due_flights(turn);
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      const auto [kind, index] = std::bit_cast<std::array<std::uint32_t, 2>>(std::uint64_t{event.data.u64});
      const Port port{static_cast<PortKind>(kind), index};
      port == kBell ? land_received(turn) : read_device(port, turn);
    }
    if (now_ >= next_flood_) flood_some_links(*conditions);
    if (ready > 0 && next_flood_ > now_) std::this_thread::sleep_until(now_ + kTurnSpacing);
  }
}

Instant Lane::next_due() const {
  return flights_.empty() ? next_flood_ : std::min(next_flood_, flights_.top().due);
}

void Lane::read_device(Port port, const Turn& turn) {
  std::array<std::uint8_t, 2048> buffer;
  const int fd = setup_.devices.descriptor(port);
  for (int count = 0; count < kMostReadsPerTurn; ++count) {
    const ssize_t bytes = ::read(fd, buffer.data(), buffer.size());
    if (bytes <= 0) return;
    setup_.forwarder.handle_sent(port, ByteView(buffer).first(std::min<size_t>(bytes, buffer.size())), turn);
  }
}

void Lane::send(int machine, Port to, ByteView packet, Duration delay) {
  if (delay == Duration::zero()) return land(machine, to, packet, *turn_);
  flights_.push({now_ + delay, flights_sent_++, machine, to, {packet.begin(), packet.end()}});
}

void Lane::write(Port to, ByteView packet, std::uint16_t ether_type) {
  setup_.devices.write(to, packet, ether_type);
}

void Lane::land(int machine, Port to, ByteView packet, const Turn& turn) {
  if (machine == setup_.machine) {
    setup_.forwarder.handle_arrival(to, packet, turn);
  } else {
    setup_.ship(machine, to, packet);
  }
}

void Lane::land_received(const Turn& turn) {
  const auto received = [&] {
    const std::scoped_lock lock(mutex_);
    eventfd_t rings = 0;
    ::eventfd_read(bell_.get(), &rings);
    return std::exchange(received_, {});
  }();
  for (const auto& [to, packet] : received) setup_.forwarder.handle_arrival(to, packet, turn);
}

void Lane::land_due_flights(const Turn& turn) {
  while (!flights_.empty() && flights_.top().due <= now_) {
    // Moving leaves the keys that pop() compares as they were.
    const Flight flight = std::move(const_cast<Flight&>(flights_.top()));
    flights_.pop();
    if (now_ - flight.due > worst_lateness_.load(std::memory_order_relaxed))
      worst_lateness_ = now_ - flight.due;
    land(flight.machine, flight.to, flight.packet, turn);
  }
}

void Lane::flood_some_links(const Conditions& conditions) {
  const auto& links = setup_.flooded_links;
  if (std::ranges::all_of(links, [&](LinkIndex link) { return conditions.links[link].flood.empty(); })) {
    std::ranges::fill(debts_, Debt{.as_of = now_});
    next_flood_ = now_ + kIdleWait;
    return;
  }
  for (size_t count = 0; count <= links.size() / kStepsPerRound; ++count) {
    next_debt_ = (next_debt_ + 1) % links.size();
    flood(links[next_debt_], conditions, debts_[next_debt_]);
  }
  // One link that is behind hurries the whole round, or it could never get more than a burst each time round.
  const bool behind = std::ranges::any_of(debts_, [](const Debt& debt) { return debt.packets >= 1; });
  next_flood_ = behind ? now_ : now_ + kFloodStep;
}

void Lane::flood(LinkIndex link, const Conditions& conditions, Debt& debt) {
  const LinkCondition& condition = conditions.links[link];
  LinkTally& tally = setup_.forwarder.tally(link);
  double pps = 0;
  for (const FloodStream& stream : condition.flood) pps += stream.pps;
  debt.packets += pps * to_seconds(now_ - std::exchange(debt.as_of, now_));
  debt.packets = pps > 0 ? std::min(debt.packets, 1 + pps * kMostDebtS) : 0;

  const int count = static_cast<int>(std::min<double>(debt.packets, kMostFloodPerStep));
  std::uint64_t written = 0;
  for (int made = 0; made < count; ++made) {
    auto stream = condition.flood.begin();
    for (double draw = random_.uniform(0, pps); stream + 1 != condition.flood.end() && draw >= stream->pps;) {
      draw -= stream++->pps;
    }
    const Bytes packet = stream->forge->make(stream->sources[stream->picks.draw(random_)], random_);
    written += setup_.devices.write({PortKind::link, link}, packet, packet::kEtherIpv4) ? 1 : 0;
    if (is_on_open_flow(packet, *conditions.open_flows)) ++tally.flood_on_open_flows;
  }
  debt.packets -= count;
  tally.flood_packets.fetch_add(written, std::memory_order_relaxed);
}

}  // namespace seawall::lab::world
