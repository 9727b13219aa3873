#include "gateway/shard/redirect_trace.hpp"

namespace seawall::gateway {

struct RedirectTrace::Entry {
  std::optional<ledger::Claim> claim;
  std::optional<std::string> answer;
  bool is_final = false;

  void store_if_ready() {
    constexpr int kAnyRedirect = 307;
    if (claim && is_final) claim->complete(answer, kAnyRedirect);
  }
};

RedirectTrace::RedirectTrace(ledger::ShardEnd& ledger, const ledger::KeyedRequest& under_trace_key)
    : entry_(std::make_shared<Entry>()) {
  ledger.claim(under_trace_key, [entry = entry_](ledger::Decision decision) {
    if (decision.claim) decision.claim->mark_sent();
    entry->claim = std::move(decision.claim);
    entry->store_if_ready();
  });
}

RedirectTrace::~RedirectTrace() {
  entry_->is_final = true;
  entry_->store_if_ready();
}

void RedirectTrace::set_answer(std::string answer) {
  entry_->answer = std::move(answer);
}

}  // namespace seawall::gateway
