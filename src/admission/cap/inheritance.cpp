#include "admission/cap/inheritance.hpp"

#include <algorithm>

namespace seawall::admission {

void Inheritance::ask(const LeaseTerms& terms, Witness& own_witness, Renewal& renewal, Instant now) {
  auto earlier = std::exchange(bequests_, {});
  for (const NodeId sibling : terms.siblings) {
    const std::uint32_t permits = own_witness.grant(sibling, terms.hash, now);
    if (permits == 0) continue;
    bequests_.insert(earlier.extract(sibling));
    bequests_.try_emplace(sibling, now).first->second.own = {permits, now + kGrantTerm};
    renewal.add_silent(sibling.value);
  }
}

void Inheritance::handle(NodeId from, const Testimony& testimony) {
  const Instant asked{Duration(testimony.sent_at_ns())};
  for (auto& [sibling, bequest] : bequests_) {
    const auto permits = testimony.grants().find(sibling.value);
    if (permits == testimony.grants().end() || asked < bequest.first_asked ||
        asked > bequest.own.until - kGrantTerm)
      continue;
    Inherited& grant = bequest.others[from];
    if (asked + kGrantTerm > grant.until) grant = {permits->second, asked + kGrantTerm};
  }
}

Inherited Inheritance::granted_until(const LeaseTerms& terms, Instant then) const {
  Inherited all{.until = Instant::max()};
  for (const auto& [sibling, bequest] : bequests_) {
    std::vector<Inherited> grants;
    for (const auto& [witness, grant] : bequest.others) {
      if (grant.until >= then && witness != sibling && terms.witnesses.contains(witness))
        grants.push_back(grant);
    }
    const size_t needed = terms.witnesses_to_grant() - 1;
    if (grants.size() < needed) continue;
    std::ranges::sort(grants, std::greater(),
                      [](const auto& one) { return std::pair(one.permits, one.until); });
    grants.resize(needed);
    grants.push_back(bequest.own);
    all.permits += std::ranges::min(grants, {}, &Inherited::permits).permits;
    all.until = std::min(all.until, std::ranges::min(grants, {}, &Inherited::until).until);
  }
  return all;
}

}  // namespace seawall::admission
