#include "ledger/keys/footprint.hpp"

#include <absl/strings/ascii.h>

#include "ledger/claim/claimant.hpp"

namespace seawall::ledger {

// A padded counter or a time stamp has few kinds of digit, or no letter.
bool looks_random(std::string_view key) {
  constexpr size_t kLeastDigits = 32;
  constexpr size_t kLeastKinds = 8;
  size_t digits = 0;
  std::bitset<128> kinds;
  for (const char c : key) {
    if (absl::ascii_isxdigit(c)) {
      ++digits;
      kinds.set(absl::ascii_tolower(c));
    } else if (c != '-') {
      digits = 0;
      kinds.reset();
    }
    if (digits >= kLeastDigits && kinds.count() >= kLeastKinds && (kinds >> 'a').any()) return true;
  }
  return false;
}

Attempt leave_footprint(Claimant& claimant, const KeyedRequest& request, OnFootprints on_verdict) {
  Attempt own = claimant.new_record(claimant.keyring().footprint_of(request));
  own.set_binding(
      as_text(claimant.keyring().key_of({.key = request.key, .account = request.holders.front().name})));
  const auto on_finding = [own, is_unique = looks_random(request.key),
                           on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.is_stored || !finding.majority_heard) return on_verdict(Verdict::unavailable);
    const auto is_anothers = [&](const Attempt& one) {
      return one.holds_key() && one.binding() != own.binding();
    };
    on_verdict(is_unique && std::ranges::any_of(finding.rivals, is_anothers) ? Verdict::answer_withheld
                                                                             : Verdict::proceed);
  };
  claimant.owner().settle({own}, own.state);
  claimant.owner().read_back(own, on_finding, Clock::now(), true);
  claimant.flush_soon();
  return own;
}

void seek_footprint(Claimant& claimant, const KeyedRequest& request, OnFootprints on_verdict) {
  claimant.look_up(
      claimant.keyring().footprint_of(request), [on_verdict = std::move(on_verdict)](const Finding& finding) {
        if (!finding.majority_heard) return on_verdict(Verdict::unavailable);
        on_verdict(leading_attempt(finding.rivals) != nullptr ? Verdict::answer_withheld : Verdict::proceed);
      });
}

}  // namespace seawall::ledger
