// All of a gateway from a client's socket onward: the workers, the rulings on their requests, health checks,
// and the drain. It knows nothing of tunnels.
#pragma once

#include "gateway/desk.hpp"
#include "gateway/drain.hpp"
#include "gateway/known_addresses.hpp"
#include "gateway/regulars.hpp"
#include "gateway/unread_copies.hpp"
#include "node/node.hpp"
#include "proxy/health.hpp"

namespace seawall::gateway {

class Front {
 public:
  struct Handlers {
    std::function<void(flows::Room)> on_room;
    std::function<void(std::uint64_t connection)> on_closed;
    std::function<void(const IpAddress& source, Duration lifetime)> on_ban;
    std::function<bool(const IpAddress& source)> is_protected;
  };

  /// Adds the status section "proxy" and its metrics, and follows the node's reloads.
  Front(node::Node& node, admission::Admission& admission, ledger::Ledger& ledger,
        std::vector<std::string> worker_command, Handlers handlers);

  ~Front();

  /// Whether a client that has finished its TCP handshake can have a socket. `service` is an index.
  bool admit(const IpAddress& client, size_t service);
  /// Must follow admit() at once.
  void accept(std::uint64_t connection, const IpAddress& client, size_t service, UniqueFd socket);

  /// Sends new clients elsewhere and lets the connections end. Calls back when none is left, or waiting
  /// longer is in vain.
  void drain(std::function<void()> on_drained);

  [[nodiscard]] const proxy::Crew& crew() const { return crew_; }

 private:
  void on_message(proxy::WorkerId worker, const proxy::wire::FromWorker& message);
  void on_question(Instant now, proxy::WorkerId worker, const proxy::wire::Question& question);
  bool crowds_out_several(const IpAddress& refused);
  [[nodiscard]] size_t index_of(const std::string& service) const;
  void ban(const IpAddress& source, Duration lifetime);
  void reload();
  void check_health(const proxy::wire::Setup& setup);
  void tick(Instant now);
  [[nodiscard]] bool has_reached(Drain::Stage stage) const { return drain_ && drain_->stage() >= stage; }
  [[nodiscard]] proxy::Crew::Size crew_size() const;
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  admission::Admission& admission_;
  Handlers handlers_;
  std::vector<std::pair<std::string, Endpoint>> services_;  // those that the workers know
  Regulars regulars_;
  KnownAddresses known_addresses_;
  proxy::Crew crew_;
  proxy::Limbo limbo_;
  UnreadCopies unread_copies_{node_, admission_, limbo_};
  std::optional<proxy::HealthChecks> health_;
  Detours detours_;
  Desk desk_;
  std::optional<Drain> drain_;
  std::map<config::NodeId, Instant> notices_;  ///< By sender. It stands aside while there are any.
  std::function<void()> on_drained_;
  bool has_had_site_ = false;
  std::uint64_t refused_connections_ = 0;
  std::uint64_t refused_for_room_ = 0;   // whatever their source
  std::optional<Instant> last_refusal_;  // of those
  std::optional<std::pair<admission::SourceId, Instant>> last_crowded_out_;
  std::uint64_t bans_ = 0;
  Instant next_ban_told_;
  Ticker ticker_;
  Timer ticket_rotation_;
};

}  // namespace seawall::gateway
