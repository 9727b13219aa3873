// The connections on which a gateway's requests may lie unread, kept for a run that starts after the kernel
// has forgotten them.
#pragma once

#include <map>
#include <memory>

#include "base/address.hpp"
#include "base/state_file.hpp"

namespace seawall::proxy {

class OrphanFile {
 public:
  /// This end, and the application's.
  using Connection = std::pair<Endpoint, Endpoint>;
  /// With the earliest time at which the kernel may give each up.
  using Connections = std::map<Connection, Instant>;

  /// After a reboot, all their times have passed.
  static Connections read(const Path& file);

  OrphanFile(Loop& loop, Path file);

  /// Does not wait for the disk.
  void save(std::shared_ptr<const Connections> connections);

 private:
  StateFile file_;
  std::shared_ptr<const Connections> saved_;
};

}  // namespace seawall::proxy
