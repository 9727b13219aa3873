#include "gateway/gateway.hpp"

#include "flows/gateway_end.hpp"
#include "gateway/handover/restarts.hpp"
#include "gateway/supervisor/request_rules.hpp"
#include "gateway/supervisor/supervisor.hpp"
#include "gateway/supervisor/trace_api.hpp"
#include "rollout/gateway_end.hpp"
#include "steering/gateway_end.hpp"
#include "store/gateway_end.hpp"

namespace seawall::gateway {
namespace {

/// After the last socket has closed, for its last bytes to reach the client and its answer the ledger.
constexpr Duration kLastWords = 2s;
/// For voters that are out of reach, while no other has some of those answers.
constexpr Duration kLedgerPatience = 60s;

class Gateway {
 public:
  Gateway(const node::Directories& directories, const Path& program, std::optional<Legacy> legacy)
      : node_(config::Role::gateway, directories),
        rules_(node_, [this] { return sample_clients(); }),
        store_witness_(node_),
        // By this path, a shard is the same program as its parent even after an upgrade has replaced the
        // file.
        supervisor_(node_, {"/proc/self/exe", kShardCommand}, supervisor_handlers(),
                    legacy ? &legacy->header : nullptr),
        request_rules_(node_, rules_, supervisor_.shards()),
        trace_api_(node_),
        tunnels_(node_.loop(), node_.mesh(), node_.config(), directories.state),
        restarts_(node_, supervisor_, tunnels_, rules_, program, std::move(legacy)),
        farewell_(node_.loop(), [this](Instant) { say_farewell(); }) {
    supervisor_.shards().on_start([this](ipc::ShardId shard) {
      const UniqueFd spent_cookies = tunnels_.spent_cookies(shard.index);
      supervisor_.shards().send(shard.index, ipc::Subject::flows, {}, {spent_cookies.get()});
    });
    steering::add_sibling_board(node_);
    node_.add_status("flows", [this] { return tunnels_.status(); });
    node_.add_metrics([this](node::Metrics& metrics) { tunnels_.collect(metrics); });
    node_.on_shutdown([this](std::function<void()> done) {
      done_ = std::move(done);
      restarts_.give_way_to([this] { drain(); });
    });
  }

  std::optional<Legacy> run() {
    node_.notify_ready();
    hold_signals(false);
    node_.run();
    hold_signals(true);
    return restarts_.take_legacy();
  }

 private:
  Supervisor::Handlers supervisor_handlers() {
    return {.on_room = [this](flows::Room room) { tunnels_.set_room(std::move(room)); },
            .on_regulars = [this](std::span<const Prefix> regulars) { tunnels_.send_regulars(regulars); },
            .on_ban = [this](const Prefix& source, Duration lifetime,
                             std::uint32_t syns_per_s) { rules_.block(source, lifetime, syns_per_s); },
            .take_unbanned = [this] { return rules_.take_unblocked(); },
            .partners = [this]() -> const rollout::Partners& { return rules_.partners(); },
            .lacks_request_rules = [this] { return rules_.is_behind(); }};
  }

  rollout::ClientSample sample_clients() {
    const admission::Sockets& sockets = supervisor_.admission().supervisor().sockets();
    return {sockets.count(), sockets.sample(rollout::kMaxSampledClients)};
  }

  void drain() {
    supervisor_.drain([this] {
      supervisor_.ledger().resign();
      drained_ = Clock::now();
      farewell_.set(Clock::now() + kLastWords);
    });
  }

  void say_farewell() {
    if (retired_ && supervisor_.ledger().has_unstored_outcomes() && Clock::now() - drained_ < kLedgerPatience)
      return farewell_.set(Clock::now() + 300ms);
    if (std::exchange(retired_, true)) return done_();
    tunnels_.retire();
    farewell_.set(Clock::now() + 300ms);
  }

  node::Node node_;
  rollout::GatewayEnd rules_;
  store::GatewayEnd store_witness_;
  Supervisor supervisor_;
  RequestRules request_rules_;
  TraceApi trace_api_;
  flows::GatewayEnd tunnels_;
  Restarts restarts_;
  Timer farewell_;
  std::function<void()> done_;
  Instant drained_;
  bool retired_ = false;
};

}  // namespace

void run(const node::Directories& directories) {
  // Read now: once an upgrade has replaced the file, the link names a deleted one.
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  hold_signals(true);
  auto legacy = Gateway(directories, program, take_legacy()).run();
  if (legacy) become_successor(program, std::move(*legacy));
}

}  // namespace seawall::gateway
