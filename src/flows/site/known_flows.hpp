// The flows that a site can recognise: the directory, and those whose cookie it has just checked. It keeps
// the filter's table in step with both.
//
// This is all that the main thread and the forwarding threads share. The main thread alone changes the
// directory and the roster, and holds lock() while it does.
#pragma once

#include <deque>

#include "base/read_mostly_mutex.hpp"
#include "flows/site/roster.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class KnownFlows {
 public:
  struct Owner {
    Claim claim;
    NodeId gateway;
    Fate fate = Fate::unknown;
    bool is_provisional = false;  ///< It is of the latest handshake here, and not yet published.
  };
  using Owners = absl::InlinedVector<Owner, 2>;
  struct Beginning {
    Owner owner;
    bool is_recorded = false;  ///< False if there is no room.
  };

  KnownFlows(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge, size_t threads);

  // For the forwarding threads, which pass their own number.

  /// The nearest claim comes first.
  [[nodiscard]] Owners find(size_t thread, const packet::Flow& flow, std::uint32_t acknowledgement);
  [[nodiscard]] bool may_answer(size_t thread, const packet::Flow& flow);
  /// Records a flow by its cookie, unless no run signed that but `disowner`.
  std::optional<Beginning> begin(const packet::TcpPacket& first, RunId disowner, Instant now);
  /// A refused handshake is never published, and would keep its entry for as long as a silent one.
  void note_reset(size_t thread, const packet::Flow& flow, std::uint32_t cookie);
  void set_window(const packet::Flow& flow, Position position) { edge_.set_window(flow, position); }

  // For the main thread, which may read the first two without the lock.

  Directory& directory() { return directory_; }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  Roster& roster() { return roster_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] std::unique_lock<ReadMostlyMutex> lock() const { return std::unique_lock(mutex_); }

  // These need the lock.

  /// Brings the filter's keys and doors, and what the threads know of each run, up to date.
  void refresh(Instant now);
  void tick(Instant now);
  [[nodiscard]] bool contains(const packet::Flow& flow) const;
  [[nodiscard]] size_t provisional_count() const { return provisional_.size(); }
  [[nodiscard]] std::uint64_t table_full_count() const { return table_full_; }

 private:
  struct Expiry {
    Instant due;
    packet::Flow flow;
    std::uint32_t cookie = 0;
    int renewals = 0;
  };

  [[nodiscard]] Owner owner_of(const Claim& claim) const;
  bool record(const packet::Flow& flow, const Claim& claim, Instant now);
  void follow(const packet::Flow& flow, const Claim& claim, bool added);
  void admit(const packet::Flow& flow);
  void drop_provisional(const packet::Flow& flow, std::uint32_t cookie);
  void expire(Expiry expiry, Instant now);
  void make_room();

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Edge& edge_;
  mutable ReadMostlyMutex mutex_;
  Directory directory_;
  Roster roster_;
  // Flows whose cookie this site checked, until their gateway's word arrives.
  absl::flat_hash_map<packet::Flow, Claim> provisional_;
  std::deque<Expiry> expiries_;
  std::vector<packet::Flow> left_out_;  // of the filter's table, which was full
  std::uint64_t table_full_ = 0;
  // Copies, since the threads may look at neither the main lane nor the config.
  absl::flat_hash_map<RunId, Fate> fates_;
  std::vector<Endpoint> services_;
  std::vector<Prefix> prefixes_;
};

}  // namespace seawall::flows
