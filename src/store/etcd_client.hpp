// etcd's JSON API. It blocks, so the store uses it from worker threads.
#pragma once

#include "base/files.hpp"
#include "base/time.hpp"
#include "http/api.hpp"
#include "store/epoch.hpp"
#include "store/store.hpp"

namespace seawall::store {

using MemberId = Tagged<struct MemberIdTag, std::uint64_t>;

struct MemberStatus {
  MemberId id;
  MemberId leader;  ///< Zero while there is none.
  std::uint64_t revision = 0;
  LogPosition committed;  ///< It covers every write that this member has confirmed.
  bool is_learner = false;
  /// The store passed the quota that earlier releases set, and takes no writes until that alarm is cleared.
  bool is_full = false;
};

struct EtcdMember {
  MemberId id;
  std::string controller;
  bool is_learner = false;
};

/// The first key after all that start with `prefix`. etcd takes "\0" for the end of all keys.
std::string end_of(std::string prefix);

/// Every call throws Error if etcd refuses it or does not answer.
class EtcdClient {
 public:
  explicit EtcdClient(Path socket) : socket_(std::move(socket)) {}

  /// etcd gives no status while it commits to its database, which takes up to three syncs. The default is the
  /// longest that the other members wait for a silent leader.
  [[nodiscard]] MemberStatus status(Duration timeout = 3s) const;
  /// etcd's own quorum read, which writes nothing. It shows that etcd answers, but before 3.4.42 it can be
  /// stale.
  [[nodiscard]] std::vector<Entry> read(const std::string& prefix) const;
  /// The entries under each prefix, as of one moment after this call began. It costs an entry in etcd's log.
  [[nodiscard]] std::vector<std::vector<Entry>> read_together(const std::vector<std::string>& prefixes) const;
  /// Applies `write` if `guard` holds its value, or does not exist and that value is empty.
  [[nodiscard]] bool write_if(const Entry& guard, const Write& write) const;
  void compact(std::uint64_t revision) const;
  /// Drops old revisions, and clears the quota's alarms. The file keeps its size, and its pages are reused.
  void free_space() const;

  [[nodiscard]] std::vector<EtcdMember> members() const;
  /// Returns the members, with the new one.
  [[nodiscard]] std::vector<EtcdMember> add_learner(const std::string& controller) const;
  void add_voter(const std::string& controller) const;
  /// etcd refuses until the learner has caught up.
  void promote(MemberId member) const;
  void rename(MemberId member, const std::string& controller) const;
  void remove(MemberId member) const;

 private:
  http::Json post(const std::string& path, const http::Json& body, Duration timeout) const;

  Path socket_;
};

}  // namespace seawall::store
