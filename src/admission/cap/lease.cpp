#include "admission/cap/lease.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::admission {
namespace {

constexpr double kPeakSpanS = 2;
constexpr std::uint32_t kSmallestMargin = 8;

}  // namespace

Lease::Lease(LeaseTerms terms, Counts& counts, Instant now)
    : terms_(std::move(terms)), counts_(counts), terms_since_(now), renewed_(now) {
  offer(margin(), Instant::min());  // as an earlier run may have done
}

void Lease::reconfigure(LeaseTerms terms, Instant now) {
  if (terms.hash != terms_.hash) {
    terms_since_ = now;
    acceptances_.clear();
  }
  if (!std::ranges::includes(terms.siblings, terms_.siblings)) objections_due_ = now + kStartDelay;
  terms_ = std::move(terms);
  set_disputed(may_lack_a_sibling_, now);
}

void Lease::set_disputed(bool is_disputed, Instant now) {
  may_lack_a_sibling_ = is_disputed || now < objections_due_;
  publish();
}

bool Lease::has_slept(Duration wall_clock_lead) {
  Counts::Lease& shared = counts_.lease;
  const bool has_jumped = shared.has_slept(wall_clock_lead);
  if (has_jumped) revoke();
  // It does not follow small gains, so that they add up.
  if (has_jumped || wall_clock_lead < shared.wall_clock_lead.load() - kLeaseMargin / 10)
    shared.wall_clock_lead = wall_clock_lead;
  return std::exchange(has_slept_, false);
}

void Lease::revoke() {
  has_slept_ = true;
  revoked_ = renewed_;
  accepted_.reset();
  acceptances_.clear();
  publish();
}

std::uint32_t Lease::margin() const {
  return std::max(terms_.home / 8, kSmallestMargin);
}

std::uint32_t Lease::choose_kept(Instant now) {
  if (terms_.siblings.empty()) return std::max(terms_.home, margin());
  const int unread = counts_[Counts::kUnread];
  const bool is_pressed = std::cmp_greater_equal(unread + margin() / 4, kept());
  const int ready = std::min(counts_[Counts::kWaiting], counts_.permits(now) - counts_.pool.held());
  peak_ = std::max<double>(unread + (is_pressed ? std::max(ready, 0) : 0),
                           peak_ * std::exp(-to_seconds(now - renewed_) / kPeakSpanS));
  peak_ = std::min<double>(peak_, terms_.home);
  // What it gave up unheard would be nobody's.
  const bool is_heard = accepted_ && now - *accepted_ < kLoanTerm;
  return std::max({static_cast<std::uint32_t>(peak_) + margin() / 2, margin(), is_heard ? 0 : kept()});
}

void Lease::offer(std::uint32_t kept, Instant now) {
  while (!offers_.empty() && offers_.back().kept >= kept) offers_.pop_back();
  offers_.push_back({now, kept});
  publish();
}

Renewal Lease::renew(Instant now) {
  const std::uint32_t wanted = choose_kept(now);
  offer(wanted, renewed_ = now);
  // Shards may have taken more before they saw the new limit.
  const std::uint32_t kept = std::max(static_cast<int>(wanted), counts_[Counts::kUnread]);
  Renewal renewal;
  renewal.set_sent_at_ns(now.time_since_epoch().count());
  renewal.set_terms(terms_.hash);
  if (kept < terms_.home) renewal.set_bequest((terms_.home - kept) / terms_.siblings.size());
  return renewal;
}

std::optional<Instant> Lease::accepted_by(const std::set<NodeId>& nodes, size_t count) const {
  std::vector<Instant> times;
  for (const auto& [node, acceptance] : acceptances_) {
    if (nodes.contains(node)) times.push_back(acceptance.sent);
  }
  if (count == 0 || times.size() < count) return std::nullopt;
  std::ranges::sort(times, std::greater());
  return times[count - 1];
}

std::optional<Instant> Lease::accepted_by_siblings() const {
  return may_lack_a_sibling_ ? std::nullopt : accepted_by(terms_.siblings, terms_.siblings.size());
}

size_t Lease::quorum() const {
  if (accepted_ >= terms_since_) return terms_.witnesses_to_renew();
  size_t nodes = 0;
  for (const auto& [witness, acceptance] : acceptances_) {
    if (renewed_ - acceptance.sent < kLeaseTerm) nodes = std::max(nodes, acceptance.nodes);
  }
  return terms_.witnesses_to_begin(nodes);
}

void Lease::handle(NodeId from, const Testimony& testimony, Instant now) {
  const Instant previous{Duration(testimony.previous_sent_at_ns())};
  if (previous > revoked_ && Duration(testimony.since_previous_ns()) > now - previous + kLeaseMargin)
    revoke();
  const Instant sent{Duration(testimony.sent_at_ns())};
  if (!testimony.renewed() || sent < terms_since_ || sent <= revoked_ || sent > renewed_ || sent <= accepted_)
    return;
  if (Acceptance& latest = acceptances_[from]; sent > latest.sent) latest = {sent, testimony.nodes()};
  accepted_ = std::max({accepted_, accepted_by_siblings(), accepted_by(terms_.witnesses, quorum())});
  while (offers_.front().last_sent < accepted_) offers_.pop_front();
  publish();
}

void Lease::publish() {
  counts_.lease.until = accepted_ ? *accepted_ + kLeaseTerm : Instant();
  counts_.lease.kept = is_needed() ? static_cast<int>(kept()) : 0;
}

}  // namespace seawall::admission
