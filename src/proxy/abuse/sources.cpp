#include "proxy/abuse/sources.hpp"

#include <cmath>

namespace seawall::proxy {
namespace {

constexpr Duration kMemory = 10min;
constexpr double kHalfLifeS = 60;
constexpr Duration kRegularAfter = 30s;  // of being a client, outside a siege
constexpr size_t kMaxBusyRegulars = 50'000;
constexpr Duration kTimeToVouch = 600ms;
constexpr size_t kMaxInquiries = 10'000;
constexpr size_t kCrowd = 4;
constexpr Duration kCrowdWindow = 30s;
constexpr Duration kSiege = 60s;     // after the last sign of it
constexpr int kLongestBacklog = 60;  // requests
constexpr float kPatienceThatProtects = 2.5;
constexpr float kOffencesThatBan = 7.5;
constexpr Duration kFirstBan = 5min;  // it doubles with each repeat
constexpr int kMaxDoublings = 3;

/// Silence weighs least, because a lossy path causes it too.
float weight(Ending ending) {
  switch (ending) {
    case Ending::flooding:
      return 8;
    case Ending::trickling:
      return 3;
    case Ending::silent:
      return 1;
    default:
      return 0;
  }
}

}  // namespace

Sources::Source* Sources::touch(Instant now, const IpAddress& address) {
  auto found = sources_.find(address);
  if (found == sources_.end()) {
    if (sources_.size() >= kMaxSources) return nullptr;
    found = sources_.emplace(address, Source{.last_seen = now}).first;
  }
  Source& source = found->second;
  const float fade = std::exp2(-to_seconds(now - source.last_seen) / kHalfLifeS);
  source.patience *= fade;
  source.offences *= fade;
  source.last_seen = now;
  return &source;
}

Treatment Sources::on_request(Instant now, const IpAddress& address, Manner manner,
                              Circumstances circumstances) {
  Source untracked;
  Source* found = touch(now, address);
  Source& source = found != nullptr ? *found : untracked;
  source.first_request = std::min(source.first_request, now);
  if (manner == Manner::patient)
    source.patience += source.counted ? 0.2 : 1;  // a lost packet pauses a bot too
  if (manner == Manner::patient) source.hasty_run = 0;
  source.has_past = has_past(now, source);
  const bool has_paused = source.patience >= 0.5;
  const bool tight = now < pressure_until_;
  const bool has_history = now - source.first_request >= kRegularAfter && source.bans == 0;
  if (circumstances.certified || (has_history && !under_siege(now) && (has_paused || !tight)))
    source.regular = true;
  if (source.regular) {
    if (manner == Manner::hasty && !source.listed) add_busy_regular(now, address);
    return Treatment::normal;
  }
  // Under a tight cap the wait for a permit slows a bot until it is never hasty. It still never pauses.
  const bool relentless = manner == Manner::brisk && !has_paused && (tight || under_siege(now));
  if (manner != Manner::hasty && !relentless) return Treatment::normal;
  if (source.has_past) return under_siege(now) ? Treatment::spare_only : Treatment::normal;
  on_hasty_stranger(now, address, source);
  source.hasty_run = std::min(source.hasty_run + 1, kLongestBacklog);
  const bool may_refuse =
      circumstances.mesh_is_busy || now < proven_until_ || source.hasty_run == kLongestBacklog;
  return under_siege(now) && may_refuse ? Treatment::slow_down : Treatment::spare_only;
}

void Sources::add_busy_regular(Instant now, const IpAddress& address) {
  Source* source = touch(now, address);
  if (source == nullptr) return;
  source->regular = source->listed = true;
  if (busy_regulars_.size() < kMaxBusyRegulars) busy_regulars_.insert(address);
}

bool Sources::has_past(Instant now, const Source& source) {
  return source.has_past ||
         (source.suspected == Instant::max() && now - source.first_request >= kRegularAfter);
}

bool Sources::can_vouch_for(Instant now, const IpAddress& address) const {
  const auto found = sources_.find(address);
  return found != sources_.end() && (found->second.regular || has_past(now, found->second));
}

void Sources::on_vouched_for(Instant now, const IpAddress& address) {
  if (Source* source = touch(now, address)) source->has_past = true;
}

void Sources::on_hasty_stranger(Instant now, const IpAddress& address, Source& source) {
  if (source.suspected == Instant::max()) {
    source.suspected = now;
    if (inquiries_.size() < kMaxInquiries) inquiries_.push_back(address);
  }
  if (now - source.suspected >= kTimeToVouch && !std::exchange(source.counted, true)) {
    crowd_.push_back(now);
    if (crowd_.size() > kCrowd) crowd_.pop_front();
  }
  const bool is_crowd = crowd_.size() == kCrowd && now - crowd_.front() < kCrowdWindow;
  if (is_crowd && now < pressure_until_) siege_until_ = now + kSiege;
}

std::optional<Duration> Sources::on_offence(Instant now, const IpAddress& address, Ending ending) {
  Source* source = touch(now, address);
  if (source == nullptr || now < source->banned_until) return std::nullopt;
  source->offences += weight(ending);
  const bool excused =
      source->regular || has_past(now, *source) || (ending == Ending::flooding && !source->counted);
  if (excused || source->patience >= kPatienceThatProtects || source->offences < kOffencesThatBan) {
    return std::nullopt;
  }
  const Duration ban = kFirstBan * (1 << std::min<int>(source->bans, kMaxDoublings));
  source->bans = std::min(source->bans + 1, kMaxDoublings);
  source->offences = 0;
  source->counted = false;
  // Slowing the crowd down relieves the cap, so a siege lasts for as long as new flooders keep coming.
  if (ending == Ending::flooding) siege_until_ = proven_until_ = now + kSiege;
  source->banned_until = now + ban;
  return ban;
}

bool Sources::is_banned(Instant now, const IpAddress& address) const {
  const auto found = sources_.find(address);
  return found != sources_.end() && now < found->second.banned_until;
}

void Sources::forget_old(Instant now) {
  absl::erase_if(sources_, [&](const auto& entry) {
    return now - std::max(entry.second.last_seen, entry.second.banned_until) > kMemory;
  });
  std::erase_if(busy_regulars_, [&](const IpAddress& address) { return !sources_.contains(address); });
}

}  // namespace seawall::proxy
