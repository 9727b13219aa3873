// Child processes. Arguments are passed as a list and never through a shell.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/files.hpp"

namespace seawall {

struct Command {
  std::vector<std::string> arguments;    ///< The first is the program, looked up in PATH and /usr/sbin.
  std::vector<std::string> environment;  ///< KEY=VALUE entries, on top of this process's own.
  std::optional<Path> output;            ///< A file that stdout and stderr are appended to.
  int parent_death_signal = SIGKILL;     ///< Sent when the starting thread ends; 0 for none.
  std::function<void()> before_exec;     ///< Runs in the child, which shares this memory: only system calls.
};

/// A running child, which is killed and reaped when this goes. It starts with SIGHUP and SIGUSR2 ignored.
class Process {
 public:
  /// Throws if the program cannot be found.
  explicit Process(const Command& command);
  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  /// The exit code, or 128 plus the signal that ended it; nothing while it runs.
  std::optional<int> poll();
  int wait();
  /// Leaves the child running for good.
  void detach() { pid_ = -1; }

 private:
  std::optional<int> reap(int flags);

  pid_t pid_ = -1;
  std::optional<int> exit_code_;
};

/// For good, and for the calling thread alone.
void drop_capabilities();

struct Finished {
  int exit_code = 0;
  std::string output;  ///< stdout and stderr together
};

/// Runs a command to its end.
Finished run(Command command);

/// Runs a command to its end and returns its output. Throws, quoting that output, unless it exits with 0.
std::string run_checked(const Command& command);

/// While they are held, the signals that a daemon handles wait, also across an exec. Threads inherit this.
void hold_signals(bool held);

/// Runs `program` in this process, with its arguments, its standard streams and these descriptors. Returns
/// only by throwing.
[[noreturn]] void replace_process(const Path& program, const std::vector<int>& kept);

}  // namespace seawall
