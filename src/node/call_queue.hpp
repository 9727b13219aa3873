// Keeps readers of the API from using up a node's loop, which also renews leases and answers the mesh.
// Together they get at most half of its time, and take turns.
#pragma once

#include "base/loop.hpp"
#include "base/turns.hpp"
#include "http/api.hpp"

namespace seawall::node {

class CallQueue {
 public:
  CallQueue(Loop& loop, const http::Router& router);

  /// A write runs at once, while its caller is known to want it.
  void dispatch(const http::Request& request, const http::Respond& respond);

 private:
  struct Read {
    std::string user;
    http::Request request;
    http::Respond respond;
    Instant deadline;
  };

  void run(Instant now);

  const http::Router& router_;
  Turns<Read, 1024> reads_;
  Instant paid_off_;  // when the loop will have rested as long as reads have taken
  Timer next_run_;
};

}  // namespace seawall::node
