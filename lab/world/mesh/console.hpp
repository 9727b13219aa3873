// The operator's seat: runs `seawall` commands on the backhaul, as the user `admin`, without waiting for
// them.
#pragma once

#include <list>

#include "lab/world/host/host.hpp"

namespace seawall::lab::world {

class Console {
 public:
  using Done = std::function<void(const Finished& finished)>;

  /// The host must outlive this.
  Console(const Host& host, Path program) : host_(host), program_(std::move(program)) {}

  /// The command and its outcome go to the lab's log.
  void run(std::vector<std::string> arguments, Done done = {});
  /// Calls back for the commands that have finished.
  void poll();
  [[nodiscard]] bool is_idle() const { return running_.empty(); }

 private:
  struct Running {
    std::string text;
    Path output;
    Process process;
    Done done;
  };

  const Host& host_;
  Path program_;
  std::list<Running> running_;
  int started_ = 0;
};

/// What lets `seawall` find the mesh, as that user or node.
std::vector<std::string> operator_environment(const std::string& name = "admin");

}  // namespace seawall::lab::world
