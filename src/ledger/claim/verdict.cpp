#include "ledger/claim/verdict.hpp"

namespace seawall::ledger {

std::string_view to_string(Verdict verdict) {
  constexpr std::array<std::string_view, kVerdictCount> kNames{
      "proceed",  "replay",      "running", "outcome_lost",  "answer_withheld",
      "mismatch", "unavailable", "in_use",  "run_elsewhere", "off_chain"};
  return kNames[static_cast<size_t>(verdict)];
}

const Attempt* deciding_attempt(const Attempts& attempts, const IsAlive& is_alive) {
  const Attempt* leading = leading_attempt(attempts);
  if (leading == nullptr || leading->state != State::claimed || is_alive(leading->owner_run)) return leading;
  const auto* running =
      std::ranges::find_if(attempts, [&](const Attempt& one) { return is_running(one, is_alive); });
  return running != attempts.end() ? running : leading;
}

Verdict judge(Finding& finding, const Key& key, std::string_view binding, const Keyring& keyring,
              const IsAlive& is_alive) {
  if (finding.won) return Verdict::proceed;
  const Attempt* rival = deciding_attempt(finding.rivals, is_alive);
  if (rival == nullptr) return Verdict::unavailable;
  // Without a majority, a bare claim may never have won, or may have been released.
  if (rival->state == State::claimed && !finding.majority_heard) return Verdict::unavailable;
  if (!Keyring::same_content(rival->binding(), binding)) return Verdict::mismatch;
  if (rival->state < State::done)
    return is_running(*rival, is_alive) ? Verdict::running : Verdict::outcome_lost;
  // A follower's copy of a redirect has no answer, and may come before its original's.
  if (const Attempt* original = rival->state == State::done ? open_original(*rival, finding.rivals) : nullptr;
      original != nullptr && is_running(*original, is_alive))
    return Verdict::running;
  if (rival->binding() != binding)
    return Keyring::has_account(binding) ? Verdict::answer_withheld : Verdict::in_use;
  if (rival->state == State::answered_elsewhere) return Verdict::running;  // a later retry will get it
  auto answer = keyring.open(key, binding, finding.answer);
  if (!answer) return Verdict::answer_withheld;
  finding.answer = std::move(*answer);
  return Verdict::replay;
}

}  // namespace seawall::ledger
