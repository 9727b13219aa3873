#include "lab/traffic/prober.hpp"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

namespace seawall::lab::traffic {
namespace {

constexpr Duration kRoundPeriod = 200ms;
constexpr Duration kHardRoundPeriod = 20ms;
constexpr Duration kHardFor = 8s;
constexpr Duration kChasePeriod = 30ms;
constexpr Duration kLongestAnswer = 1500ms;
constexpr std::uint32_t kProbesInFlight = 1U << 19;

/// The byte that a TCP packet reports as a duplicate, if its first SACK block holds just one.
std::optional<std::uint32_t> duplicate_byte(ByteView packet) {
  constexpr std::uint8_t kOptionSack = 5;
  const ByteView segment = packet::parse_ip(packet)->payload;
  const size_t end = (segment[12] >> 4U) * size_t{4};
  for (size_t at = sizeof(packet::TcpHeader); at + 10 <= end;) {
    if (segment[at] == kOptionSack) {
      const std::uint32_t first = boost::endian::load_big_u32(&segment[at + 2]);
      return boost::endian::load_big_u32(&segment[at + 6]) == first + 1 ? std::optional(first) : std::nullopt;
    }
    at += segment[at] <= packet::kOptionNop ? 1 : std::max<size_t>(segment[at + 1], 1);
  }
  return std::nullopt;
}

}  // namespace

Prober::Prober(const Stage& stage, Dialer& dialer, Markers& markers, history::Recorder& recorder)
    : stage_(stage),
      dialer_(dialer),
      markers_(markers),
      recorder_(recorder),
      random_(stage.witness, "probes"),
      answers_(kProbesInFlight) {
  for (const int site : stage.local_sites) sites_.push_back({.index = site});
  for (const IpAddress& marker : markers.connections()) connections_.emplace_back().marker = marker;
}

void Prober::probe_hard(int index, Instant now) {
  for (Site& site : sites_) {
    if (site.index != index) continue;
    site.hard_until = now + kHardFor;
    site.next_round = now;
  }
}

void Prober::tick(Instant now) {
  for (Connection& connection : connections_) keep_open(connection, now);
  for (Site& site : sites_) {
    if (probing_ && now >= site.next_round) probe_all(site, now);
    if (probing_ && now >= site.next_chase) chase_beacon(site, now);
  }
  for (; !in_flight_.empty() && now - in_flight_.front().record.sent > kLongestAnswer;
       in_flight_.pop_front()) {
    Round& round = in_flight_.front();
    for (history::Probe& probe : round.record.probes) probe.answered = answer_to(round.first_probe++);
    recorder_.add(std::move(round.record));
  }
}

void Prober::keep_open(Connection& connection, Instant now) {
  if (now < connection.next_dial || (connection.http && connection.answered)) return;
  connection.next_dial = now + 5s;
  connection.answered = false;
  const std::string request =
      fmt::format("GET / HTTP/1.1\r\nHost: {}\r\n\r\n", dialer_.destination().server_name);
  HttpConnection::Handlers handlers{
      .on_open = [&connection, request] { connection.http->write(request); },
      .on_response = [&connection](const Response&) { connection.answered = true; },
      .on_end = [&connection](history::Ending) { connection.http.reset(); }};
  // Without timestamps, which a probe would have to keep up with.
  connection.http = std::make_unique<HttpConnection>(
      dialer_, SourceHost{.address = connection.marker, .timestamps = false}, std::move(handlers));
  connection.port = connection.http->record(history::Ending::closed).client.port;
}

void Prober::probe_all(Site& site, Instant now) {
  // Uneven gaps keep the sites' rounds apart, and out of step with any timer of the product's.
  site.next_round = now + from_seconds(to_seconds(now < site.hard_until ? kHardRoundPeriod : kRoundPeriod) *
                                       random_.uniform(0.5, 1.5));
  std::vector<IpAddress> markers = markers_.due(now, random_);
  if (const std::optional<Beacon> beacon = markers_.latest_beacon())
    markers.insert(markers.end(), {beacon->freed, beacon->blocked});
  for (const Connection& connection : connections_) {
    if (connection.http && connection.answered) markers.push_back(connection.marker);
  }
  if (!markers.empty()) send_round(site.index, markers);
}

void Prober::chase_beacon(Site& site, Instant now) {
  if (std::ranges::any_of(site.chase,
                          [&](std::uint32_t probe) { return answer_to(probe).load() != Instant(); })) {
    site.beacons_seen = site.chasing;
  }
  const std::optional<Beacon> beacon = markers_.beacon_after(site.beacons_seen, now);
  if (!beacon || beacon->number != site.chasing) site.chase.clear();
  if (!beacon) return;
  if (site.chase.size() >= 8) site.chase.erase(site.chase.begin());
  site.chasing = beacon->number;
  site.next_chase = now + kChasePeriod;
  site.chase.push_back(send_round(site.index, {beacon->freed}));
}

std::uint32_t Prober::send_round(int site, const std::vector<IpAddress>& markers) {
  Round& round = in_flight_.emplace_back(Round{{.at = Clock::now(), .site = site}, next_probe_});
  const auto send = [&](const IpAddress& marker) {
    round.record.probes.push_back({marker, markers_.is_connection(marker)});
    answer_to(next_probe_) = Instant();
    stage_.inject(site, probe_packet(marker, next_probe_++));
  };
  send(markers_.control());
  for (const IpAddress& marker : markers) send(marker);
  send(markers_.control());
  round.record.sent = Clock::now();
  return round.first_probe + 1;
}

Bytes Prober::probe_packet(const IpAddress& marker, std::uint32_t number) {
  packet::TcpPacket tcp{
      .ip = {.source = packet::address_of(marker),
             .destination = packet::address_of(internet::in_family_of(marker, stage_.service).address)},
      .source_port = static_cast<std::uint16_t>(1024 + random_.below(60'000)),
      .destination_port = stage_.service.port,
      .sequence = number,
      .flags = packet::kSyn,
      .options = {.mss = 1460}};
  if (const Connection* connection = connection_of(tcp.ip.source)) {
    tcp.source_port = connection->port;
    // Far enough back to be old data, and equal to the probe's number in its low bits.
    tcp.sequence =
        (connection->client_sequence / kProbesInFlight - 2) * kProbesInFlight + number % kProbesInFlight;
    tcp.acknowledgement = connection->server_sequence;
    tcp.flags = packet::kAck;
    tcp.options = {};
    tcp.payload = as_bytes("?");
  }
  return packet::build_tcp(tcp);
}

Prober::Connection* Prober::connection_of(const packet::Address& marker) {
  for (Connection& connection : connections_) {
    if (packet::address_of(connection.marker) == marker) return &connection;
  }
  return nullptr;
}

void Prober::on_answer(ByteView packet) {
  const std::optional<packet::TcpPacket> tcp = packet::parse_tcp(packet);
  if (!tcp || (tcp->flags & packet::kAck) == 0) return;
  Connection* connection = connection_of(tcp->ip.destination);
  if (connection == nullptr) {
    answer_to(tcp->acknowledgement - 1) = Clock::now();
  } else if (const std::optional<std::uint32_t> duplicate = duplicate_byte(packet)) {
    if (tcp->acknowledgement - *duplicate > kProbesInFlight) answer_to(*duplicate) = Clock::now();
  } else if ((tcp->flags & (packet::kRst | packet::kFin)) == 0) {
    connection->client_sequence = tcp->acknowledgement;
    connection->server_sequence = tcp->sequence + tcp->payload.size();
  }
}

}  // namespace seawall::lab::traffic
