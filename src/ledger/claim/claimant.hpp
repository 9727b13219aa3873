// An Owner on one lane of the mesh, with all that turns a request into a verdict. Each shard has one, which
// talks to the voters directly, and so has the supervisor, for the operator's questions.
#pragma once

#include "base/loop.hpp"
#include "config/mesh_config.hpp"
#include "ledger/claim/claim.hpp"
#include "ledger/claim/inquiries.hpp"
#include "ledger/claim/leftovers.hpp"
#include "ledger/claim/renewals.hpp"
#include "ledger/claim/slack.hpp"
#include "ledger/claim/unsent.hpp"
#include "ledger/claim/verdict.hpp"
#include "ledger/keys/chain.hpp"
#include "ledger/keys/key_editions.hpp"
#include "ledger/membership/roster.hpp"

namespace seawall::ledger {

class Claimant : public std::enable_shared_from_this<Claimant> {
 public:
  /// Of stored answers.
  struct Readers {
    ReadStatus status;
    ReadRedirect redirect;
  };

  /// `config` must outlive it. Its maker passes on what arrives on the lane, and calls tick(). `owners` is
  /// how many share its gateway's load.
  Claimant(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, const Path& runtime,
           const Keyring& keyring, Readers readers, std::optional<ipc::ShardId> shard = {},
           size_t owners = 1);

  /// Call it when the config has changed.
  void configure();
  void follow(const Roster& roster);
  void follow(const Briefing& briefing);
  void receive(const mesh::Peer& from, const Envelope& envelope);
  /// Every kOwnerTick, unless it is idle.
  void tick(Instant now);
  [[nodiscard]] bool is_idle() const {
    return owner_.is_idle() && inquiries_.is_idle() && !leftovers_.awaits_delivery();
  }
  /// Called when it may have ceased to be idle.
  std::function<void()> on_work = [] {};

  /// In its present scope alone. Calls back exactly once, within a few seconds and never before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// Calls back as claim() does, with Verdict::unavailable.
  void refuse(std::function<void(Decision)> on_decision);
  /// It waits for a majority, even if one voter has an answer.
  void look_up(const Key& key, Owner::OnFinding on_finding);
  /// A finished attempt for Claim::keep(), which is not stored yet.
  Attempt new_record(const Key& key);
  /// Encrypts the answer, if the state is answered.
  void settle(const Ticket& ticket, State state, std::string_view answer = {},
              std::optional<std::uint64_t> source = {});
  void mark_sent(const Ticket& ticket) { unsent_.remove(ticket.attempt); }
  void mark_unsent(const Ticket& ticket) { unsent_.add(ticket.attempt); }
  /// This process is about to end, so the next must be able to deliver its updates.
  void leave_updates();
  /// Call it after using owner() directly.
  void flush_soon() { flush_.request(); }
  void flush_now();

  Owner& owner() { return owner_; }
  Renewals& renewals() { return renewals_; }
  KeyEditions& editions() { return editions_; }
  LiveOwners& live_owners() { return live_owners_; }
  Inquiries& inquiries() { return inquiries_; }
  [[nodiscard]] const config::MeshConfig& config() const { return config_; }
  [[nodiscard]] Duration retention() const { return std::max(config_.ledger.retention, rosters_retention_); }
  [[nodiscard]] const Keyring& keyring() const { return keyring_; }
  [[nodiscard]] std::optional<int> stored_status(const Finding& finding) const;
  /// The name of a gateway that may still be sending the request of one of these.
  [[nodiscard]] std::optional<std::string> running_at(const Attempts& attempts) const;
  /// What has happened since the last call.
  Tally take_tally();

 private:
  struct Case {
    Attempt attempt;
    std::string note;
    Instant start;
    std::function<void(Decision)> on_decision;
    const KeyEditions::Edition* edition = nullptr;
    bool is_repeatable = false;
    std::vector<Attempt> settled_rivals;  ///< By their owners' word.
    std::vector<Attempt> redirects;
    Owner::Answers answers = Owner::Answers::of_any_voter;
    std::vector<std::string> earlier_bindings;
    Walk walk;
    bool may_seek_challenge = false;
    std::shared_ptr<Holds> holds;
    std::optional<Rivals> rivals;
    bool extends_chain = false;

    /// The rival's binding if this request would once have had it, and otherwise its own.
    [[nodiscard]] std::string_view binding_beside(const Attempt* rival) const;
  };

  void try_claim(Case claim);
  void note_rivals(Case& claim, const Attempts& attempts) const;
  void weigh(Case claim, Finding finding);
  void ask_owner(Case claim, const Attempt& rival);
  [[nodiscard]] bool needs_majority(Verdict verdict, const Finding& finding) const;
  Move walk_on(Walk& walk, Verdict verdict, const Finding& finding, bool is_running) const;
  [[nodiscard]] std::optional<std::string> stored_answer(const Finding& finding) const;
  void look_for_follower(Case claim, Attempts rivals, std::optional<int> status);
  void follow_redirect(Case claim, const Attempts& rivals);
  [[nodiscard]] bool has_new_rival(const Case& repeat, const Attempts& rivals) const;
  void repeat(Case claim, Finding finding);
  std::vector<Attempt> records_of_chain(std::vector<Attempt> redirects, const Attempt& follower);
  void decide_once_stored(const std::vector<Attempt>& records, Decision decision,
                          std::function<void(Decision)> on_decision);
  void conclude(const Case& claim, Verdict verdict, Finding finding);
  void seek_evidence(const KeyedRequest& request);
  [[nodiscard]] bool reaches_most_seats() const;
  void mark_use(const Ticket& ticket);
  void renew_claims();
  void survey_slack();
  bool may_send(NodeId voter);

  Loop& loop_;
  const mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  ReadStatus read_status_;
  ReadRedirect read_redirect_;
  std::uint64_t run_;
  Keyring keyring_;
  KeyEditions editions_{keyring_.fingerprint()};
  Seats seats_{Roster()};
  Duration rosters_retention_{};
  Courier courier_;
  LiveOwners live_owners_;
  Unsent unsent_;
  Leftovers leftovers_;
  Owner owner_;
  Inquiries inquiries_;
  Batcher flush_;
  Slack slack_;
  /// It only asks for a flush, since one of its own would give every other voter a batch too.
  Timer held_batches_{loop_, [this](Instant) { flush_.request(); }};
  Renewals renewals_;
  Ticker renewal_ticker_{loop_, kRenewalPeriod, [this](Instant) { renew_claims(); }};

  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  std::map<std::uint64_t, std::uint64_t> long_answer_bytes_;  ///< By source, since the last tally.
  std::uint64_t answers_over_share_ = 0;
  std::uint64_t records_ = 0;
  std::vector<std::uint64_t> heavy_sources_;
  Duration claim_time_{};
  bool has_found_key_ = false;
  Lifetime lifetime_;
};

}  // namespace seawall::ledger
