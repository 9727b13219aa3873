#include "proxy/abuse/pace.hpp"

#include <algorithm>

namespace seawall::proxy {
namespace {

constexpr double kCreditPerSecond = 1.25;
constexpr double kMaxCredit = 200;
constexpr int kFreeBurst = 4;  // pipelined requests that count as one
constexpr int kBriskRun = 3;
constexpr int kMaxDefiances = 60;  // a backlog ends before that, and refusing costs the origin nothing
constexpr Duration kPause = 700ms;
constexpr int kDefiancesThatStick = 5;       // then a doubted pause does not get a request served
constexpr int kPausesBeyondDoubt = 5;        // in a row
constexpr std::uint32_t kPausesPerLoss = 2;  // the gateway does not see every loss of the client's

constexpr Duration kTrickleGrace = 10s;
constexpr std::uint64_t kTricklePauses = 4;
constexpr std::uint64_t kTrickleBytesPerPause = 64;
constexpr double kMinBytesPerSecond = 500;

}  // namespace

Manner Pace::on_request(Instant now, bool pipelined, CountLosses count_losses) {
  credit_ = std::min(kMaxCredit, credit_ + kCreditPerSecond * to_seconds(now - last_request_));
  last_request_ = now;
  burst_ = pipelined ? (burst_ + 1) % kFreeBurst : 0;
  const bool paused = last_answer_ < now && now - last_answer_ >= kPause;
  if (paused) {
    on_pause(count_losses);
  } else if (burst_ == 0) {
    paused_ = 0;
    if (told_to_slow_down_ && ++defiances_ >= kMaxDefiances) return Manner::defiant;
  }
  if (burst_ > 0) return manner_ == Manner::patient ? Manner::ordinary : manner_;
  unpaused_ = paused ? 1 : std::min(unpaused_ + 1, kBriskRun);
  if (credit_ < 1) {
    excess_ = std::min(excess_ + 1, kMaxDefiances);
    return manner_ = Manner::hasty;
  }
  credit_ -= 1;
  if (doubted_ && defiances_ >= kDefiancesThatStick) return manner_ = Manner::hasty;
  if (unpaused_ == kBriskRun) return manner_ = Manner::brisk;
  return manner_ = paused && !doubted_ ? Manner::patient : Manner::ordinary;
}

// A request that was lost and sent again looks like one that followed a pause. So while losses can explain
// its pauses, a hasty connection must calm down before it is believed. Until then it answers only for what it
// sent beyond its rate, which for a client that is catching up is less than its backlog.
void Pace::on_pause(CountLosses count_losses) {
  ++pauses_;
  paused_ = std::min(paused_ + 1, kPausesBeyondDoubt);
  doubted_ = excess_ > 0 && paused_ < kPausesBeyondDoubt && pauses_ <= kPausesPerLoss * count_losses();
  if (!doubted_) excess_ = 0;
  defiances_ = std::min(defiances_, excess_);
}

void Pace::on_answer(Instant now, bool told_to_slow_down) {
  last_answer_ = now;
  told_to_slow_down_ = told_to_slow_down;
}

bool Arrival::on_read(Instant now, size_t bytes) {
  if (now - last_read_ >= 100ms) ++pauses_;
  last_read_ = now;
  bytes_ += bytes;
  return now - began_ < kTrickleGrace || pauses_ < kTricklePauses ||
         bytes_ >= pauses_ * kTrickleBytesPerPause;
}

Instant Arrival::deadline() const {
  const Duration earned = from_seconds(static_cast<double>(bytes_) / kMinBytesPerSecond);
  return std::min(last_read_, began_ + earned) + kClientPatience;
}

}  // namespace seawall::proxy
