#include "ledger/outbox.hpp"

namespace seawall::ledger {
namespace {

constexpr size_t kBatchBytes = 4 << 20;
constexpr size_t kUpdateOverheadBytes = 80;

}  // namespace

void Outbox::flush(std::uint64_t owner_run, std::uint64_t layout,
                   const std::function<void(const ToVoter&)>& send) {
  const auto send_batch = [&](ToVoter& message) {
    Batch& batch = *message.mutable_batch();
    batch.set_id(++batches_);
    batch.set_layout(layout);
    batch.set_owner_run(owner_run);
    send(message);
    Sent& sent = unconfirmed_[batches_];
    sent.bytes = message.ByteSizeLong();
    sent.updates.Swap(batch.mutable_updates());
    unconfirmed_bytes_ += sent.bytes;
    message.Clear();
  };
  if (!next_.has_batch()) return;

  google::protobuf::RepeatedPtrField<Update> updates;
  updates.Swap(next_.mutable_batch()->mutable_updates());
  ToVoter message;
  size_t bytes = 0;
  for (Update& update : updates) {
    if (bytes > kBatchBytes) {
      send_batch(message);
      bytes = 0;
    }
    bytes += update.answer().size() + kUpdateOverheadBytes;
    *message.mutable_batch()->add_updates() = std::move(update);
  }
  message.mutable_batch()->mutable_asks()->Swap(next_.mutable_batch()->mutable_asks());
  next_.Clear();
  send_batch(message);
}

void Outbox::handle_reply(const Reply& reply) {
  const auto sent = unconfirmed_.find(reply.batch());
  if (sent == unconfirmed_.end()) return;
  sent->second.failed = !reply.stored();
  if (!reply.stored()) return;
  unconfirmed_bytes_ -= sent->second.bytes;
  unconfirmed_.erase(sent);
}

void Outbox::repeat_failed() {
  for (auto sent = unconfirmed_.begin(); sent != unconfirmed_.end();) {
    if (!sent->second.failed) {
      ++sent;
      continue;
    }
    for (Update& update : sent->second.updates) add_update() = std::move(update);
    unconfirmed_bytes_ -= sent->second.bytes;
    sent = unconfirmed_.erase(sent);
  }
}

void Outbox::repeat_all() {
  for (auto& [id, sent] : unconfirmed_) sent.failed = true;
  repeat_failed();
}

}  // namespace seawall::ledger
