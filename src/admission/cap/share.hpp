// One gateway's part of its origin's cap.
//
// Each gateway has a fixed home share, and lends what it does not need to its siblings for half a second at a
// time. Nothing is stored and nothing is handed back: silence returns everyone to their home share. The parts
// never add up to more than the cap, because
//  - a borrower counts a loan's term from before it was made, and the lender from after, plus a second;
//  - a gateway lends only permits that it is not holding;
//  - borrowed permits never raise the number unread, so a borrower that freezes in mid-send and wakes
//    after its loans have lapsed still fits in its own part;
//  - a gateway that starts waits until all that its previous run sent or lent has lapsed, unless that run
//  tells it.
// What it inherits from a silent sibling (lease.hpp) it uses as it does a loan.
#pragma once

#include <cstdint>
#include <vector>

#include "admission/cap/permit_pool.hpp"
#include "config/mesh_config.hpp"

namespace seawall::admission {

using config::NodeId;

constexpr Duration kLoanTerm = 500ms;
/// The margin lets a killed gateway's last requests leave the kernel's buffers.
constexpr Duration kStartDelay = kLoanTerm + kCoolingTime + 250ms;

/// A gateway's part of a limit. Over all gateways of the origin, exactly the limit.
std::uint32_t part_of(std::uint32_t limit, const config::Origin& origin, NodeId gateway);
/// Its part of the cap.
std::uint32_t home_share(const config::Origin& origin, NodeId gateway);

struct Inherited {
  std::uint32_t permits = 0;
  Instant until;
};

class Share {
 public:
  /// A larger home takes effect after kStartDelay, as the siblings may still be using the difference.
  void set_home(std::uint32_t home, Instant now);
  /// So much of the home needs no wait, since the previous run had it and has told what it still holds.
  void succeed(std::uint32_t permits) { ripe_home_ = std::min(permits, next_home_); }
  /// For the next run's succeed().
  [[nodiscard]] std::uint32_t unlent() const { return ripe_home_ - std::min(ripe_home_, lent_.sum()); }
  /// The home is no more than this, from the next advance().
  void set_ceiling(std::uint32_t ceiling) { ceiling_ = ceiling; }
  void inherit(Inherited inherited) { inherited_ = inherited; }
  /// Gives up every loan that was asked for before `now`.
  void forget_borrowed(Instant now);
  void advance(Instant now);

  /// Lends as much of `wanted` as is safe while `held` permits are in use here, and returns how much.
  std::uint32_t lend(NodeId borrower, std::uint32_t wanted, std::uint32_t held, Instant now);
  void borrow(NodeId lender, std::uint32_t permits, Instant since);

  [[nodiscard]] std::uint32_t lent_to(NodeId borrower) const { return lent_.with(borrower); }
  [[nodiscard]] std::uint32_t home() const { return home_; }
  [[nodiscard]] std::uint32_t inherited() const { return home_ > 0 ? inherited_.permits : 0; }
  [[nodiscard]] std::uint32_t own() const { return home_ - std::min(home_, lent_.sum()); }
  [[nodiscard]] std::uint32_t total() const {
    return own() + inherited() + (home_ > 0 ? borrowed_.sum() : 0);
  }
  /// Counting only the loans that will still hold then.
  [[nodiscard]] std::uint32_t total_at(Instant then) const;

 private:
  /// Loans to or from one sibling overlap in time and do not add up: the largest that has not lapsed counts.
  class Loans {
   public:
    void add(NodeId sibling, std::uint32_t permits, Instant until);
    void expire(Instant now);
    [[nodiscard]] std::uint32_t with(NodeId sibling) const;
    [[nodiscard]] std::uint32_t sum() const { return sum_; }

   private:
    struct Loan {
      NodeId sibling;
      std::uint32_t permits = 0;
      Instant until;
    };
    std::vector<Loan> loans_;
    std::uint32_t sum_ = 0;
    Instant next_expiry_ = Instant::max();
  };

  std::uint32_t home_ = 0;
  std::uint32_t ceiling_ = UINT32_MAX;
  std::uint32_t ripe_home_ = 0;
  std::uint32_t next_home_ = 0;
  Instant starts_at_;
  Instant borrows_since_;
  Loans lent_;
  Loans borrowed_;
  Inherited inherited_;
};

}  // namespace seawall::admission
