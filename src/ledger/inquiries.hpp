// Asks the gateway that owns an attempt whether it is still open, and answers such questions.
#pragma once

#include "ledger/owner.hpp"
#include "ledger/station.hpp"

namespace seawall::ledger {

class Inquiries {
 public:
  enum class Outcome : std::uint8_t { open, settled, out_of_reach, unanswered };
  using OnOutcome = std::function<void(Outcome)>;

  Inquiries(const mesh::Mesh& mesh, Station& station, const Owner& owner)
      : mesh_(mesh), station_(station), owner_(owner) {}

  /// Calls back once, possibly before it returns.
  void ask(const Attempt& attempt, Instant now, OnOutcome on_outcome);
  void receive(NodeId from, ByteView bytes);
  void tick(Instant now);

 private:
  struct Pending {
    NodeId owner;
    mesh::RunId run;
    Instant deadline;
    OnOutcome on_outcome;
  };

  const mesh::Mesh& mesh_;
  Station& station_;
  const Owner& owner_;
  std::uint64_t asked_ = 0;
  std::map<std::uint64_t, Pending> pending_;
};

}  // namespace seawall::ledger
