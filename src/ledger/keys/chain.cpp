#include "ledger/keys/chain.hpp"

namespace seawall::ledger {
namespace {

// An answer that cannot be read may have been a redirect too.
bool may_be_of_a_chain(const Step& step, const Destination& destination) {
  return !step.status || sends_elsewhere(step.status) ||
         (step.read_redirect && step.read_redirect(destination).is_to_a_follower);
}

}  // namespace

Move judge_step(Walk& walk, const Step& step) {
  using enum Move::Kind;
  if (step.is_running) return {stop};
  const bool has_same_content = step.verdict != Verdict::mismatch;
  if (walk.as_misfit == Verdict::mismatch && may_be_of_a_chain(step, walk.destination))
    walk.as_misfit = Verdict::off_chain;
  if (walk.steps == kMaxRedirects) return {stop};
  if (!may_be_followed(step.status))
    return {!step.status && !has_same_content && step.majority_heard ? look_further : stop};
  if (!step.majority_heard) return {ask_majority};

  Redirect redirect = step.read_redirect(walk.destination);
  // If only the missing answer keeps it from following, its retry can succeed.
  const auto& [host, target, cookies, may_be_retry] = walk.destination;
  if (walk.awaits_answer && step.read_redirect({host, target, cookies}).is_followed)
    walk.as_misfit = Verdict::running;
  walk.destination.may_be_retry = redirect.may_be_retry;
  if (has_same_content) walk.as_misfit = step.verdict;
  if (redirect.is_followed) {
    ++walk.steps;
    walk.may_run = true;
    return {follow};
  }
  if (has_same_content && !redirect.for_anyone.empty()) return {replay, std::move(redirect.for_anyone)};
  return {look_further};
}

void pass_step(Walk& walk, State state, bool is_readable) {
  ++walk.steps;
  walk.may_run = false;
  if (is_readable) return;
  // Only its answer told where this step came from, so the request may be its retry, or may not.
  walk.destination.may_be_retry = true;
  walk.awaits_answer = state == State::answered_elsewhere;
}

Verdict verdict_at_end(const Walk& walk, State state) {
  // The step's client may have had a redirect that the voters have not.
  if (state <= State::lost) return Verdict::outcome_lost;
  return state == State::answered_elsewhere ? Verdict::running : walk.as_misfit;
}

}  // namespace seawall::ledger
