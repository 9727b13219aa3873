// An Owner on one lane of the mesh, with all that turns a request into a verdict. Each shard has one, which
// talks to the voters directly, and so has the supervisor, for the operator's questions.
#pragma once

#include "base/loop.hpp"
#include "config/mesh_config.hpp"
#include "ledger/claim.hpp"
#include "ledger/inquiries.hpp"
#include "ledger/unsent.hpp"
#include "ledger/verdict.hpp"

namespace seawall::node {
struct Directories;
}

namespace seawall::ledger {

class Claimant : public std::enable_shared_from_this<Claimant> {
 public:
  /// `config` must outlive it. Its maker passes on what arrives on the lane, and calls tick(). `owners` is
  /// how many share its gateway's load.
  Claimant(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config,
           const node::Directories& directories, std::optional<ipc::ShardId> shard = {}, size_t owners = 1);

  void follow(const Roster& roster);
  void receive(const mesh::Peer& from, const Envelope& envelope);
  /// Every kOwnerTick, unless it is idle.
  void tick(Instant now);
  [[nodiscard]] bool is_idle() const { return owner_.is_idle() && inquiries_.is_idle(); }
  /// Called when it may have ceased to be idle.
  std::function<void()> on_work = [] {};

  /// Calls back exactly once, within a few seconds and never before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  void look_up(const Key& key, Owner::OnFinding on_finding);
  /// Encrypts the answer, if the state is answered.
  void settle(const Ticket& ticket, State state, std::string_view answer = {});
  void mark_sent(const Ticket& ticket) { unsent_.remove(ticket.attempt); }
  /// Call it after using owner() directly.
  void flush_soon() { flush_.request(); }

  Owner& owner() { return owner_; }
  LiveOwners& live_owners() { return live_owners_; }
  [[nodiscard]] const Keyring& keyring() const { return keyring_; }
  /// The name of a gateway that may still be sending the request of one of these.
  [[nodiscard]] std::optional<std::string> running_at(const Attempts& attempts) const;
  /// Empty if the mesh has no such origin any more.
  [[nodiscard]] std::string name_of(OriginId origin) const;
  /// The counts since the last call.
  Tally take_tally();

 private:
  struct Case {
    Attempt attempt;
    std::string note;
    Instant start;
    std::function<void(Decision)> on_decision;
    bool is_repeatable = false;
    bool asked_again = false;
  };

  void claim_one(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  void try_claim(Case claim);
  void weigh(Case claim, Finding finding);
  void repeat(Case claim, Finding finding);
  void conclude(const Case& claim, Verdict verdict, Finding finding);

  const config::MeshConfig& config_;
  std::uint64_t run_;
  OriginId origin_;
  Keyring keyring_;
  Courier courier_;
  LiveOwners live_owners_;
  Unsent unsent_;
  Owner owner_;
  Inquiries inquiries_;
  Batcher flush_;

  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  Duration claim_time_{};
};

}  // namespace seawall::ledger
