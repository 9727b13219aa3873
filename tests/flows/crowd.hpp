// One shard's StallWatch on virtual time, among more clients than a test has sockets for.
//
// Each client retransmits as Linux does: its timer doubles at each try, and a nudge undoes one doubling. The
// way out loses nothing, and round trips are part of the timers.
#pragma once

#include "base/random.hpp"
#include "flows/gateway/stall_watch.hpp"
#include "tests/flows/paper_mesh.hpp"

namespace seawall::flows {

class Crowd {
 public:
  static constexpr size_t kSites = 60;
  static constexpr Duration kTick = 25ms;

  struct Settings {
    std::uint32_t flows = 16'000;
    double requests_per_flow_per_s = 0.075;
    /// The first so many sites lose `loss` of what clients send.
    size_t full_sites = 24;
    double loss = 0.85;
    double idle_share = 1;
    /// Each request is followed by a packet that shows the gap if the request was lost.
    bool shows_gaps = false;
    Duration timeout = 10s;
    std::uint64_t seed = 1;
  };
  /// The requests are those that began behind a full link.
  struct Counts {
    std::uint64_t answered = 0;
    std::uint64_t timed_out = 0;
    std::uint64_t reset = 0;
    /// Timeouts that came later than the reset of a stall was due.
    std::uint64_t hung = 0;
    std::array<std::uint64_t, kSites> packets_out{};

    [[nodiscard]] std::uint64_t requests() const { return answered + timed_out + reset; }
  };

  explicit Crowd(const Settings& settings) : settings_(settings), random_(settings.seed) {
    for (std::uint32_t site = 0; site < kSites; ++site) {
      const config::Member member{.id = node_of(site), .role = config::Role::site};
      config_.sites.push_back({.machines = {{member}}});
      mesh_.sessions[member.id] = {.id = member.id, .role = member.role, .reachable = true};
    }
    clients_.resize(settings.flows);
    for (std::uint32_t index = 0; index < settings.flows; ++index) connect(index, random_.below(kSites));
  }

  /// Routes take a share of the clients to other sites, and nobody tells the gateway.
  void shift(double share) {
    for (Client& client : clients_) {
      if (random_.chance(share)) client.site = random_.below(kSites);
    }
  }

  /// The paths to the first so many sites have a standing queue.
  void set_queue(size_t sites, Duration length) {
    for (size_t site = 0; site < sites; ++site) mesh_.sessions[node_of(site)].round_trip = length;
  }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      now_ += kTick;
      requests_due_ += settings_.requests_per_flow_per_s * settings_.flows * to_seconds(kTick);
      for (; requests_due_ >= 1; --requests_due_) begin_request(random_.below(settings_.flows));
      std::erase_if(busy_, [this](std::uint32_t index) { return !run_timer(index); });
      const Instant began = Clock::now();
      const std::vector<packet::Flow> hopeless = watch_.tick(now_, settings_.idle_share);
      router_.end_tick();
      time_in_watch += Clock::now() - began;
      for (const packet::Flow& flow : hopeless) give_up(flow.client.v4(), counts.reset);
      for (; !post_.letters.empty(); post_.letters.pop_front()) deliver(post_.letters.front());
    }
  }

  Counts counts;
  Duration time_in_watch{};

 private:
  static constexpr Duration kTimer = 300ms;
  static constexpr std::uint32_t kBytes = 100;

  struct Client {
    /// Whose segment is unacknowledged.
    enum class Turn : std::uint8_t { nobody, client, gateway };
    size_t site = 0;
    std::uint32_t sent = 1;
    Turn turn = Turn::nobody;
    bool is_listed = false;
    bool counts = false;
    int doublings = 0;
    Instant began;
    Instant last_try;
    std::optional<Instant> gap_shown;
  };

  static mesh::NodeId node_of(size_t site) { return mesh::NodeId{static_cast<std::uint32_t>(2 * site + 1)}; }
  static packet::Flow flow_of(std::uint32_t index) { return {index, 0xcb007101, 40'000, 443}; }

  void connect(std::uint32_t index, size_t site) {
    clients_[index] = {.site = site, .is_listed = clients_[index].is_listed};
    FlowState state{.id = last_id_ = last_id_.next(), .way = {node_of(site), 0}, .tracker = {0, 0, now_}};
    state.tracker.note_inbound({.acknowledgement = 1, .window = 1, .payload = ByteView(payload_).first(1)});
    flows_.erase(flow_of(index));
    watch_.watch(*flows_.emplace(flow_of(index), state).first);
  }

  void give_up(std::uint32_t index, std::uint64_t& count) {
    const Client& client = clients_[index];
    if (client.counts && client.turn == Client::Turn::client) ++count;
    connect(index, client.site);
  }

  void begin_request(std::uint32_t index) {
    Client& client = clients_[index];
    if (client.turn == Client::Turn::client) return;
    if (!std::exchange(client.is_listed, true)) busy_.push_back(index);
    client.counts = client.site < settings_.full_sites;
    client.sent += kBytes;
    client.began = now_;
    take_turn(client, Client::Turn::client);
    send(index, true);
    if (settings_.shows_gaps) send(index, false);
  }

  void take_turn(Client& client, Client::Turn turn) const {
    client.turn = turn;
    client.doublings = 0;
    client.last_try = now_;
    client.gap_shown.reset();
  }

  /// False once it has no timer.
  bool run_timer(std::uint32_t index) {
    Client& client = clients_[index];
    const bool is_asking = client.turn == Client::Turn::client;
    if (is_asking && now_ - client.began >= settings_.timeout) {
      if (client.gap_shown && now_ - *client.gap_shown > kStallPatience + 900ms) ++counts.hung;
      give_up(index, counts.timed_out);
    }
    if (client.turn == Client::Turn::nobody) return client.is_listed = false;
    if (now_ - client.last_try < kTimer * (1 << client.doublings)) return true;
    client.last_try = now_;
    client.doublings = std::min(client.doublings + 1, is_asking ? 8 : 3);
    if (!is_asking) watch_.note_retransmission(flow_of(index), flows_.at(flow_of(index)), now_);
    send(index, is_asking);
    return true;
  }

  /// Its request, or a bare ACK.
  void send(std::uint32_t index, bool request) {
    Client& client = clients_[index];
    if (client.site < settings_.full_sites && random_.chance(settings_.loss)) return;
    FlowState& state = flows_.at(flow_of(index));
    const packet::TcpPacket segment{.sequence = client.sent - (request ? kBytes : 0),
                                    .acknowledgement = state.tracker.sent(),
                                    .flags = packet::kAck | packet::kPsh,
                                    .window = 1,
                                    .options = {.timestamps = {{}}},
                                    .payload = request ? ByteView(payload_) : ByteView()};
    watch_.note_way(state, {node_of(client.site), state.way.link});
    state.tracker.note_inbound(segment);
    watch_.note_heard(flow_of(index), state, segment, now_);
    if (request) {
      if (client.counts) ++counts.answered;
      state.tracker.note_outbound({.sequence = state.tracker.sent(),
                                   .acknowledgement = client.sent,
                                   .window = 1,
                                   .payload = payload_},
                                  now_);
      take_turn(client, Client::Turn::gateway);
      send(index, false);
    } else if (client.turn == Client::Turn::client) {
      client.gap_shown = client.gap_shown.value_or(now_);
    } else {
      client.turn = Client::Turn::nobody;
    }
  }

  void deliver(const PaperMesh::Letter& letter) {
    ++counts.packets_out.at(letter.to.value / 2);
    const Frame frame = parse_frame(letter.payload).value_or(Frame());
    const packet::TcpPacket segment = packet::parse_tcp(frame.ip).value_or(packet::TcpPacket());
    if (frame.kind == Frame::Kind::reply) return send(segment.ip.destination.v4(), false);
    Client& client = clients_.at(segment.ip.source.v4());
    if (client.turn == Client::Turn::client && segment.sequence == client.sent - kBytes)
      client.doublings = std::max(client.doublings - 1, 0);
  }

  Settings settings_;
  Random random_;
  Instant now_ = Instant(1h);
  Bytes payload_ = Bytes(kBytes);
  config::MeshConfig config_;
  PaperMesh::Post post_;
  PaperMesh mesh_{post_, {.role = config::Role::gateway}, {}};
  ReplyRouter router_{mesh_, config_};
  FlowStates flows_;
  StallWatch watch_{mesh_, flows_, router_, [](const packet::Flow&, std::uint32_t) {}};
  std::vector<Client> clients_;
  std::vector<std::uint32_t> busy_;
  double requests_due_ = 0;
  FlowId last_id_;
};

}  // namespace seawall::flows
