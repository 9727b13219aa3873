#include "ledger/claim/outbox.hpp"

#include <utility>

namespace seawall::ledger {
namespace {

constexpr size_t kMaxSpareBytes = 256 << 10;
constexpr size_t kHeadBytes = sizeof(Kind) + sizeof(BatchHead);

}  // namespace

std::string_view Outbox::Sent::updates() const {
  return std::string_view(message).substr(kHeadBytes, update_bytes);
}

Outbox::Queued& Outbox::room_for(size_t bytes) {
  queued_bytes_ += bytes;
  if (queue_.empty() || queue_.back().message.size() + queue_.back().asks.size() > kMessageBytes) {
    Queued& fresh = queue_.emplace_back(std::exchange(spare_, {}));
    fresh.message.assign(kHeadBytes, '\0');
    fresh.asks.clear();
  }
  return queue_.back();
}

void Outbox::add_ask(const Attempt& attempt, std::string_view note) {
  put_item(room_for(sizeof attempt + note.size()).asks, attempt, note);
}

void Outbox::add_update(const Attempt& attempt, std::string_view answer) {
  if (answer.size() <= kUsualAnswerBytes)
    return put_item(room_for(sizeof attempt + answer.size()).message, attempt, answer);
  put_item(long_answers_.emplace_back(), attempt, answer);
  long_answer_bytes_ += long_answers_.back().size();
}

void Outbox::flush(std::uint64_t owner_run, size_t window_bytes,
                   const std::function<void(std::string_view)>& send) {
  for (; !long_answers_.empty() && unconfirmed_bytes() < window_bytes / 2; long_answers_.pop_front()) {
    const std::string& item = long_answers_.front();
    room_for(item.size()).message.append(item);
    long_answer_bytes_ -= item.size();
  }
  while (!queue_.empty() && unconfirmed_bytes_ < window_bytes) {
    Queued& batch = queue_.front();
    Sent& sent = unconfirmed_[++last_batch_] = {std::move(batch.message)};
    sent.update_bytes = sent.message.size() - kHeadBytes;
    sent.message.append(batch.asks);
    if (batch.asks.capacity() <= kMaxSpareBytes) spare_.asks = std::move(batch.asks);
    const BatchHead head{last_batch_, owner_run};
    const size_t head_at = header_for(Kind::batch).copy(sent.message.data(), kHeadBytes);
    std::memcpy(&sent.message[head_at], &head, sizeof head);
    queued_bytes_ -= sent.message.size() - kHeadBytes;
    unconfirmed_bytes_ += sent.message.size();
    queue_.pop_front();
    send(sent.message);
  }
}

void Outbox::handle_reply(const ReplyHead& reply, Instant now,
                          absl::FunctionRef<void(std::string_view)> on_stored) {
  last_reply_ = now;
  const auto sent = unconfirmed_.find(reply.batch.id);
  if (sent == unconfirmed_.end()) return;
  sent->second.failed = reply.voter_run == 0;
  if (sent->second.failed) return;
  on_stored(sent->second.updates());
  unconfirmed_bytes_ -= sent->second.message.size();
  if (sent->second.message.capacity() <= kMaxSpareBytes) spare_.message = std::move(sent->second.message);
  unconfirmed_.erase(sent);
}

void Outbox::repeat_failed() {
  std::erase_if(unconfirmed_, [this](const auto& batch) {
    const Sent& sent = batch.second;
    if (!sent.failed) return false;
    if (sent.update_bytes > 0) room_for(sent.update_bytes).message.append(sent.updates());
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
  for (const Queued& batch : queue_) updates.append(batch.message, kHeadBytes);
  for (const std::string& item : long_answers_) updates.append(item);
  return updates;
}

}  // namespace seawall::ledger
