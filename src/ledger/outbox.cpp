#include "ledger/outbox.hpp"

namespace seawall::ledger {
namespace {

constexpr size_t kBatchBytes = 1 << 20;
constexpr size_t kHeadBytes = 2 + sizeof(BatchHead);

}  // namespace

std::string_view Outbox::Sent::updates() const {
  return std::string_view(message).substr(kHeadBytes, update_bytes);
}

std::string& Outbox::room_for_updates() {
  if (batches_.empty() || batches_.back().size() > kBatchBytes) batches_.emplace_back(kHeadBytes, '\0');
  return batches_.back();
}

void Outbox::flush(std::uint64_t owner_run, const std::function<void(std::string_view)>& send) {
  if (!asks_.empty()) room_for_updates();
  for (; !batches_.empty(); batches_.pop_front()) {
    Sent& sent = unconfirmed_[++last_batch_] = {std::move(batches_.front())};
    sent.update_bytes = sent.message.size() - kHeadBytes;
    if (batches_.size() == 1) {
      sent.message.append(asks_);
      asks_.clear();
    }
    std::string head = header_for(Kind::batch);
    put(head, BatchHead{last_batch_, owner_run});
    sent.message.replace(0, kHeadBytes, head);
    unconfirmed_bytes_ += sent.message.size();
    send(sent.message);
  }
}

void Outbox::handle_reply(const ReplyHead& reply) {
  const auto sent = unconfirmed_.find(reply.batch.id);
  if (sent == unconfirmed_.end()) return;
  sent->second.failed = reply.voter_run == 0;
  if (sent->second.failed) return;
  unconfirmed_bytes_ -= sent->second.message.size();
  unconfirmed_.erase(sent);
}

void Outbox::repeat_failed() {
  std::erase_if(unconfirmed_, [this](const auto& batch) {
    const Sent& sent = batch.second;
    if (!sent.failed) return false;
    if (sent.update_bytes > 0) room_for_updates().append(sent.updates());
    unconfirmed_bytes_ -= sent.message.size();
    return true;
  });
}

void Outbox::repeat_all() {
  for (auto& [id, sent] : unconfirmed_) sent.failed = true;
  repeat_failed();
}

std::string Outbox::unstored() const {
  std::string updates;
  for (const auto& [id, sent] : unconfirmed_) updates.append(sent.updates());
  for (const std::string& batch : batches_) updates.append(batch, kHeadBytes);
  return updates;
}

}  // namespace seawall::ledger
