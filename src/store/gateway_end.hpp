// A gateway's part in the store: it keeps the highest mark that a leader has sent it, and tells any
// controller what its disk has. See witnesses.hpp.
#pragma once

#include "base/thread_pool.hpp"
#include "node/node.hpp"
#include "store/witnesses.hpp"

namespace seawall::store {

class GatewayEnd {
 public:
  explicit GatewayEnd(node::Node& node);

 private:
  struct Question {
    config::NodeId from;
    std::int64_t asked_ns = 0;
  };

  void receive(const mesh::Peer& from, ByteView payload);
  void save();
  void answer(Question question);

  mesh::Mesh& mesh_;
  Path file_;
  std::uint64_t authority_;
  Mark saved_;
  Mark kept_;
  Question brought_newest_;
  bool is_saving_ = false;
  bool is_failing_ = false;
  ThreadPool thread_;
};

}  // namespace seawall::store
