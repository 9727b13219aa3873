// A gateway's whole part in the ledger: an Owner on the node's loop, beside the Station that may hold its
// voter.
#pragma once

#include "ledger/inquiries.hpp"
#include "ledger/station.hpp"
#include "ledger/unsent.hpp"
#include "ledger/verdict.hpp"

namespace seawall::ledger {

class GatewayEnd {
 public:
  explicit GatewayEnd(node::Node& node);

  /// The same as the Owner's, except that they send what they queue. Only claim() counts toward the metrics.
  void claim(const KeyedRequest& request, std::function<void(Verdict, Finding)> on_verdict);
  void look_up(const Key& key, Owner::OnFinding on_finding);
  /// Encrypts the answer, if the state is ANSWERED.
  void settle(const Ticket& ticket, State state, std::string_view answer = {});

  void mark_sent(const Ticket& ticket) { unsent_.remove(ticket); }

  [[nodiscard]] const Owner& owner() const { return owner_; }
  [[nodiscard]] const Keyring& keyring() const { return keyring_; }
  [[nodiscard]] bool available() const { return owner_.available(); }
  /// The name of the gateway with this run, if it is still going.
  [[nodiscard]] std::optional<std::string> running_gateway(std::uint64_t run) const;

 private:
  struct Case {
    Key key;
    std::string binding;
    Instant start;
    std::function<void(Verdict, Finding)> on_verdict;
    bool asked_again = false;
  };

  void try_claim(Case claim);
  void weigh(Case claim, Finding finding);
  void conclude(const Case& claim, Verdict verdict, Finding finding);
  void receive(NodeId from, const Envelope& envelope);
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  Keyring keyring_;
  Station station_;
  Unsent unsent_;
  Owner owner_;
  Inquiries inquiries_;
  Batcher flush_;
  Ticker ticker_;
  Reply reply_;  ///< Kept so that its memory is used again.

  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  Duration claim_time_{};  ///< Summed over the claims that won.
};

}  // namespace seawall::ledger
