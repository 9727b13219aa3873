// What a request gets from the ledger.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "ledger/keys/key.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Claimant;
struct Attempt;
struct Ticket;

/// The sole right to send one keyed request. If it is destroyed before mark_sent(), the key is free again. If
/// it is destroyed after that without complete(), the outcome is lost until an operator resolves it.
class Claim {
 public:
  Claim(std::weak_ptr<Claimant> claimant, Ticket ticket);
  Claim(Claim&&) noexcept;
  Claim& operator=(Claim&&) noexcept;
  ~Claim();

  /// Makes it stand for the same request's claim in a former scope too.
  void join(Claim former);
  [[nodiscard]] const Key& key() const;
  /// Keeps a record for as long as the key, and frees it if the key is released.
  void keep(const Attempt& record);
  /// Renews the mark of an ended use whenever the key's retention starts anew. See keys/use_marks.hpp.
  void keep_use(std::uint64_t use);
  /// Call it just before the first byte goes to the application.
  void mark_sent();
  /// Takes mark_sent() back, when it is certain that the request was not carried out.
  void mark_unsent();
  /// Stores the answer, in any form that the proxy can replay. The client need not wait for that. Call it
  /// even if the client has left: its retry will want the answer. There is none if it is not to be kept.
  /// A long one counts towards the share of the disks that its client's `source` has.
  void complete(std::optional<std::string_view> answer, int status = 200,
                std::optional<std::uint64_t> source = {});

 private:
  class Holder;

  std::unique_ptr<Holder> holder_;
};

/// What holds of all the attempts that a request found under its key.
struct Rivals {
  bool have_other_host = true;
  bool are_unrelated = true;  ///< The method, target or body differs too.
  bool are_twins = true;      ///< Its own service made them, under another service's name.
};

struct Decision {
  Verdict verdict = Verdict::unavailable;
  std::optional<Claim> claim;  ///< With Verdict::proceed.
  std::string answer;          ///< With Verdict::replay.
  std::string origin;          ///< With Verdict::run_elsewhere. Any of its gateways can claim the key.
  std::optional<Rivals> rivals;
  bool follows_redirect = false;
};

}  // namespace seawall::ledger
