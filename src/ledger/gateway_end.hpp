// A gateway's whole part in the ledger: an Owner on the node's loop, beside the Station that holds its voter.
#pragma once

#include "ledger/availability.hpp"
#include "ledger/chain.hpp"
#include "ledger/inquiries.hpp"
#include "ledger/key_editions.hpp"
#include "ledger/key_owners.hpp"
#include "ledger/surveys.hpp"
#include "ledger/unsent.hpp"
#include "ledger/verdict.hpp"

namespace seawall::ledger {

using Findings = std::map<Key, Finding>;

class GatewayEnd {
 public:
  using OnVerdict = std::function<void(Verdict, Finding)>;

  GatewayEnd(node::Node& node, ReadStatus read_status, ReadRedirect read_redirect);

  /// The same as the Owner's, except that they send what they queue. Only claim() counts toward the metrics.
  void claim(const KeyedRequest& request, OnVerdict on_verdict);
  void look_up_all(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings);
  /// Gives for each key the finding of the last request that followed its redirects, or else its own.
  void look_up_latest(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings);
  /// Encrypts the answer, if the state is answered.
  void settle(const Ticket& ticket, State state, std::string_view answer = {});
  /// Gives a key's open attempts the outcome that an operator has found.
  void resolve(const Attempts& attempts, State state, std::string_view answer = {});
  void survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result);

  void mark_sent(const Ticket& ticket) { unsent_.remove(ticket.attempt); }
  /// A key that it has made from text is in the ledger, which proves its secret.
  void note_found_key() { editions_.note_found_key(); }
  void resign() { station_.resign(); }

  [[nodiscard]] const Owner& owner() const { return owner_; }
  [[nodiscard]] const Keyring& keyring() const { return keyring_; }
  [[nodiscard]] bool doubts_secret() const { return editions_.is_in_doubt(); }
  [[nodiscard]] bool available() const {
    return availability_.available() && editions_.objection().empty() && !editions_.is_in_doubt();
  }
  /// The name of a gateway that may still be sending the request of one of these.
  [[nodiscard]] std::optional<std::string> running_at(const Attempts& attempts) const;
  /// The gateways out of reach that may own one of these. Nothing tells a dead one from one that is frozen or
  /// cut off, and will still send its request. One that mesh.toml lacks may be named "unknown".
  [[nodiscard]] std::set<std::string> silent_owners(const Attempts& attempts) const;
  /// Why the key must not be freed for that reason, unless those gateways are known to have stopped. Or
  /// empty.
  [[nodiscard]] std::string who_may_send(const Attempts& attempts,
                                         const std::set<std::string>& stopped) const;
  /// Empty if the mesh has no such origin any more.
  [[nodiscard]] std::string name_of(OriginId origin) const;

 private:
  struct Case {
    Attempt attempt;
    std::string note;
    Instant start;
    OnVerdict on_verdict;
    const KeyEditions::Edition* edition = nullptr;
    bool is_repeatable = false;
    bool asked_again = false;
    std::vector<Attempt> redirects;
    Owner::Answers answers = Owner::Answers::of_any_voter;
    std::vector<std::string> earlier_bindings;
    Walk walk;
    bool may_seek_challenge = false;

    /// The rival's binding if this request would once have had it, and otherwise its own.
    [[nodiscard]] std::string_view binding_beside(const Attempt* rival) const;
  };

  void try_claim(Case claim);
  void weigh(Case claim, Finding finding);
  Move walk_on(Walk& walk, Verdict verdict, const Finding& finding, bool is_running) const;
  [[nodiscard]] std::optional<std::string> stored_answer(const Finding& finding) const;
  [[nodiscard]] std::optional<int> stored_status(const Finding& finding) const;
  void look_for_follower(Case claim, Attempts rivals, bool is_readable);
  void follow_redirect(Case claim, const Attempts& rivals);
  void repeat(Case claim, Finding finding);
  void conclude(const Case& claim, Verdict verdict, Finding finding);
  void configure();
  void check_reload() const;
  void check_secret();
  void seek_evidence(const KeyedRequest& request);
  [[nodiscard]] bool reaches_most_seats() const;
  void follow_roster();
  void receive(NodeId from, const Envelope& envelope);
  [[nodiscard]] size_t lost_outcomes() const;
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  ReadStatus read_status_;
  ReadRedirect read_redirect_;
  Keyring keyring_;
  KeyEditions editions_{keyring_.fingerprint()};
  Station station_;
  Unsent unsent_;
  Owner owner_;
  Availability availability_{owner_};
  Inquiries inquiries_;
  KeyOwners owners_{node_, station_};
  Surveys surveys_{station_};
  Batcher flush_;
  Ticker ticker_;
  Lifetime lifetime_;

  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  Duration claim_time_{};  ///< Summed over the claims that won.
};

}  // namespace seawall::ledger
