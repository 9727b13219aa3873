// A client that one gateway's `client_ca` revokes is refused by all. Gateways tell each other which lists
// their files hold, and fetch those that they lack. A list counts until no gateway's file has it.
#pragma once

#include "base/thread_pool.hpp"
#include "gateway/revocation_lists.pb.h"
#include "gateway/supervisor/setup.hpp"

namespace seawall::gateway {

class RevocationLists {
 public:
  /// `on_change` is called when other gateways have changed what added_to() gives.
  RevocationLists(node::Node& node, const LoadedSetup& loaded, std::function<void()> on_change);

  /// For each new setup.
  void take_up(const LoadedSetup& loaded);
  /// With the lists that only other gateways have.
  [[nodiscard]] proxy::wire::Setup added_to(proxy::wire::Setup setup) const;

 private:
  using Digests = std::map<std::string, std::string>;  // by service

  void hear(config::NodeId from, const wire::RevocationLists& message);
  void take_pem(std::string pem);
  void send(config::NodeId to, const wire::RevocationLists& message);
  /// Forgets the lists that nobody has. Returns whether `foreign_` changed.
  bool review();

  node::Node& node_;
  std::function<void()> on_change_;
  wire::RevocationLists own_;
  std::map<config::NodeId, Digests> said_;      // by this gateway too
  std::map<config::NodeId, Digests> in_force_;  // the last of each for which all lists have come
  std::map<std::string, std::string> pems_;     // by digest
  std::set<Digests::value_type> foreign_;
  ThreadPool reader_;
};

}  // namespace seawall::gateway
