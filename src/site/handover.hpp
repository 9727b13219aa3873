// A planned restart or upgrade, which neither neighbours nor clients notice.
//
// The daemon starts the program that is now installed as a standby, and passes it the traffic once it has
// caught up. Then the daemon replaces itself with that program, keeping its process id and the keeper of its
// BGP sessions. The successor catches up in turn, and takes the traffic back.
#pragma once

#include "announce/announcer.hpp"
#include "base/process.hpp"
#include "node/node.hpp"

namespace seawall::site {

/// How long announcements stand for a successor to start. From then on they follow the standby's lease.
constexpr Duration kHandoverGrace = 20s;

/// A child that stays one across an exec. It is killed and reaped when this goes.
class StandbyProcess {
 public:
  StandbyProcess(const Path& program, const node::Directories& directories);
  StandbyProcess(pid_t pid, UniqueFd channel) : pid_(pid), channel_(std::move(channel)) {}
  StandbyProcess(const StandbyProcess&) = delete;
  ~StandbyProcess();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] int channel() const { return channel_.get(); }

 private:
  pid_t pid_;
  UniqueFd channel_;
};

struct Legacy {
  announce::Announcer::Legacy announcer;
  std::unique_ptr<StandbyProcess> standby;
};

/// What a predecessor left, or nothing.
Legacy take_legacy();

/// Runs `program` with this process's arguments. Returns only by throwing.
[[noreturn]] void become_successor(const Path& program, const Legacy& legacy);

}  // namespace seawall::site
