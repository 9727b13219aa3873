// Three origins and a controller in one process: each a node with its own loop, over loopback UDP. Two
// origins keep their ledgers on this machine's disk, so every majority waits for a real sync.
#pragma once

#include <future>
#include <thread>

#include "ledger/ledger.hpp"
#include "tests/ledger/lone_controller.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::bench {

constexpr int kOrigins = 3;

inline ledger::KeyedRequest payment(const std::string& key) {
  return {"api", key, "", "token", "POST", "/charges", key};
}

using AnswerFor = std::string (*)(const std::string& key);

struct Load {
  std::string prefix;
  double rps = 0;
  std::uint64_t count = 0;
  AnswerFor answer_for = nullptr;
  /// With it, a request is held back while so many are open, and `rps` is only a ceiling.
  std::uint64_t most_open = UINT64_MAX;
};

struct Result {
  std::vector<float> waits_ms;
  std::vector<std::uint64_t> refused;
  double seconds = 0;
  double loop_cpu_s = 0;
};

class Gateway {
 public:
  explicit Gateway(const node::Directories& directories);
  ~Gateway() { node.stop(); }

  /// Open loop: a request's wait counts from when it was due. Its key is the prefix and its number.
  std::future<Result> offer(const Load& load);
  /// Offers no more than it has so far.
  void end_load();
  ledger::Decision retry(const std::string& key);

  node::Node node;

 private:
  void send(std::uint64_t number, Instant due);
  void finish_if_done();

  ledger::Ledger ledger_;
  std::optional<Ticker> ticker_;
  Load load_;
  std::uint64_t sent_ = 0;
  Instant start_;
  Result result_;
  std::optional<std::promise<Result>> done_;
  std::jthread thread_;
};

class Testbed {
 public:
  static constexpr Duration kAnswerRetention = 5min;

  /// The third origin and the controller keep their ledgers in memory. With `second_disk`, the second gateway
  /// keeps its own in that folder.
  explicit Testbed(int width, const Path& second_disk = {});

  Gateway& gateway(int index) { return *gateways_.at(index); }
  void start(int index, bool with_empty_disk = false);
  void kill(int index) { gateways_.at(index).reset(); }
  /// Takes a gateway or an origin out of every node's mesh.toml, or puts it back, and reloads those that run.
  void set_listed(std::string_view name, bool listed);
  void set_retired(std::string_view origin, bool retired);
  /// Waits until so many are voting, and nothing is being copied.
  void await_rest(int voters, Duration limit);

  /// Stops every node. The voters stay as they were, since the controller goes first.
  void stop_all();
  void start_all();
  [[nodiscard]] node::Directories directories(int index) const;

 private:
  struct Controller : ledger::LoneController {
    using LoneController::LoneController;
    ~Controller() { node.stop(); }

    std::jthread thread{[this] { node.run(); }};
  };

  int width_;
  test::LoopbackMesh files_;
  TempDirectory memory_{"/dev/shm"};
  std::optional<TempDirectory> second_disk_;
  std::string description_;
  std::optional<Controller> controller_;
  std::vector<std::unique_ptr<Gateway>> gateways_;
};

/// Stores so many keys, and then changes the voters in every way while requests go on.
void measure_upkeep(std::uint64_t stored_keys, double rps, int width, const Path& second_disk);

}  // namespace seawall::bench
