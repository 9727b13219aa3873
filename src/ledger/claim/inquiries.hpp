// Asks the owner of an attempt whether it is still open, and answers such questions.
#pragma once

#include "base/random.hpp"
#include "ledger/claim/live_owners.hpp"
#include "ledger/claim/owner.hpp"
#include "ledger/membership/courier.hpp"

namespace seawall::ledger {

class Inquiries {
 public:
  enum class Outcome : std::uint8_t { open, settled, out_of_reach, unanswered };
  using OnOutcome = std::function<void(Outcome)>;

  Inquiries(std::uint64_t run, Courier& courier, const LiveOwners& live_owners, const Owner& owner)
      : run_(run), courier_(courier), live_owners_(live_owners), owner_(owner) {}

  /// Calls back once, possibly before it returns.
  void ask(const Attempt& attempt, Instant now, OnOutcome on_outcome);
  void receive(mesh::Address from, ByteView bytes);
  void tick(Instant now);
  [[nodiscard]] bool is_idle() const { return pending_.empty(); }

 private:
  struct Pending {
    std::uint64_t run = 0;
    Instant deadline;
    OnOutcome on_outcome;
  };

  /// Nothing if it has ended or is out of reach.
  [[nodiscard]] std::optional<mesh::Address> reach(std::uint64_t run) const;

  std::uint64_t run_;
  Courier& courier_;
  const LiveOwners& live_owners_;
  const Owner& owner_;
  std::uint64_t asked_ = secret_number() / 2;  // so that a reply to this lane's last process fits none
  std::map<std::uint64_t, Pending> pending_;
};

}  // namespace seawall::ledger
