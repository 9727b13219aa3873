#include "lab/world/wire/lane.hpp"

#include <sys/epoll.h>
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
/// These bound how long clean packets wait behind the flood, and behind one busy device. A turn can take some
/// 2,000 packets from the trunk, and a device that gave fewer would overflow.
constexpr int kMostFloodPerStep = 512;
constexpr int kMostReadsPerTurn = 2048;
constexpr size_t kMostUnwrittenBytes = 32 << 10;
constexpr Duration kDelayStep = 500us;
constexpr Port kTrunk{PortKind::routers, 1};

/// What epoll gives back.
struct Watched {
  PortKind kind : 8;
  std::uint32_t index : 24;
  int fd;
};

Duration thread_cpu() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool is_on_open_flow(ByteView packet, const Flows& flows) {
  const auto tcp = packet::parse_tcp(packet);
  return tcp && (tcp->flags & packet::kSyn) == 0 && flows.contains(tcp->inbound_flow());
}

}  // namespace

Lane::Lane(Setup setup, std::shared_ptr<const Conditions> conditions)
    : setup_(std::move(setup)),
      poller_(check_errno(::epoll_create1(EPOLL_CLOEXEC), "make an epoll set")),
      random_(setup_.seed, "lane"),
      published_(std::move(conditions)),
      debts_(setup_.flooded_links.size(), {.as_of = now_}),
      thread_([this](const std::stop_token& stop) { run(stop); }) {
  if (setup_.trunk != nullptr) watch(kTrunk, setup_.trunk->descriptor());
}

void Lane::watch(Port port, int fd) {
  epoll_event event{.events = EPOLLIN,
                    .data = {.u64 = std::bit_cast<std::uint64_t>(Watched{port.kind, port.index, fd})}};
  check_errno(::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, fd, &event), "watch a device");
}

void Lane::forget(int fd) {
  check_errno(::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, fd, nullptr), "stop watching a device");
}

void Lane::publish(std::shared_ptr<const Conditions> conditions) {
  const std::scoped_lock lock(mutex_);
  published_.swap(conditions);
}

Duration Lane::take_worst_lateness() {
  return worst_lateness_.exchange({});
}

void Lane::add_borrowed_cpu(BorrowedCpu& sum) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [payer, cpu] : borrowed_) sum[payer] += cpu;
}

template <class Work>
void Lane::on_behalf_of(history::Role payer, const Work& work) {
  if (payer == history::Role::wire) return work();
  const Duration before = thread_cpu();
  work();
  const Duration spent = thread_cpu() - before;
  const std::scoped_lock lock(mutex_);
  borrowed_[payer] += spent;
}

void Lane::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "lab-wire");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness);
  std::array<epoll_event, 128> events{};
  while (!stop.stop_requested()) {
    const auto wait =
        std::chrono::ceil<std::chrono::milliseconds>(std::min(next_flood_, next_due()) - Clock::now());
    const int ready =
        ::epoll_wait(poller_.get(), events.data(), events.size(), std::max<int>(wait.count(), 0));
    now_ = Clock::now();
    const auto conditions = [&] {
      const std::scoped_lock lock(mutex_);
      return published_;
    }();
    const Turn turn{*conditions, random_, *this};
    turn_ = &turn;

    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      const auto watched = std::bit_cast<Watched>(std::uint64_t{event.data.u64});
      const Port port{watched.kind, watched.index};
      port == kTrunk ? read_trunk() : read_device(port, watched.fd);
    }
    land_due_packets();
    flush();
    if (now_ >= next_flood_) flood_some_links(*conditions);
    if (ready > 0 && next_flood_ > now_) std::this_thread::sleep_until(now_ + kTurnSpacing);
  }
}

void Lane::read_device(Port port, int fd) {
  std::array<std::uint8_t, kOriginMtu> buffer;
  for (int count = 0; count < kMostReadsPerTurn; ++count) {
    const ssize_t bytes = ::read(fd, buffer.data(), buffer.size());
    if (bytes <= 0) return;
    setup_.forwarder.handle_sent(port, ByteView(buffer).first(std::min<size_t>(bytes, buffer.size())),
                                 *turn_);
  }
}

void Lane::read_trunk() {
  setup_.trunk->receive([&](ByteView batch) {
    Batch::unpack(batch, [&](Port to, ByteView packet, std::uint16_t /*tag*/) {
      if (setup_.devices.exists(to)) setup_.forwarder.handle_arrival(to, packet, *turn_);
    });
  });
}

void Lane::send(int machine, Port to, ByteView packet, Duration delay) {
  if (machine != setup_.layout.placement.machine)
    return setup_.departures->add(machine, to, packet, now_, delay);
  if (delay == Duration::zero()) return setup_.forwarder.handle_arrival(to, packet, *turn_);
  in_flight_.at(now_ + delay, kDelayStep).add(to, packet);
}

Instant Lane::next_due() const {
  return std::min(in_flight_.next_due(),
                  setup_.departures != nullptr ? setup_.departures->next_due() : Instant::max());
}

void Lane::land_due_packets() {
  const Instant due = next_due();
  if (due > now_) return;
  worst_lateness_ = std::max(worst_lateness_.load(), now_ - due);
  in_flight_.release(now_, [&](Port to, ByteView packet, std::uint16_t /*tag*/) {
    setup_.forwarder.handle_arrival(to, packet, *turn_);
  });
  if (setup_.departures != nullptr) setup_.departures->ship_due(now_);
}

history::Role Lane::payer_of(Port port) const {
  if (port.kind == PortKind::link) return history::Role::site;
  if (port.kind != PortKind::station) return history::Role::wire;
  const Station& station = setup_.layout.stations()[port.index];
  return station.is_node() ? station.recorded_role() : history::Role::wire;
}

void Lane::write(Port to, ByteView packet, std::uint16_t ether_type) {
  const history::Role payer = payer_of(to);
  Batch& batch = to_write_[payer];
  batch.add(to, packet, ether_type);
  if (batch.bytes().size() >= kMostUnwrittenBytes) write_batch(payer, batch);
}

void Lane::write_batch(history::Role payer, Batch& batch) {
  if (batch.bytes().empty()) return;
  on_behalf_of(payer,
               [&] { Batch::unpack(batch.bytes(), std::bind_front(&Devices::write, &setup_.devices)); });
  batch.clear();
}

void Lane::flush() {
  for (auto& [payer, batch] : to_write_) write_batch(payer, batch);
}

void Lane::flood_some_links(const Conditions& conditions) {
  const auto& links = setup_.flooded_links;
  if (std::ranges::all_of(links, [&](LinkIndex link) { return conditions.links[link].flood.empty(); })) {
    std::ranges::fill(debts_, Debt{.as_of = now_});
    next_flood_ = now_ + kIdleWait;
    return;
  }
  on_behalf_of(history::Role::flood, [&] {
    for (size_t count = 0; count <= links.size() / kStepsPerRound; ++count) {
      next_debt_ = (next_debt_ + 1) % links.size();
      make_flood(links[next_debt_], conditions, debts_[next_debt_]);
    }
  });
  on_behalf_of(history::Role::site, [&] {
    Batch::unpack(flood_.bytes(), [&](Port cable, ByteView packet, std::uint16_t ether_type) {
      if (setup_.devices.write(cable, packet, ether_type))
        setup_.forwarder.tally(setup_.layout.link_of(cable.index))
            .flood_packets.fetch_add(1, std::memory_order_relaxed);
    });
  });
  flood_.clear();
  // One link that is behind hurries the whole round, or it could never get more than a burst each time round.
  const bool behind = std::ranges::any_of(debts_, [](const Debt& debt) { return debt.packets >= 1; });
  next_flood_ = behind ? now_ : now_ + kFloodStep;
}

void Lane::make_flood(LinkIndex link, const Conditions& conditions, Debt& debt) {
  const LinkCondition& condition = conditions.links[link];
  LinkTally& tally = setup_.forwarder.tally(link);
  double pps = 0;
  for (const FloodStream& stream : condition.flood) pps += stream.pps;
  const double own_pps = pps * setup_.flood_share;
  debt.packets += own_pps * to_seconds(now_ - std::exchange(debt.as_of, now_));
  debt.packets = pps > 0 ? std::min(debt.packets, 1 + own_pps * kMostDebtS) : 0;

  const int count = static_cast<int>(std::min<double>(debt.packets, kMostFloodPerStep));
  for (int made = 0; made < count; ++made) {
    auto stream = condition.flood.begin();
    for (double draw = random_.uniform(0, pps); stream + 1 != condition.flood.end() && draw >= stream->pps;) {
      draw -= stream++->pps;
    }
    const Bytes packet =
        stream->forge->make(stream->sources[stream->picks.draw(random_)], random_, stream->family);
    if (!passes_upstream(condition, packet, tally.flood_treated, random_)) continue;
    flood_.add({PortKind::link, setup_.forwarder.next_hop(link, packet)}, packet, ether_type_of(packet));
    if (is_on_open_flow(packet, *conditions.open_flows)) ++tally.flood_on_open_flows;
  }
  debt.packets -= count;
}

}  // namespace seawall::lab::world
