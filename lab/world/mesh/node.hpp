// One station's host and, if it is a node, the `seawall` process on it. Faults are counted, so that they can
// overlap: the process runs again only when the last one that keeps it down is undone.
#pragma once

#include <map>
#include <set>
#include <thread>

#include "lab/world/host/host.hpp"
#include "lab/world/mesh/description.hpp"
#include "lab/world/wire/wire.hpp"

namespace seawall::lab::world {

struct NodeOptions {
  Path program;  ///< `seawall`
  Path logs;
  bool preloads = false;  ///< Loads lab/preload, which shift_clock() and delay_syncs() need.
  std::vector<Settings> settings;
};

class Node {
 public:
  /// Powers the host on. The arguments must outlive this.
  Node(const Layout& layout, StationIndex station, Wire& wire, const NodeOptions& options);

  /// Starts the process, restarts one that has crashed, and finishes a drain. Returns an exit code that no
  /// fault explains.
  std::optional<int> supervise(Instant now, int& starts_left);

  /// For kill, power_off, pause, and drain and remove, which here are SIGTERM.
  void impose(scenario::Action action);
  void lift(scenario::Action action);
  void shift_clock(double seconds);
  /// Adds to the time that each sync of its disk takes.
  void delay_syncs(double seconds);
  /// Cuts a drain short, by a second SIGTERM.
  void hurry();

  /// One that is not in mesh.toml is not started.
  void set_member(bool is_member) { is_member_ = is_member; }
  /// Runs `seawall reload` on the host from then on, until it succeeds or the process is a new one.
  void reload(Instant at) { reload_at_ = at; }

  /// Copies the disk as a snapshot would, with the host frozen for that moment.
  void copy_disk(const Path& copy) const;
  /// At the next start the disk is that copy, or empty if there is none.
  void replace_disk(Path copy) { next_disk_ = std::move(copy); }

  [[nodiscard]] bool is_running() const { return process_.has_value(); }
  /// A drained process leaves in its own time, which may be after the drain was undone.
  [[nodiscard]] bool has_left() const { return !process_ && (draining_ || is_told_to_leave()); }
  [[nodiscard]] std::optional<pid_t> pid() const {
    return process_ ? std::optional(process_->pid()) : std::nullopt;
  }
  /// Null while the power is off.
  [[nodiscard]] const Host* host() const { return host_ ? &*host_ : nullptr; }
  [[nodiscard]] Path disk() const;
  [[nodiscard]] Path log() const { return options_.logs / (station_.name + ".log"); }

 private:
  void write_dials() const;
  [[nodiscard]] Path dials_file() const;
  [[nodiscard]] std::vector<CableIndex> cables() const { return layout_.cables_at(index_); }
  [[nodiscard]] bool is_under(scenario::Action action) const { return faults_.contains(action); }
  [[nodiscard]] bool is_told_to_leave() const {
    return is_under(scenario::Action::drain) || is_under(scenario::Action::remove);
  }
  void follow_reload(Instant now, int& starts_left);
  void power_on();
  void power_off();
  void start();

  const Layout& layout_;
  StationIndex index_;
  const Station& station_;
  Wire& wire_;
  const NodeOptions& options_;
  std::optional<Host> host_;
  std::jthread discarding_;
  std::optional<Process> process_;  // After the host, so that it goes first.
  std::optional<Process> reloader_;
  std::optional<Instant> reload_at_;
  bool is_member_ = true;
  std::multiset<scenario::Action> faults_;
  bool draining_ = false;
  Instant start_after_;
  std::optional<Path> next_disk_;
  Duration clock_shift_{};
  Duration sync_delay_{};
};

/// The stations on this machine.
using Fleet = std::map<StationIndex, Node>;

}  // namespace seawall::lab::world
