// Has other nodes hold the record of this gateway's unconfirmed requests. A reboot clears the runtime
// directory, and the disk may have been full or hung, or may have been replaced.
//
// Each node begins a session by sending what it holds, and is sent nothing before that. So no run overwrites
// a copy that it has not read. Copies are sealed, since a forged one could use up the gateway's permits.
#pragma once

#include <deque>

#include "admission/cap/custody.hpp"
#include "gateway/unread.pb.h"
#include "ledger/keys/keyring.hpp"
#include "node/node.hpp"
#include "proxy/unconfirmed/requests.hpp"

namespace seawall::gateway {

class UnreadCopies {
 public:
  /// Gives `unconfirmed_requests` permits for the previous runs' requests: at once by this host's files, and
  /// again whenever a copy from before a reboot arrives.
  UnreadCopies(node::Node& node, admission::Custody& custody,
               proxy::UnconfirmedRequests& unconfirmed_requests);
  UnreadCopies(const UnreadCopies&) = delete;
  UnreadCopies& operator=(const UnreadCopies&) = delete;
  ~UnreadCopies();

 private:
  struct Copy {
    std::uint64_t revision = 0;  ///< Zero for an empty record.
    int requests = 0;
    int replaced = 0;  ///< The number that its holder has until this one arrives.
  };

  void hear(const mesh::Peer& from, ByteView sealed);
  void hear_of_predecessor(const mesh::Peer& from, ByteView message);
  void note(const proxy::Orphans::Connections& connections);
  void tell(Instant now);
  /// As many as `count`. The files and the copies speak of the same requests, so they share their permits.
  std::vector<proxy::SharedPermit> permits_for(size_t count);

  node::Node& node_;
  admission::Custody& custody_;
  proxy::UnconfirmedRequests& unconfirmed_requests_;
  ledger::Keyring keyring_;
  /// The last runs that ended with nothing unread. A holder that was cut off may still have their records.
  std::deque<std::uint64_t> settled_runs_;
  Path settled_file_;
  UnreadRecord record_;
  std::uint64_t revision_ = 1;  // of record_
  /// What each node was last sent in its present session.
  std::map<config::NodeId, std::optional<Copy>> sent_;
  std::set<std::string> honoured_;
  std::map<std::uint64_t, size_t> adopted_;  // by the run that left them
  std::vector<std::weak_ptr<void>> inherited_;
  Ticker telling_;
  Lifetime lifetime_;
};

}  // namespace seawall::gateway
