// The connections on which a gateway's requests may lie unread, kept for a run that starts after the kernel
// has forgotten them.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/thread_pool.hpp"

namespace seawall::proxy {

class OrphanFile {
 public:
  /// This end, and the application's.
  using Connection = std::pair<Endpoint, Endpoint>;
  /// With the earliest time at which the kernel may give each up.
  using Connections = std::map<Connection, Instant>;

  /// After a reboot, all their times have passed.
  static Connections read(const Path& file);

  /// Asks `list` four times a second. No request waits for the disk.
  OrphanFile(Loop& loop, Path file, std::function<Connections(Instant)> list);

 private:
  void save(Instant now);

  Path file_;
  std::function<Connections(Instant)> list_;
  Connections saved_;
  bool is_saving_ = false;
  bool has_failed_ = false;
  ThreadPool disk_;
  Ticker saving_;
};

}  // namespace seawall::proxy
