// A machine for one node: its own network stack, process tree, /run/seawall and BPF file system. Destroying
// it is a power cut. Every process on it dies, however it was started, and the kernel forgets all that it
// held.
#pragma once

#include "base/network_namespace.hpp"
#include "base/process.hpp"

namespace seawall::lab::world {

class Host {
 public:
  Host();

  [[nodiscard]] const NetworkNamespace& network() const { return network_; }
  /// The host's first process, whose namespaces are the host's.
  [[nodiscard]] pid_t init_pid() const { return init_.pid(); }

  /// All that run on it, but for the first.
  [[nodiscard]] std::vector<pid_t> processes() const;

  /// Destroy the process before the host, which cannot end while a child is unreaped.
  [[nodiscard]] Process start(Command command) const;

 private:
  NetworkNamespace network_;
  Process init_;
};

/// Equal for the processes of one host. `process` is a directory under /proc; one that is gone gives nothing.
Path process_tree_of(const Path& process);

/// Starts a command in the namespaces of another process. `process` is that one's directory under /proc.
Process start_beside(const Path& process, Command command);

}  // namespace seawall::lab::world
