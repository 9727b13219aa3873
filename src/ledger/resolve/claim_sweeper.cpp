#include "ledger/resolve/claim_sweeper.hpp"

#include "ledger/gateway_end.hpp"

namespace seawall::ledger {
namespace {

/// An owner's successor has at least this long to release the claims that were not sent.
constexpr Duration kPeriod = 5s;
constexpr size_t kPageKeys = 1000;

}  // namespace

struct ClaimSweeper::Sweep {
  Survey survey;
  std::set<NodeId> voters;
  std::function<bool(std::uint64_t)> has_ended;
  OnDone on_done;
  bool has_more = false;
  bool is_whole = true;
  size_t steps = 0;  ///< Under way for this page.
  size_t ended = 0;
};

void ClaimSweeper::tick(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kPeriod;
  const VoterThread::Status voter = *station_.voter_status();
  const std::set<std::uint64_t> earlier = std::exchange(ended_, {});
  const auto sweep = std::make_shared<Sweep>();
  for (const auto& [run, keys] : voter.open_keys) {
    if (run != 0 && !owners_.may_be_at(run)) ended_.insert(run);
    const bool is_neglected =
        voter.overdue_keys.contains(run) && gateway_.claimant().live_owners().locate(run);
    if (!earlier.contains(run) && !is_neglected) sweep->survey.add_live_runs(run);
  }
  if (std::cmp_equal(sweep->survey.live_runs_size(), voter.open_keys.size())) return;
  next_sweep_ = Instant::max();
  sweep->voters = {gateway_.id()};
  sweep->has_ended = [earlier](std::uint64_t run) { return earlier.contains(run); };
  sweep->on_done = [this](std::optional<size_t>) { next_sweep_ = Clock::now() + kPeriod; };
  survey(sweep);
}

void ClaimSweeper::give_up(const std::string& name, OnDone on_done) {
  Claimant& claimant = gateway_.claimant();
  const auto sweep = std::make_shared<Sweep>();
  for (const std::uint64_t run : claimant.live_owners().runs()) sweep->survey.add_live_runs(run);
  sweep->voters = claimant.owner().layout().all_voters();
  sweep->has_ended = [this, &claimant, name](std::uint64_t run) {
    return !claimant.live_owners().locate(run) && owners_.may_be_at(run) == name;
  };
  sweep->on_done = std::move(on_done);
  survey(sweep);
}

void ClaimSweeper::survey(const std::shared_ptr<Sweep>& sweep) {
  sweep->survey.set_limit(kPageKeys);
  if (sweep->survey.after().empty())
    sweep->survey.add_live_runs(0);  // which stands for the keys that are lost
  surveys_.ask(sweep->survey, sweep->voters, Clock::now(), [this, sweep](const Surveys::Result& result) {
    std::set<Key> keys;
    for (const auto& [key, note] : result.notes) keys.insert(key);
    sweep->has_more = keys.size() == kPageKeys;
    if (sweep->has_more) sweep->survey.set_after(std::string(as_text(*keys.rbegin())));
    gateway_.look_up_all(keys, [this, sweep](const Findings& findings) {
      ++sweep->steps;
      for (const auto& [key, finding] : findings) {
        sweep->is_whole &= finding.majority_heard;
        // Beside an outcome a claim expires by itself, and as a lost one it could pass for the key's next
        // use.
        const Attempt* leading = leading_attempt(finding.rivals);
        if (!finding.majority_heard || leading == nullptr || !leading->is_open()) continue;
        for (const Attempt& attempt : finding.rivals) {
          if (attempt.state == State::claimed) review(sweep, attempt);
        }
      }
      finish_step(sweep);
    });
  });
}

// A voter that was away may bring back a claim whose outcome has expired.
void ClaimSweeper::review(const std::shared_ptr<Sweep>& sweep, const Attempt& claim) {
  if (sweep->has_ended(claim.owner_run)) return end_claim(sweep, claim);
  if (!gateway_.claimant().owner().is_overdue(&claim)) return;
  ++sweep->steps;
  gateway_.claimant().inquiries().ask(claim, Clock::now(), [this, sweep, claim](Inquiries::Outcome outcome) {
    if (outcome == Inquiries::Outcome::settled) end_claim(sweep, claim);
    finish_step(sweep);
  });
}

void ClaimSweeper::end_claim(const std::shared_ptr<Sweep>& sweep, Attempt claim) {
  Owner& owner = gateway_.claimant().owner();
  claim.state = State::lost;
  ++sweep->steps;
  owner.settle({claim}, claim.state);
  const auto on_read = [this, sweep](const Finding& read) {
    sweep->is_whole &= read.is_stored;
    ++sweep->ended;
    finish_step(sweep);
  };
  owner.read_back(claim, on_read, Clock::now());
  gateway_.claimant().flush_soon();
}

void ClaimSweeper::finish_step(const std::shared_ptr<Sweep>& sweep) {
  if (--sweep->steps > 0) return;
  if (sweep->has_more && sweep->is_whole) return survey(sweep);
  sweep->on_done(sweep->is_whole ? std::optional(sweep->ended) : std::nullopt);
}

std::map<std::string, size_t> ClaimSweeper::awaited() const {
  std::map<std::string, size_t> keys_by_name;
  for (const VoterThread::Status voter = *station_.voter_status();
       const auto& [run, keys] : voter.overdue_keys) {
    if (gateway_.claimant().live_owners().locate(run)) continue;
    if (const auto name = owners_.may_be_at(run)) keys_by_name[*name] += keys;
  }
  return keys_by_name;
}

}  // namespace seawall::ledger
