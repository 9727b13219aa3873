// How etcd is configured and started.
#pragma once

#include "base/process.hpp"

namespace seawall::store {

enum class Start : std::uint8_t {
  alone,    ///< From its disk, which may be empty, as the only member.
  joining,  ///< As a member that has just been added.
};

struct EtcdLaunch {
  std::string mesh;
  std::string self;
  std::vector<std::string> cluster;  ///< The controllers, with `self`.
  Start start;
  Path data;
  Path sockets;
};

/// Writes etcd's settings into the folder of sockets, and returns the command that runs it there.
Command prepare_etcd(const EtcdLaunch& launch);

}  // namespace seawall::store
