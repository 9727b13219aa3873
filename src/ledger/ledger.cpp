#include "ledger/ledger.hpp"

#include "ledger/key_api.hpp"
#include "ledger/lost_api.hpp"

namespace seawall::ledger {

Ledger::Ledger(node::Node& node, EncodeAnswer encode_answer, ReadStatus read_status)
    : gateway_(std::make_unique<GatewayEnd>(node)) {
  add_key_api(node, *gateway_, std::move(encode_answer), std::move(read_status));
  add_lost_api(node, *gateway_);
}

Ledger::~Ledger() = default;

void Ledger::supervise(ipc::ShardPool& shards) {
  gateway_->supervise(shards);
}

void Ledger::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  gateway_->claimant().claim(request, std::move(on_decision));
}

bool Ledger::available() const {
  return gateway_->available();
}

}  // namespace seawall::ledger
