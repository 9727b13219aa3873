// The payments application at one origin. It logs every request that reaches it and removes no duplicates,
// so whatever the mesh repeats, reorders or lets through too fast is in the history.
#pragma once

#include <list>
#include <queue>

#include "base/random.hpp"
#include "lab/history/recorder.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/http_reader.hpp"
#include "lab/traffic/poller.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

class Application final : private Poller::Watcher {
 public:
  /// Listens at once, beside any others on that port. Destroying it closes every connection.
  Application(Poller& poller, const scenario::Scenario& scenario, int origin, OriginStage stage,
              Random random, history::Recorder& recorder);
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;
  ~Application();

  void set_service_time(scenario::Spread service_ms) { settings_.service_ms = service_ms; }
  /// Records what it has received, sends the answers that are due, and returns when the next one is.
  Instant tick(Instant now);

 private:
  class Connection;
  using Due = std::pair<Instant, Connection*>;

  void on_ready(bool ended) override;
  /// Makes a receipt, and returns its answer, as HTTP/1.1 text, and when that is due.
  std::pair<Instant, std::string> serve(const HttpMessage& request, int gateway);

  Poller& poller_;
  scenario::Origins settings_;
  scenario::Spread response_bytes_;
  bool has_ipv6_;
  int origin_;
  OriginStage stage_;
  Random random_;
  Random nonces_{secret_number()};
  history::Recorder& recorder_;
  std::vector<history::Record> receipts_;  // not yet recorded
  UniqueFd listener_;
  std::list<Connection> connections_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> working_;
};

}  // namespace seawall::lab::traffic
