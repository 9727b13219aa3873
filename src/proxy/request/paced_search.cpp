#include "proxy/request/paced_search.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kFreeAhead = size_t{16} << 10;

/// Real documents shrink to a tenth or so.
bool is_inflated(const BodyMasker& body) {
  return body.decoded_bytes() > (size_t{1} << 20) + 100 * body.input_bytes();
}

/// A client that has only closed its side may still be reading.
bool may_have_left(IncomingRequest& request) {
  return request.is_abandoned() || request.connection().is_closing();
}

}  // namespace

Task<> PacedSearch::discard(size_t bytes) {
  constexpr Duration kReadOfAByte = 2ns;
  request_.pace().charge(static_cast<Duration::rep>(bytes) * kReadOfAByte);
  while (request_.pace().must_wait()) co_await fiber_.wait(Fiber::kNever);
}

Task<BodyMasker::Step> PacedSearch::step(BodyMasker& body, bool is_kept, std::uint64_t sent_bytes) {
  using Step = BodyMasker::Step;
  Pace& pace = request_.pace();
  if (worked_ && !pace.must_wait() && !pace.is_in_slice() && request_.stream().must_give_way(*worked_))
    co_await fiber_.wait(Fiber::kNever);
  while (pace.must_wait()) {
    if ((request_.is_abandoned() && !is_kept) ||
        (is_inflated(body) && may_have_left(request_) && pace.has_company())) {
      pace.unlink();
      co_return Step::failed;
    }
    co_await fiber_.wait(Fiber::kNever);
  }
  if (const size_t free = std::min(body.input_bytes(), kFreeAhead + sent_bytes); free > earned_bytes_)
    pace.earn(free - std::exchange(earned_bytes_, free));
  const Instant began = Clock::now();
  const Step step = body.step();
  const Duration worked = Clock::now() - began;
  pace.charge(worked);
  worked_ = step == Step::went_on ? std::optional(worked) : std::nullopt;
  co_return step;
}

}  // namespace seawall::proxy
