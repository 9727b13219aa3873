#include "ledger/outbox.hpp"

namespace seawall::ledger {
namespace {

constexpr size_t kBatchBytes = 1 << 20;

}  // namespace

void Outbox::add_update(std::string_view item) {
  if (updates_.empty() || updates_.back().size() > kBatchBytes) updates_.emplace_back();
  updates_.back().append(item);
}

void Outbox::flush(std::uint64_t owner_run, std::uint64_t layout,
                   const std::function<void(std::string_view)>& send) {
  if (updates_.empty() && !asks_.empty()) updates_.emplace_back();
  for (; !updates_.empty(); updates_.pop_front()) {
    Sent& sent = unconfirmed_[++batches_] = {std::move(updates_.front())};
    sent.update_bytes = sent.message.size();
    if (updates_.size() == 1) {
      sent.message.append(asks_);
      asks_.clear();
    }
    ToVoter head;
    head.mutable_batch()->set_id(batches_);
    head.mutable_batch()->set_layout(layout);
    head.mutable_batch()->set_owner_run(owner_run);
    head.AppendToString(&sent.message);
    unconfirmed_bytes_ += sent.message.size();
    send(sent.message);
  }
}

void Outbox::handle_reply(const Reply& reply) {
  const auto sent = unconfirmed_.find(reply.batch());
  if (sent == unconfirmed_.end()) return;
  sent->second.failed = !reply.stored();
  if (!reply.stored()) return;
  unconfirmed_bytes_ -= sent->second.message.size();
  unconfirmed_.erase(sent);
}

void Outbox::repeat_failed() {
  std::erase_if(unconfirmed_, [this](const auto& batch) {
    const Sent& sent = batch.second;
    if (!sent.failed) return false;
    if (sent.update_bytes > 0) add_update(std::string_view(sent.message).substr(0, sent.update_bytes));
    unconfirmed_bytes_ -= sent.message.size();
    return true;
  });
}

void Outbox::repeat_all() {
  for (auto& [id, sent] : unconfirmed_) sent.failed = true;
  repeat_failed();
}

}  // namespace seawall::ledger
