#include "flows/shard_end.hpp"

#include "flows/shard/shard_logic.hpp"

namespace seawall::flows {

class ShardEnd::Parts {
 public:
  Parts(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, UniqueFd spent_cookies,
        size_t max_sockets, Handlers handlers)
      : logic(mesh, config, std::move(spent_cookies), max_sockets, reporting_soon(std::move(handlers)),
              Clock::now()),
        report_(loop, kReportPeriod, [this] { logic.report(); }),
        ticker_(loop, [this](Instant now) { tick(now); }),
        kernel_(loop, logic.connections().kernel_fd(), [this] { logic.connections().pump(Clock::now()); }) {
    ticker_.set(Clock::now());
    mesh.on_lane([this](const mesh::Peer& peer) { logic.handle_lane(peer); });
    for (const auto topic : {mesh::Topic::tunnel, mesh::Topic::flows}) {
      mesh.on_receive(topic, [this, topic](const mesh::Peer& from, ByteView payload) {
        const Instant now = Clock::now();
        logic.handle(topic, from, payload, now);
        if (!is_empty()) ticker_.set_no_later_than(now + ConnectionTable::kTickPeriod);
      });
    }
  }

  ShardLogic logic;

 private:
  static constexpr Duration kReportPeriod = 2ms;
  /// Well short of a pause that the logic would take for its own death.
  static constexpr Duration kTickPeriodWhileEmpty = 500ms;

  bool is_empty() {
    const ConnectionTable& table = logic.connections();
    return table.open_count() + table.silent_count() + table.lingering_count() + logic.orphan_count() == 0;
  }

  void tick(Instant now) {
    logic.tick(now, idle_share(now));
    ticker_.set(now + (is_empty() ? kTickPeriodWhileEmpty : ConnectionTable::kTickPeriod));
  }

  Handlers reporting_soon(Handlers handlers) {
    handlers.accept = [this, accept = std::move(handlers.accept)](Connection connection) {
      report_.request();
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
  Batcher report_;
  Timer ticker_;
  ReadWatch kernel_;
};

ShardEnd::ShardEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, UniqueFd spent_cookies,
                   size_t max_sockets, Handlers handlers)
    : parts_(std::make_unique<Parts>(loop, mesh, config, std::move(spent_cookies), max_sockets,
                                     std::move(handlers))) {}

ShardEnd::~ShardEnd() = default;

void ShardEnd::release(FlowId id) {
  parts_->logic.connections().release(id, Clock::now());
}

bool ShardEnd::awaits_acknowledgement() const {
  return parts_->logic.connections().awaits_acknowledgement();
}

bool ShardEnd::can_park(FlowId id) const {
  return parts_->logic.connections().can_park(id);
}

bool ShardEnd::park(FlowId id, parked::Flow& state) {
  return parts_->logic.connections().park(id, state, Clock::now());
}

std::optional<Connection> ShardEnd::resume(const parked::Flow& state, size_t service) {
  return parts_->logic.connections().resume(state, service, Clock::now());
}

}  // namespace seawall::flows
