// Finds a request's place in a chain of redirects, whose steps share one idempotency key. Any step may have
// paid, so a request that fits none is never told to take a new key.
// journal/bugs/ledger/chain-advises-a-new-key.md says why.
#pragma once

#include "ledger/attempt.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

/// Under one key. Each costs its successors a round trip.
constexpr size_t kMaxRedirects = 8;

/// What a request has learnt from the steps so far.
struct Walk {
  Destination destination;
  size_t steps = 0;
  bool may_run = true;                    ///< False behind a redirect that leads elsewhere.
  Verdict as_misfit = Verdict::mismatch;  ///< Its verdict if it fits no step.
  bool awaits_answer = false;             ///< Of an earlier step, from another voter.
};

/// What the voters have said of the key of one step.
struct Step {
  Verdict verdict = Verdict::mismatch;  ///< For the request, were there no other step.
  std::optional<int> status;            ///< Nothing if no answer can be read.
  bool is_running = false;
  bool majority_heard = true;
  std::function<Redirect(const Destination&)> read_redirect;
};

struct Move {
  enum class Kind : std::uint8_t {
    stop,          ///< The step's verdict stands.
    ask_majority,  ///< An operator may have set the answer aside.
    follow,        ///< Claim the next step's key.
    look_further,  ///< Look the next step's key up, and call pass_step() or verdict_at_end().
    replay,
  };
  Kind kind = Kind::stop;
  std::string answer;  ///< With Kind::replay.
};

/// Whether a request with this verdict may belong to a later step.
inline bool differs_from_step(Verdict verdict) {
  return verdict == Verdict::mismatch || verdict == Verdict::in_use || verdict == Verdict::answer_withheld;
}

/// For a request that differs from the step. It changes nothing but `walk`.
Move judge_step(Walk& walk, const Step& step);
/// Another request has followed the step, which this one does not.
void pass_step(Walk& walk, State state, bool is_readable);
/// No request has followed the step.
Verdict verdict_at_end(const Walk& walk, State state);

}  // namespace seawall::ledger
