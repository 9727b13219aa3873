#include "admission/cap/share.hpp"

#include <algorithm>

namespace seawall::admission {

std::uint32_t part_of(std::uint32_t limit, const config::Origin& origin, NodeId gateway) {
  const auto rank =
      std::ranges::find(origin.gateways, gateway, &config::Gateway::id) - origin.gateways.begin();
  return (limit + rank) / origin.gateways.size();
}

std::uint32_t home_share(const config::Origin& origin, NodeId gateway) {
  return part_of(origin.cap_rps, origin, gateway);
}

void Share::Loans::add(NodeId sibling, std::uint32_t permits, Instant until) {
  if (permits == 0) return;
  sum_ += permits - std::min(permits, with(sibling));
  loans_.push_back({sibling, permits, until});
  next_expiry_ = std::min(next_expiry_, until);
}

void Share::Loans::expire(Instant now) {
  if (now < next_expiry_) return;
  Loans remaining;
  for (const Loan& loan : loans_) {
    if (loan.until > now) remaining.add(loan.sibling, loan.permits, loan.until);
  }
  *this = std::move(remaining);
}

std::uint32_t Share::Loans::with(NodeId sibling) const {
  std::uint32_t largest = 0;
  for (const Loan& loan : loans_) {
    if (loan.sibling == sibling) largest = std::max(largest, loan.permits);
  }
  return largest;
}

void Share::set_home(std::uint32_t home, Instant now) {
  if (home == next_home_) return;
  next_home_ = home;
  ripe_home_ = std::min(ripe_home_, home);
  home_ = std::min(home_, home);
  starts_at_ = now + kStartDelay;
}

void Share::advance(Instant now) {
  if (now >= starts_at_) ripe_home_ = next_home_;
  home_ = std::min(ripe_home_, ceiling_);
  lent_.expire(now);
  borrowed_.expire(now);
  if (now >= inherited_.until) inherited_ = {};
}

std::uint32_t Share::lend(NodeId borrower, std::uint32_t wanted, std::uint32_t held, Instant now) {
  const std::uint32_t idle = own() - std::min(own(), held);
  const std::uint32_t permits = std::min(wanted, lent_.with(borrower) + idle);
  lent_.add(borrower, permits, now + kLoanTerm + kCoolingTime);
  return permits;
}

std::uint32_t Share::total_at(Instant then) const {
  Loans lasting = borrowed_;
  lasting.expire(then);
  return own() + (then < inherited_.until ? inherited() : 0) + (home_ > 0 ? lasting.sum() : 0);
}

void Share::borrow(NodeId lender, std::uint32_t permits, Instant since) {
  if (since >= borrows_since_) borrowed_.add(lender, permits, since + kLoanTerm);
}

void Share::forget_borrowed(Instant now) {
  borrowed_ = {};
  borrows_since_ = now;
}

}  // namespace seawall::admission
