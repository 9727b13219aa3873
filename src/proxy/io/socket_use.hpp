// What SocketMemory knows of a stream. It is a part of the stream, so that no request looks it up.
#pragma once

#include <boost/intrusive/list_hook.hpp>

#include "base/address.hpp"

namespace seawall::proxy {

class SocketUse
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  friend class SocketMemory;

  std::uint64_t route_ = 0;
  IpAddress source_;
  bool is_clients_ = false;
  bool is_resting_ = false;
  bool is_narrowed_ = false;
  std::uint8_t idle_measurements_ = 0;  // since it was found to hold bytes while idle
};

}  // namespace seawall::proxy
