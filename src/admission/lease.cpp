#include "admission/lease.hpp"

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
  terms_ = std::move(terms);
  publish();
}

std::uint32_t Lease::margin() const {
  return std::max(terms_.home / 8, kSmallestMargin);
}

std::uint32_t Lease::choose_kept(Instant now) {
  if (terms_.siblings.empty()) return std::max(terms_.home, margin());
  const int unread = counts_[Counts::kUnread];
  const bool is_pressed = std::cmp_greater_equal(unread + margin() / 2, kept());
  const int ready = std::min(counts_[Counts::kWaiting], counts_.permits(now) - counts_.pool.held());
  peak_ = std::max<double>(unread + (is_pressed ? std::max(ready, 0) : 0),
                           peak_ * std::exp(-to_seconds(now - renewed_) / kPeakSpanS));
  peak_ = std::min<double>(peak_, terms_.home);
  return static_cast<std::uint32_t>(peak_) + margin();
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
  for (const auto& [node, sent] : acceptances_) {
    if (nodes.contains(node)) times.push_back(sent);
  }
  if (count == 0 || times.size() < count) return std::nullopt;
  std::ranges::sort(times, std::greater());
  return times[count - 1];
}

void Lease::handle(NodeId from, const Testimony& testimony) {
  const Instant sent{Duration(testimony.sent_at_ns())};
  if (!testimony.renewed() || sent < terms_since_ || sent > renewed_ || sent <= accepted_) return;
  acceptances_[from] = std::max(acceptances_[from], sent);
  const size_t quorum = accepted_ >= terms_since_ ? terms_.witnesses_to_renew() : terms_.witnesses_to_begin();
  accepted_ = std::max({accepted_, accepted_by(terms_.siblings, terms_.siblings.size()),
                        accepted_by(terms_.witnesses, quorum)});
  while (offers_.front().last_sent < accepted_) offers_.pop_front();
  publish();
}

void Lease::publish() {
  counts_.lease.until = accepted_ ? *accepted_ + kLeaseTerm : Instant();
  counts_.lease.kept = terms_.siblings.empty() ? 0 : static_cast<int>(kept());
}

}  // namespace seawall::admission
