#include "admission/permits.hpp"

namespace seawall::admission {
namespace {

/// The news of a probe reaches a shard sooner than this.
constexpr Duration kStuckAfter = 3 * kTickPeriod;

/// A late GET may be a long-poll, and those must not starve payments.
double most_late_gets(double permits) {
  return permits / 25 + std::sqrt(permits);
}

}  // namespace

// Borrowed permits never raise the number unread, so a shard that freezes in mid-send, and wakes after the
// loans have lapsed, still fits in its gateway's own share.
std::optional<PermitId> Permits::take(const Request& request, int spared, Instant now) {
  const Permit permit{
      .service = request.service, .is_get = request.kind == Request::Kind::lasting, .written = now};
  counts_.pool.take();
  count(permit, 1);
  if (counts_.pool.held() + spared > counts_.permits(now) || counts_[Counts::kUnread] > counts_.limit.own) {
    count(permit, -1);
    counts_.pool.give_back();
    return std::nullopt;
  }
  if (permits_.empty()) reviewed_ = now;
  permits_.emplace(++last_id_, permit);
  return last_id_;
}

void Permits::sent(PermitId id, const Endpoint& application, bool on_new_connection, Instant now) {
  Permit& permit = permits_.at(id);
  permit.application = application;
  permit.on_new_connection = on_new_connection;
  permit.written = now;
  permit.probed = kNever;
  set(permit, {});
}

void Permits::answered(PermitId id, Instant now) {
  const auto found = permits_.find(id);
  Permit& permit = found->second;
  permit.answered = now;
  if (permit.application) {
    AnswerTimes::Answers& answers = times_[*permit.application].answers[permit.is_get ? 1 : 0];
    answers.add(now - permit.written);
    answers.latest = now;
  }
  if (review(permit, now)) permits_.erase(found);
}

// No answer will come, so a later probe is the best proof that is left.
void Permits::abandoned(PermitId id, Instant now) {
  Permit& permit = permits_.at(id);
  if (!permit.application) return answered(id, now);
  sent(id, *permit.application, false, now);
  permit.is_abandoned = true;
}

void Permits::return_unused(PermitId id) {
  Permit permit = permits_.extract(id).mapped();
  set(permit, {});
  count(permit, -1);
  counts_.pool.give_back();
}

void Permits::handle(const std::vector<Reading>& readings, Instant now) {
  readings_.clear();
  for (const Reading& reading : readings) readings_[reading.application] = reading;
  review(now);
}

void Permits::advance(Instant now) {
  if (now >= next_review()) review(now);
  counts_.pool.advance(now);
}

std::vector<AnswerTimes> Permits::take_times() {
  std::vector<AnswerTimes> result;
  for (const auto& [application, times] : std::exchange(times_, {}))
    result.emplace_back(times).application = application;
  return result;
}

void Permits::review(Instant now) {
  reviewed_ = now;
  for (auto each = permits_.begin(); each != permits_.end();) {
    const auto permit = each++;
    if (review(permit->second, now)) permits_.erase(permit);
  }
}

const Reading* Permits::reading_for(const Permit& permit) const {
  const auto found = permit.application ? readings_.find(*permit.application) : readings_.end();
  return found == readings_.end() ? nullptr : &found->second;
}

bool Permits::review(Permit& permit, Instant now) {
  const bool is_answered = permit.answered != kNever;
  const bool is_old = now - permit.written > kStuckAfter;
  const Reading* reading = reading_for(permit);
  if (reading == nullptr) {  // it has not been sent, or its application has been removed
    const bool is_over = is_answered || (permit.is_abandoned && is_old);
    set(permit, is_over ? Standing{.read = now} : Standing{.is_stuck = is_old});
    return is_over;
  }
  if (permit.probed == kNever || permit.written > reading->up_to)
    permit.probed = reading->when_read(permit.written);

  const size_t kind = permit.is_get ? 1 : 0;
  const Reading::Answers& terms = reading->answers[kind];
  const Instant awaited_until = std::min(permit.answered, now);
  const bool is_overdue = awaited_until - permit.written >= terms.late_from();
  bool is_late = is_overdue && !permit.is_abandoned;
  if (is_late && permit.is_get && is_old && permit.probed != kNever && !permit.standing.is_late_get)
    is_late = counts_[Counts::kLateGets] < most_late_gets(counts_.permits(now));
  const Instant inferred =
      is_overdue
          ? permit.probed
          : std::max(permit.probed, awaited_until - terms.allowance_for(awaited_until - permit.written));
  const Instant read = is_late ? permit.answered : std::min(permit.answered, inferred);
  set(permit, {.read = read,
               .is_stuck = read == kNever && is_old,
               .is_late_get = read == kNever && is_late && permit.is_get && is_old});
  if (is_answered) {
    // Unless it came at once, a late answer may yet turn out to be usual, or a probe's news be on its way.
    const bool is_final = is_late ? permit.answered - permit.written < kTickPeriod : permit.probed != kNever;
    return is_final || now - permit.answered > kStuckAfter;
  }
  if (permit.is_abandoned && read != kNever && read + kCoolingTime < now) return true;

  if (now - permit.written < kTickPeriod) return false;
  AnswerTimes& times = times_[*permit.application];
  times.awaits_probe = true;
  if (permit.on_new_connection && permit.probed < now && permit.written > terms.latest)
    times.answers[kind].silence = std::max(times.answers[kind].silence, now - permit.probed);
  return false;
}

void Permits::count(const Permit& permit, int sign) {
  const int unread = permit.standing.read == kNever ? sign : 0;
  const int stuck = permit.standing.is_stuck ? sign : 0;
  counts_.add(shard_, Counts::kUnread, unread);
  counts_.add(shard_, Counts::unread_for(permit.service), unread);
  counts_.add(shard_, Counts::kStuck, stuck);
  counts_.add(shard_, Counts::stuck_for(permit.service), stuck);
  counts_.add(shard_, Counts::kLateGets, permit.standing.is_late_get ? sign : 0);
}

void Permits::set(Permit& permit, Standing standing) {
  if (standing == permit.standing) return;
  const Permit before = permit;
  permit.standing = standing;
  if (before.standing.read != kNever) counts_.pool.take_back(before.standing.read);
  count(permit, 1);
  count(before, -1);
  if (standing.read != kNever) counts_.pool.cool(standing.read);
}

}  // namespace seawall::admission
