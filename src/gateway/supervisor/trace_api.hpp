// GET /v1/trace: what this gateway's access log says of one request id or one idempotency key.
#pragma once

#include "base/thread_pool.hpp"
#include "node/node.hpp"

namespace seawall::gateway {

class TraceApi {
 public:
  explicit TraceApi(node::Node& node);

 private:
  void search(const http::Request& request, const http::Respond& respond);

  node::Node& node_;
  ThreadPool thread_;
};

}  // namespace seawall::gateway
