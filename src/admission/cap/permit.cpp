#include "admission/cap/permit.hpp"

#include "admission/shard_end.hpp"

namespace seawall::admission {
namespace {

/// A request draws its ACK or its 100 a moment before it reaches the application's own code, and its clock.
constexpr Duration kSlack = 20ms;

/// For a number that no other process writes, and so needs no locked instruction.
void add(std::atomic<int>& number, int change) {
  number.store(number.load(std::memory_order_relaxed) + change, std::memory_order_release);
}

}  // namespace

Permit::Permit(ShardEnd& shard, const Request& request)
    : shard_(&shard), listener_(&shard), request_(request) {}

Permit::Permit(Permit&& other) noexcept
    : shard_(std::exchange(other.shard_, nullptr)),
      listener_(std::exchange(other.listener_, nullptr)),
      request_(other.request_),
      delivered_(other.delivered_),
      application_(other.application_),
      sent_(other.sent_),
      number_(other.number_),
      continued_(other.continued_) {
  if (continued_ != nullptr) *continued_ = this;
}

Permit::~Permit() {
  if (shard_ == nullptr || shard_->is_ending_) return;
  if (sent_ == nullptr) {
    shard_->shard_.mark_never_sent(request_, Clock::now());
    shard_->shard_.return_unused(request_);
    shard_->shard_.schedule(Clock::now());
  } else if (continued_ != nullptr) {
    settle(Clock::now() + kSlack);
  } else {
    ShardEnd& shard = *shard_;
    const std::uint64_t number = number_ != 0 ? number_ : ++shard.last_number_;
    shard.send({Note::Kind::lost, number, application_});
    shard.lost_.emplace(number, std::move(*this));
  }
}

void Permit::mark_sent(const Endpoint& application) {
  if (shard_ == nullptr) return;
  Counts& counts = shard_->counts_;
  shard_->shard_.mark_sent(request_, Clock::now());
  application_ = application;
  Counts::Sent* before = std::exchange(sent_, &counts.sent[shard_->index_][counts.number_of(application)]);
  sent_->service.store(request_.service, std::memory_order_relaxed);
  add(sent_->unread, 1);
  before != nullptr ? add(before->unread, -1) : shard_->record_unread(1);
}

void Permit::report_silence(const std::optional<Endpoint>& own_end) {
  if (listener_ == nullptr || sent_ == nullptr) return;
  if (shard_ == nullptr) return listener_->send({Note::Kind::silence, 0, application_});
  if (own_end && number_ == 0) number_ = ++shard_->last_number_;
  shard_->send({Note::Kind::silence, number_, application_, own_end});
}

void Permit::report_delivered(Instant arrived) {
  if (ShardEnd* shard = shard_) {
    if (sent_ == nullptr) shard->shard_.mark_sent(request_, Clock::now());  // a passthrough connection
    delivered_ = arrived + kSlack;
    settle(delivered_);
    listener_ = shard;
  }
}

void Permit::report_accepted() {
  if (listener_ != nullptr) listener_->counts_.pool.cool_sooner(std::exchange(delivered_, {}), Clock::now());
}

void Permit::report_continued() {
  if (shard_ == nullptr || continued_ != nullptr) return;
  auto& [due, permit] = shard_->continued_.emplace_back(Clock::now() + kSlack, this);
  continued_ = &permit;
  shard_->next_continued_.set_no_later_than(due);
}

void Permit::report_read() {
  if (shard_ == nullptr) return;
  const Instant now = Clock::now();
  if (sent_ != nullptr) sent_->last_read.store(now, std::memory_order_relaxed);
  settle(now);
}

void Permit::settle() {
  if (shard_ != nullptr) settle(Clock::now());
}

void Permit::settle(Instant read) {
  ShardEnd& shard = *std::exchange(shard_, nullptr);
  listener_ = nullptr;
  shard.counts_.lease.note_wall_clock(wall_clock_lead());
  shard.shard_.mark_read(request_, read);
  if (sent_ != nullptr) {
    add(sent_->unread, -1);
    shard.record_unread(-1);
  }
  if (continued_ != nullptr) *std::exchange(continued_, nullptr) = nullptr;
  if (number_ != 0) shard.send({Note::Kind::settled, number_});
  if (shard.shard_.waiting() > 0) shard.shard_.schedule(Clock::now());
}

}  // namespace seawall::admission
