#include "gateway/gateway.hpp"

#include "flows/gateway_end.hpp"
#include "gateway/front.hpp"
#include "gateway/futile_retries.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "rollout/gateway_end.hpp"
#include "store/gateway_end.hpp"

namespace seawall::gateway {
namespace {

/// After the last socket has closed, for its last bytes to reach the client and its answer the ledger.
constexpr Duration kLastWords = 2s;
/// For voters that are out of reach, while no other has some of those answers.
constexpr Duration kLedgerPatience = 60s;

class Gateway {
 public:
  explicit Gateway(const node::Directories& directories)
      : node_(config::Role::gateway, directories),
        admission_(node_),
        ledger_(
            node_,
            [](const http::Response& answer) {
              return proxy::encode_resolution(answer.status, answer.content_type, answer.body);
            },
            proxy::stored_status, proxy::read_redirect),
        rules_(node_, [this] { return sample_clients(); }),
        store_witness_(node_),
        tunnels_(node_.loop(), node_.mesh(), node_.config(), tunnel_handlers(), directories.state),
        // By this path, a worker is the same program as its parent even after an upgrade has replaced the
        // file.
        front_(node_, admission_, ledger_, {"/proc/self/exe", kWorkerCommand}, front_handlers()),
        futile_retries_(node_, [this] { return front_.crew().counters(); }),
        farewell_(node_.loop(), [this](Instant) { say_farewell(); }) {
    node_.add_status("flows", [this] { return tunnels_.status(); });
    node_.add_metrics([this](node::Metrics& metrics) { tunnels_.collect(metrics); });
    node_.on_shutdown([this](std::function<void()> done) {
      done_ = std::move(done);
      front_.drain([this] {
        ledger_.resign();
        drained_ = Clock::now();
        farewell_.set(Clock::now() + kLastWords);
      });
    });
  }

  void run() {
    node_.notify_ready();
    node_.run();
  }

 private:
  flows::GatewayEnd::Handlers tunnel_handlers() {
    return {.admit =
                [this](const flows::Caller& caller) {
                  return front_.admit(caller.client.address, caller.service);
                },
            .accept =
                [this](flows::Connection connection) {
                  front_.accept(connection.id.value, connection.caller.client.address,
                                connection.caller.service, std::move(connection.socket));
                }};
  }

  Front::Handlers front_handlers() {
    return {.on_room = [this](flows::Room room) { tunnels_.set_room(std::move(room)); },
            .on_closed = [this](std::uint64_t connection) { tunnels_.release({connection}); },
            .on_ban = [this](const IpAddress& source, Duration lifetime) { rules_.block(source, lifetime); },
            .is_protected =
                [this](const IpAddress& source) {
                  return rules_.protects(source) ||
                         std::ranges::any_of(node_.config().gateway.partners,
                                             [&](const Prefix& prefix) { return prefix.contains(source); });
                }};
  }

  [[nodiscard]] rollout::ClientSample sample_clients() const {
    return {front_.crew().connections(), front_.crew().sample_clients(rollout::kMaxSampledClients)};
  }

  void say_farewell() {
    if (retired_ && ledger_.has_unstored_outcomes() && Clock::now() - drained_ < kLedgerPatience)
      return farewell_.set(Clock::now() + 300ms);
    if (std::exchange(retired_, true)) return done_();
    tunnels_.retire();
    farewell_.set(Clock::now() + 300ms);
  }

  node::Node node_;
  admission::Admission admission_;
  ledger::Ledger ledger_;
  rollout::GatewayEnd rules_;
  store::GatewayEnd store_witness_;
  flows::GatewayEnd tunnels_;
  Front front_;
  FutileRetries futile_retries_;
  Timer farewell_;
  std::function<void()> done_;
  Instant drained_;
  bool retired_ = false;
};

}  // namespace

void run(const node::Directories& directories) {
  Gateway(directories).run();
}

}  // namespace seawall::gateway
