// What a restart or a drain would cut of an exchange.
#include "ledger/request.hpp"
#include "proxy/request/exchange.hpp"
#include "proxy/request/websocket.hpp"

namespace seawall::proxy {

/// Any gRPC call may be a stream. One that is younger is taken to have an end.
constexpr Duration kLongestCall = 5s;

bool Exchange::holds_claim() const {
  if (!keyed_ || !ticket_) return false;
  if (relay_ != nullptr) return !relay_->has_reported();
  const Verdict* verdict = ticket_->verdict();
  if (verdict == nullptr || verdict->kind == Verdict::Kind::forward) return true;
  return verdict->kind == Verdict::Kind::detour && reply_.sent_bytes() <= ledger::kMaxAnswerBytes;
}

Work Exchange::work(Instant begun_before) {
  using enum Work::Kind;
  if (request_.began() >= begun_before) return {};
  if (reply_.websocket != nullptr) return reply_.websocket->work();
  if (holds_claim() && !request_.is_whole()) return {claimed_upload, key_};
  if (holds_claim()) return {reply_.is_blocked() ? claimed_transfer : outcome, key_};
  const bool is_young = Clock::now() - request_.began() < kLongestCall;
  // A subscription has no metadata until its first event.
  if (asked_ != Instant() && phase() == Phase::waiting && !is_safe_method(request_.head().method))
    return {is_call_ && !keyed_ && !is_young ? transfer : outcome};
  if (reply_.is_blocked() || (is_call_ && is_young)) return {transfer};
  if (request_.is_stream() && !request_.is_whole()) return {};
  return {keyed_ || phase() != Phase::streaming || !reply_.is_endless() ? transfer : none};
}

}  // namespace seawall::proxy
