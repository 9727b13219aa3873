#include "lab/run/trunk.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "lab/world/mesh/description.hpp"
#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::run {
namespace {

using std::uint64_t;
using std::uint8_t;
using world::append_number;
using world::FieldReader;

constexpr uint8_t kFormat = 1;
constexpr uint8_t kWithdrawn = 255;
constexpr size_t kWholeBytes = 1472;  // what UDP carries on a 1,500-byte path
constexpr int kStopCheckMs = 100;
constexpr int kBufferBytes = 32 << 20;
constexpr Duration kGoneAfter = 10s;
constexpr Duration kReadingPeriod = 2s;

sockaddr_in to_address(const Endpoint& endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address.v4())}};
}

int call_with(int (*call)(int, const sockaddr*, socklen_t), const UniqueFd& socket,
              const Endpoint& endpoint) {
  const sockaddr_in address = to_address(endpoint);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

template <class Value>
void set_option(const UniqueFd& socket, int level, int name, Value value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

UniqueFd bound_socket(int type, const Endpoint& own) {
  UniqueFd socket(check_errno(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "open a socket"));
  if (type == SOCK_STREAM) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 5});
  if (call_with(::bind, socket, own) != 0) {
    throw InputError("cannot use {} as this machine's address: {}", own.to_string(), std::strerror(errno));
  }
  return socket;
}

bool is_readable(const UniqueFd& socket) {
  pollfd wait{.fd = socket.get(), .events = POLLIN};
  return ::poll(&wait, 1, kStopCheckMs) > 0;
}

uint64_t to_number(Instant instant) {
  return instant.time_since_epoch().count();
}

Instant to_instant(uint64_t number) {
  return Instant(Duration(number));
}

Path archive() {
  return world::inside("mesh.tar");
}

}  // namespace

TrunkSockets TrunkSockets::open(std::vector<Endpoint> machines, int machine, Instant deadline) {
  const Endpoint own = machines.at(machine);
  TrunkSockets sockets{std::move(machines), bound_socket(SOCK_DGRAM, own)};
  set_option(sockets.datagrams, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
  set_option(sockets.datagrams, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes);
  // On a path of under 1,500 bytes even a piece must be fragmented.
  set_option(sockets.datagrams, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  if (machine == 0) {
    sockets.configuration = bound_socket(SOCK_STREAM, own);
    check_errno(::listen(sockets.configuration.get(), SOMAXCONN), "listen for the other machines");
    return sockets;
  }
  for (; Clock::now() < deadline; std::this_thread::sleep_for(250ms)) {
    sockets.configuration = bound_socket(SOCK_STREAM, {own.address, 0});
    if (call_with(::connect, sockets.configuration, sockets.machines.front()) == 0) return sockets;
  }
  throw Error("the first machine, {}, did not answer before the start time",
              sockets.machines.front().to_string());
}

Trunk::Trunk(TrunkSockets sockets, const world::Layout& layout, std::string_view description, Instant zero,
             history::Recorder& recorder)
    : sockets_(std::move(sockets)),
      layout_(layout),
      recorder_(recorder),
      fingerprint_(stable_hash(description)),
      peers_(layout.placement.machines),
      absences_(layout, recorder),
      zero_(zero) {}

void Trunk::offer_configuration() {
  run_checked(
      {.arguments = {"tar", "-C", world::inside(), "-czf", archive(), world::mesh_directory().filename()}});
  const std::string offer = std::string(as_text(begin(Kind::packet))) + read_file(archive());
  server_ = std::jthread([this, offer](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!is_readable(sockets_.configuration)) continue;
      sockaddr_in from{};
      socklen_t size = sizeof from;
      const UniqueFd asker(
          ::accept4(sockets_.configuration.get(), reinterpret_cast<sockaddr*>(&from), &size, SOCK_CLOEXEC));
      const auto is_asker = [&](const Endpoint& machine) {
        return machine.address.v4() == ntohl(from.sin_addr.s_addr);
      };
      if (std::ranges::any_of(sockets_.machines, is_asker))
        ::send(asker.get(), offer.data(), offer.size(), MSG_NOSIGNAL);
    }
  });
}

void Trunk::fetch_configuration() {
  set_option(sockets_.configuration, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 60});
  std::string offer;
  std::array<char, 65536> buffer{};
  while (const ssize_t bytes = check_errno(::read(sockets_.configuration.get(), buffer.data(), buffer.size()),
                                           "get the mesh's keys from the first machine")) {
    offer.append(buffer.data(), bytes);
  }
  const Bytes expected = begin(Kind::packet);
  if (!offer.starts_with(as_text(expected))) {
    throw InputError(
        "the first machine runs something else: give all the same scenario, options and start time");
  }
  write_file(archive(), offer.substr(expected.size()), 0600);
  run_checked({.arguments = {"tar", "-C", world::inside(), "-xzf", archive()}});
}

Bytes Trunk::begin(Kind kind) const {
  Bytes datagram{kFormat};
  append_number<uint64_t>(datagram, fingerprint_);
  datagram.push_back(static_cast<uint8_t>(kind));
  return datagram;
}

void Trunk::send(int machine, ByteView datagram) {
  const auto transmit = [this, to = to_address(sockets_.machines[machine])](ByteView bytes) {
    ::sendto(sockets_.datagrams.get(), bytes.data(), bytes.size(), MSG_DONTWAIT,
             reinterpret_cast<const sockaddr*>(&to), sizeof to);
  };
  if (datagram.size() <= kWholeBytes) return transmit(datagram);
  for (const Bytes& piece : cut_into_pieces(datagram, next_cut_++)) {
    Bytes labelled = begin(Kind::piece);
    labelled.insert(labelled.end(), piece.begin(), piece.end());
    transmit(labelled);
  }
}

void Trunk::ship(int machine, world::Port to, ByteView packet) {
  if (Clock::now() - peers_[machine].heard.load() > kGoneAfter) return;
  Bytes datagram = begin(Kind::packet);
  datagram.push_back(static_cast<uint8_t>(to.kind));
  append_number<std::uint32_t>(datagram, to.index);
  datagram.insert(datagram.end(), packet.begin(), packet.end());
  send(machine, datagram);
}

void Trunk::tick(world::World& world, Instant now) {
  Bytes report = begin(Kind::report);
  report.push_back(finished_ ? 1 : 0);
  const auto links = layout_.links_on(layout_.placement.machine);
  for (const auto link : links) report.push_back(world.routing().announcements()[link].value_or(kWithdrawn));

  for (int machine = 0; machine < std::ssize(peers_); ++machine) {
    if (machine == layout_.placement.machine) continue;
    Bytes stamped = report;
    append_number<uint64_t>(stamped, to_number(Clock::now()));
    send(machine, stamped);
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
  set_option(sockets_.datagrams, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_usec = kStopCheckMs * 1000});
  Bytes buffer(65536);
  while (!stop.stop_requested()) {
    sockaddr_in from{};
    socklen_t size = sizeof from;
    const ssize_t bytes = ::recvfrom(sockets_.datagrams.get(), buffer.data(), buffer.size(), 0,
                                     reinterpret_cast<sockaddr*>(&from), &size);
    const auto sender = std::ranges::find(
        sockets_.machines, Endpoint{IpAddress::from_v4(ntohl(from.sin_addr.s_addr)), ntohs(from.sin_port)});
    if (bytes <= 0 || sender == sockets_.machines.end()) continue;
    try {
      handle(static_cast<int>(sender - sockets_.machines.begin()), ByteView(buffer).first(bytes), world);
    } catch (const std::out_of_range&) {
      spdlog::warn("a datagram from {} was cut short", sender->to_string());
    }
  }
}

void Trunk::handle(int machine, ByteView datagram, world::World& world) {
  FieldReader fields(datagram);
  if (fields.number<uint8_t>() != kFormat || fields.number<uint64_t>() != fingerprint_) return;
  const auto kind = static_cast<Kind>(fields.number<uint8_t>());
  if (kind == Kind::packet) {
    const world::Port to{static_cast<world::PortKind>(fields.number<uint8_t>()),
                         fields.number<std::uint32_t>()};
    world.wire().receive(to, fields.rest());
  } else if (kind == Kind::report) {
    handle_report(machine, fields.rest(), world);
  } else if (kind == Kind::clock && machine == 0) {
    handle_clock(fields.rest());
  } else if (kind == Kind::piece) {
    if (const auto whole = peers_[machine].joiner.add(fields.rest())) handle(machine, *whole, world);
  }
}

void Trunk::handle_report(int machine, ByteView report, world::World& world) {
  const Instant now = Clock::now();
  const auto links = layout_.links_on(machine);
  FieldReader fields(report);
  const bool finished = fields.number<uint8_t>() != 0;
  const ByteView announced = fields.take(links.size());
  const auto sent = fields.number<uint64_t>();
  if (layout_.placement.machine == 0) {
    Bytes clock = begin(Kind::clock);
    for (const uint64_t time : {sent, to_number(now), to_number(zero())})
      append_number<uint64_t>(clock, time);
    send(machine, clock);
  }

  Peer& peer = peers_[machine];
  if (sent <= peer.newest_report) return;
  peer.newest_report = sent;
  peer.finished = finished;
  for (size_t at = 0; at < links.size(); ++at) {
    world.hear(links[at], announced[at] == kWithdrawn ? internet::Announcement() : announced[at]);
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
