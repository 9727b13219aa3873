#include "proxy/request/paced_search.hpp"

namespace seawall::proxy {
namespace {

/// Real documents shrink to a tenth or so.
bool is_inflated(const BodyMasker& body) {
  return body.decoded_bytes() > (size_t{1} << 20) + 100 * body.input_bytes();
}

}  // namespace

Task<BodyMasker::Step> PacedSearch::step(BodyMasker& body, bool is_kept, bool is_skipped) {
  using Step = BodyMasker::Step;
  Pace& pace = request_.pace();
  if (worked_ && !pace.must_wait() && !pace.is_in_slice() && request_.stream().must_give_way(*worked_))
    co_await fiber_.wait(Fiber::kNever);
  while (pace.must_wait()) {
    // A client that has only closed its side may still be reading.
    const bool may_have_left = request_.is_abandoned() || request_.connection().is_closing();
    if ((request_.is_abandoned() && !is_kept) || (may_have_left && is_inflated(body) && pace.has_company())) {
      pace.unlink();
      co_return Step::failed;
    }
    co_await fiber_.wait(Fiber::kNever);
  }
  if (!is_skipped && body.input_bytes() > earned_bytes_) pace.earn(body.input_bytes() - earned_bytes_);
  earned_bytes_ = body.input_bytes();
  const Instant began = Clock::now();
  const Step step = body.step();
  const Duration worked = Clock::now() - began;
  pace.charge(worked);
  unfinished_work_ = step == Step::done ? Duration() : unfinished_work_ + worked;
  worked_ = step == Step::went_on ? std::optional(worked) : std::nullopt;
  co_return step;
}

}  // namespace seawall::proxy
