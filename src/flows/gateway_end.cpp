#include "flows/gateway_end.hpp"

#include "flows/gateway/gateway_logic.hpp"

namespace seawall::flows {

class GatewayEnd::Parts {
 public:
  Parts(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, Handlers handlers, const Path& state)
      : logic(mesh, config, publishing_soon(std::move(handlers)), state.empty() ? state : state / "flows.log",
              Clock::now()),
        publish_(loop,
                 [this](Instant now) {
                   last_published_ = now;
                   logic.connections().publish();
                 }),
        ticker_(loop, GatewayLogic::kTickPeriod, [this](Instant now) { logic.tick(now); }),
        connections_ticker_(loop, ConnectionTable::kTickPeriod,
                            [this](Instant now) { logic.connections().tick(now, idle_share(now)); }),
        kernel_(loop, logic.connections().kernel_fd(), [this] { logic.connections().pump(Clock::now()); }) {
    mesh.on_session([this](const mesh::Peer& peer) { logic.handle_session(peer, Clock::now()); });
    for (const auto topic : {mesh::Topic::tunnel, mesh::Topic::directory, mesh::Topic::gateways}) {
      mesh.on_receive(topic, [this, topic](const mesh::Peer& from, ByteView payload) {
        logic.handle(topic, from, payload, Clock::now());
      });
    }
  }

  GatewayLogic logic;

 private:
  Handlers publishing_soon(Handlers handlers) {
    handlers.accept = [this, accept = std::move(handlers.accept)](Connection connection) {
      publish_.set_no_later_than(last_published_ + logic.publisher().gathering_time());
      accept(std::move(connection));
    };
    return handlers;
  }

  /// Of this thread, since the last call.
  double idle_share(Instant now) {
    timespec used{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    const Duration total = std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
    const Duration busy = total - std::exchange(cpu_time_, total);
    return 1 - std::min(to_seconds(busy) / to_seconds(now - std::exchange(last_measured_, now)), 1.0);
  }

  Duration cpu_time_{};
  Instant last_measured_;
  Instant last_published_;
  Timer publish_;
  Ticker ticker_;
  Ticker connections_ticker_;
  ReadWatch kernel_;
};

GatewayEnd::GatewayEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, Handlers handlers,
                       const Path& state)
    : parts_(std::make_unique<Parts>(loop, mesh, config, std::move(handlers), state)) {}

GatewayEnd::~GatewayEnd() = default;

void GatewayEnd::set_room(Room room) {
  parts_->logic.set_room(std::move(room), Clock::now());
}

void GatewayEnd::release(FlowId id) {
  parts_->logic.connections().release(id, Clock::now());
}

void GatewayEnd::retire() {
  parts_->logic.connections().pump(Clock::now());
  parts_->logic.connections().publish();
  parts_->logic.publisher().retire(Clock::now());
}

http::Json GatewayEnd::status() const {
  const ConnectionTable& connections = parts_->logic.connections();
  return {{"open", connections.open_count()},
          {"silent", connections.silent_count()},
          {"lingering", connections.lingering_count()},
          {"wanted", parts_->logic.room().wanted},
          {"bearable", parts_->logic.room().bearable}};
}

void GatewayEnd::collect(node::Metrics& metrics) const {
  const ConnectionTable& connections = parts_->logic.connections();
  const ConnectionTable::Counts& counts = connections.counts();
  for (const auto& [state, count] : {std::pair{"open", connections.open_count()},
                                     {"silent", connections.silent_count()},
                                     {"lingering", connections.lingering_count()}}) {
    metrics.gauge("gateway_flows", "Connections that the gateway knows.", count, {{"state", state}});
  }
  for (const auto& [outcome, count] : {std::pair{"adopted", counts.adopted},
                                       {"refused", counts.refused},
                                       {"replayed", counts.replayed},
                                       {"never_spoke", counts.never_spoke}}) {
    metrics.counter("gateway_handshakes_total", "Handshakes that sites passed on.", count,
                    {{"outcome", outcome}});
  }
  for (const auto& [direction, count] : {std::pair{"in", counts.packets_in}, {"out", counts.packets_out}}) {
    metrics.counter("gateway_tunnel_packets_total", "Packets from and to clients.", count,
                    {{"direction", direction}});
  }
  const StallWatch& stalls = parts_->logic.connections().stalls();
  metrics.gauge("gateway_watched_flows", "Connections that may have stalled.", stalls.watched_count());
  metrics.counter("gateway_probes_total", "Probes sent to such connections.", stalls.counts().probes);
  metrics.counter("gateway_nudges_total", "Times that a client was told of a lost segment.",
                  stalls.counts().nudges);
  metrics.counter("gateway_stall_resets_total", "Connections that were reset for making no progress.",
                  stalls.counts().hopeless);
  metrics.counter("gateway_stray_packets_total", "Packets that fitted no connection.", counts.strays);
}

}  // namespace seawall::flows
