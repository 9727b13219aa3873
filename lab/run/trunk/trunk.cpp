#include "lab/run/trunk/trunk.hpp"

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::run {
namespace {

using std::uint64_t;
using std::uint8_t;
using world::append_number;
using world::FieldReader;

constexpr uint64_t kFormat = 2;
constexpr uint8_t kWithdrawn = 255;
constexpr Duration kGoneAfter = 10s;
constexpr Duration kReadingPeriod = 2s;

uint64_t to_number(Instant instant) {
  return instant.time_since_epoch().count();
}

Instant to_instant(uint64_t number) {
  return Instant(Duration(number));
}

}  // namespace

Trunk::Trunk(TrunkSockets sockets, const world::Layout& layout, std::string_view description, Instant zero,
             history::Recorder& recorder)
    : sockets_(std::move(sockets)),
      layout_(layout),
      recorder_(recorder),
      fingerprint_(stable_hash(description) + kFormat),
      peers_(layout.placement.machines),
      absences_(layout, recorder),
      zero_(zero) {
  const auto is_there = [this](int machine) {
    return Clock::now() - peers_[machine].heard.load() <= kGoneAfter;
  };
  for (size_t socket = kControlSocket + 1; socket < sockets_.datagrams.size(); ++socket)
    shippers_.emplace_back(Datagrams(sockets_, socket, fingerprint_), peers_.size(), is_there);
}

void Trunk::share_mesh_directory() {
  layout_.placement.machine == 0 ? transfer_.offer() : transfer_.fetch();
}

world::TrunkEnds Trunk::ends() {
  world::TrunkEnds ends;
  for (Shipper& shipper : shippers_) ends.push_back(&shipper);
  return ends;
}

void Trunk::tick(world::World& world, Instant now) {
  world::Membership& membership = world.membership();
  if (std::exchange(edits_offered_, membership.edits()) != membership.edits()) transfer_.offer();
  if (layout_.placement.machine != 0 && transfer_.refresh()) membership.adopt();

  Bytes report{static_cast<uint8_t>(Kind::report)};
  report.push_back(finished_ ? 1 : 0);
  const auto links = layout_.links_on(layout_.placement.machine);
  for (const auto family : layout_.families()) {
    for (const auto link : links)
      report.push_back(world.routing(family).announcements()[link].value_or(kWithdrawn));
  }

  for (int machine = 0; machine < std::ssize(peers_); ++machine) {
    if (machine == layout_.placement.machine) continue;
    Bytes stamped = report;
    append_number<uint64_t>(stamped, to_number(Clock::now()));
    control_.send(machine, stamped);
    const Instant heard = peers_[machine].heard;
    // Before time zero a machine that is busy starting its nodes is no fault.
    if (heard != Instant() && !peers_[machine].finished && now >= zero())
      absences_.observe(machine, heard, now, world);
  }

  const std::scoped_lock lock(clock_mutex_);
  if (best_reading_ && now >= next_reading_) {
    recorder_.add(*std::exchange(best_reading_, std::nullopt));
    next_reading_ = now + kReadingPeriod;
  }
}

void Trunk::connect(world::World& world) {
  receiver_ = std::jthread([this, &world](const std::stop_token& stop) { receive_until(stop, world); });
}

void Trunk::receive_until(const std::stop_token& stop, world::World& world) {
  ::pthread_setname_np(::pthread_self(), "lab-trunk");
  set_option(sockets_.datagrams[kControlSocket], SOL_SOCKET, SO_RCVTIMEO,
             timeval{.tv_usec = kStopCheckMs * 1000});
  while (!stop.stop_requested())
    control_.receive(0, [&](int machine, ByteView message) { handle(machine, message, world); });
}

void Trunk::handle(int machine, ByteView message, world::World& world) {
  FieldReader fields(message);
  const auto kind = static_cast<Kind>(fields.number<uint8_t>());
  if (kind == Kind::report) handle_report(machine, fields.rest(), world);
  if (kind == Kind::clock && machine == 0) handle_clock(fields.rest());
}

void Trunk::handle_report(int machine, ByteView report, world::World& world) {
  const Instant now = Clock::now();
  const auto links = layout_.links_on(machine);
  FieldReader fields(report);
  const bool finished = fields.number<uint8_t>() != 0;
  FieldReader announced(fields.take(layout_.families().size() * links.size()));
  const auto sent = fields.number<uint64_t>();
  if (layout_.placement.machine == 0) {
    Bytes clock{static_cast<uint8_t>(Kind::clock)};
    for (const uint64_t time : {sent, to_number(now), to_number(zero())})
      append_number<uint64_t>(clock, time);
    control_.send(machine, clock);
  }

  Peer& peer = peers_[machine];
  if (sent <= peer.newest_report) return;
  peer.newest_report = sent;
  peer.finished = finished;
  for (const auto family : layout_.families()) {
    for (const auto link : links) {
      const auto prepends = announced.number<uint8_t>();
      world.hear(family, link, prepends == kWithdrawn ? internet::Announcement() : prepends);
    }
  }
  peer.heard = now;
}

/// The first machine read its clock at some moment of the round trip, so half of that bounds the error.
void Trunk::handle_clock(ByteView clock) {
  const Instant now = Clock::now();
  FieldReader fields(clock);
  const Duration error = (now - to_instant(fields.number<uint64_t>())) / 2;
  const Duration offset = to_instant(fields.number<uint64_t>()) - (now - error);
  const Instant first_zero = to_instant(fields.number<uint64_t>());
  const std::scoped_lock lock(clock_mutex_);
  if (best_reading_ && best_reading_->error <= error) return;
  best_reading_ = {now - error, offset, error};
  if (now < zero_) zero_ = first_zero - offset;
}

Instant Trunk::zero() {
  const std::scoped_lock lock(clock_mutex_);
  return zero_;
}

bool Trunk::others_are_finished(Instant now) {
  return std::ranges::all_of(
      peers_, [&](const Peer& peer) { return peer.finished || now - peer.heard.load() > kGoneAfter; });
}

}  // namespace seawall::lab::run
