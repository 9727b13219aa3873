#include "ledger/ledger.hpp"

#include "ledger/keys/scopes.hpp"
#include "ledger/resolve/key_api.hpp"
#include "ledger/resolve/lost_api.hpp"

namespace seawall::ledger {

Ledger::Ledger(node::Node& node, EncodeAnswer encode_answer, ReadStatus read_status,
               ReadRedirect read_redirect, ReadRequestId read_request_id, IsWithheld is_withheld)
    : gateway_(std::make_unique<GatewayEnd>(node, read_status, std::move(read_redirect))) {
  add_key_api(node, *gateway_, encode_answer, std::move(read_status), std::move(read_request_id),
              std::move(is_withheld));
  add_lost_api(node, *gateway_, std::move(encode_answer));
}

Ledger::~Ledger() = default;

void Ledger::supervise(ipc::ShardPool& shards) {
  gateway_->supervise(shards);
}

void Ledger::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  claim_in_all_scopes(gateway_->claimant(), request, std::move(on_decision));
}

void Ledger::resign() {
  gateway_->resign();
}

bool Ledger::has_unstored_outcomes() const {
  return gateway_->has_unstored_outcomes();
}

bool Ledger::available() const {
  return gateway_->available();
}

bool Ledger::has_new_secret() const {
  return gateway_->has_new_secret();
}

}  // namespace seawall::ledger
