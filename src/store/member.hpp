// This controller's etcd member: starts it when that is safe (see entrance.hpp), and watches it.
#pragma once

#include <set>

#include "base/process.hpp"
#include "base/thread_pool.hpp"
#include "node/node.hpp"
#include "store/bridge.hpp"
#include "store/disk.hpp"
#include "store/entrance.hpp"
#include "store/etcd_client.hpp"
#include "store/etcd_command.hpp"
#include "store/founding.hpp"
#include "store/pulse.hpp"
#include "store/witnesses.hpp"

namespace seawall::store {

/// Whether to take this controller's disk as the whole store. It may lack writes that were committed.
enum class Force : bool { no, yes };

class Member {
 public:
  Member(node::Node& node, Force force);

  [[nodiscard]] EtcdClient client() const { return client_of(node_.self().name); }
  /// What etcd last said, while it is a voter that knows a leader.
  [[nodiscard]] const std::optional<MemberStatus>& serving_status() const { return status_; }
  /// The controller whose member leads.
  [[nodiscard]] std::optional<config::NodeId> leader() const;
  /// Whether it serves, and enough controllers have joined for a write to be safe.
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool leads_etcd() const { return status_ && status_->leader == status_->id; }
  /// Whether another controller has begun to copy the store.
  [[nodiscard]] bool has_joiner() const;
  [[nodiscard]] Epoch epoch() const { return own_.promised; }
  /// The highest term that a gateway has witnessed, or in which a controller led before it joined. Zero if
  /// this store has been replaced, as it must not outbid its successor.
  [[nodiscard]] Term witnessed_term() const {
    return witnesses_.newest_epoch() > epoch() ? Term{} : std::max(witnesses_.highest_term(), joiners_term_);
  }
  /// Has the gateways witness a write that was sent at `began`, and has committed.
  void witness(Mark mark, WriteKind kind, Instant began, std::function<void(Proof)> done);
  /// Goes on as a controller that has lost its disk.
  void give_up_damaged_data(const std::string& key);
  void abandon_writes() { witnesses_.abandon(); }
  /// Whether enough gateways or controllers are there for a write to count.
  [[nodiscard]] bool can_confirm() const;
  [[nodiscard]] bool hears_quorum() const;
  /// Whether it waits for an absent controller, which alone has the last writes.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  /// One word for the operator.
  [[nodiscard]] std::string_view describe() const;

 private:
  struct Heard {
    Standing standing;
    Instant at;
  };
  /// What one look at a running member found.
  struct Inspection {
    std::optional<MemberStatus> status;
    std::vector<EtcdMember> members;
    std::optional<Extent> disk;
    std::optional<std::string> damaged_key;
    bool has_vote = false;
    bool was_removed = false;
  };

  [[nodiscard]] EtcdClient client_of(const std::string& controller) const;
  [[nodiscard]] std::vector<Standing> standings(Instant now) const;
  [[nodiscard]] Founding::View founding_view(Instant now) const;
  [[nodiscard]] std::optional<EtcdClient> serving_peer(Instant now) const;
  void receive(const mesh::Peer& from, ByteView payload);
  void send_beacons();
  void ask_gateways(Instant now);
  void follow_absences(Instant now);
  [[nodiscard]] bool has_room() const;
  void fall_silent();
  void step(Instant now);
  void advance(Instant now);
  void watch_etcd(Instant now);
  [[nodiscard]] Epoch latest_epoch() const;
  [[nodiscard]] Epoch next_epoch(bool founds) const;
  void promise(Epoch epoch);
  void enter(Instant now);
  void resume(Instant now);
  void rejoin(const EtcdClient& peer);
  void join(const std::vector<EtcdMember>& members);
  void tend_members(Instant now);
  /// One job at a time. `done` is dropped if etcd is stopped meanwhile.
  template <class Work, class Done>
  void run(Work work, Done done);
  void attempt(const std::function<void()>& action);
  void probe(Instant now);
  void inspect(Instant now);
  void adopt(Inspection inspection);
  void start_etcd(const std::vector<std::string>& cluster, Start start);
  void stop_etcd();

  node::Node& node_;
  Disk disk_;
  Path sockets_;
  ThreadPool thread_;  // declared first, so that a call in progress fails fast once what follows is gone
  ThreadPool prober_;
  Bridge bridge_;
  std::optional<Process> etcd_;
  Pulse pulse_;
  Standing own_;
  std::optional<MemberStatus> status_;
  std::optional<MemberId> joined_as_;
  std::vector<EtcdMember> members_;
  std::map<config::NodeId, Heard> heard_;
  Witnesses witnesses_;
  Founding founding_;
  Term joiners_term_;
  std::set<config::NodeId> absent_;
  bool awaits_joiners_ = false;  // to the epoch that it started
  bool is_outdated_ = false;
  Instant last_unstalled_;
  Instant next_probe_;
  Instant hung_from_ = Instant::max();  // unless a probe is answered by then
  Instant next_step_;
  Instant next_tending_;
  Instant force_until_;
  Instant resume_by_;
  bool awaits_room_ = false;  ///< Its silence ends as soon as its disk has some.
  Instant silent_until_;
  std::uint64_t stops_ = 0;
  bool is_busy_ = false;
  Ticker ticker_;
};

}  // namespace seawall::store
