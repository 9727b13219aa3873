#include "proxy/checks/check_connection.hpp"

#include "base/random.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kSlowConnect = 1s;

}  // namespace

Task<bool> CheckConnection::take_permit() {
  if (context_.unconfirmed_requests.bars(application_)) co_return false;
  permit_.reset();
  // Applications that hang share one route's limit, so they can neither take all permits nor stop other
  // checks.
  const std::uint64_t route = unconfirmed_.empty() ? stable_hash(application_.to_string()) : 0;
  context_.ask_permit(route, lifetime_.guard([this](SharedPermit permit) {
    permit_ = std::move(permit);
    fiber_.wake();
  }));
  while (!permit_) co_await fiber_.wait(Fiber::kNever);
  if (*permit_ == nullptr || context_.unconfirmed_requests.bars(application_)) co_return false;
  context_.permits.emplace(application_, *permit_);
  co_return true;
}

Task<bool> CheckConnection::connect() {
  connecting_since_ = Clock::now();
  stream_ = co_await connect_to(context_.poller, fiber_, application_,
                                tls_ != nullptr ? tls_->new_session() : nullptr, protocol_,
                                Clock::now() + kCheckTimeout);
  connecting_since_.reset();
  co_return stream_ != nullptr;
}

Task<Io> CheckConnection::begin_request(std::string bytes) {
  unanswered_ = std::exchange(permit_, std::nullopt).value();
  answer_ = Parser::for_answer("GET");
  stream_->reset_on_close(true);
  co_return co_await stream_->send(bytes, kCheckTimeout);
}

Task<Io> CheckConnection::read_answer(Instant deadline, bool whole) {
  while (true) {
    stream_->input.consume(answer_.feed(stream_->input.view()));
    if (answer_.done() && answer_.head().status < 200) {
      answer_ = Parser::for_answer("GET");
      continue;
    }
    if (answer_.state() != Parser::State::in_head) {
      if (std::exchange(unanswered_, nullptr)) stream_->reset_on_close(false);
      unconfirmed_.clear();
      if (answer_.failed()) co_return Io::failed;
      if (answer_.done() || !whole) co_return Io::done;
      answer_.body().clear();
    }
    if (Clock::now() >= deadline) co_return Io::blocked;
    if (const Io result = co_await stream_->receive(deadline); result != Io::done) co_return result;
  }
}

void CheckConnection::close() {
  permit_.reset();
  const auto stream = std::exchange(stream_, nullptr);
  const SharedPermit permit = std::exchange(unanswered_, nullptr);
  if (!permit || stream->was_ended_by_peer()) return;
  const auto on_end = [&unconfirmed_requests = context_.unconfirmed_requests, stream, permit,
                       application = application_](bool is_settled) {
    if (!is_settled) unconfirmed_requests.hold(permit, application);
  };
  context_.unconfirmed_requests.on_silence(application_);
  if (counts_on_ack && stream->is_acknowledged()) return;
  unconfirmed_.insert(permit);
  stream->is_acknowledged() ? context_.abandoned.watch(*stream, on_end) : on_end(false);
}

void CheckConnection::tick(Instant now) {
  if (connecting_since_ && now - *connecting_since_ > kSlowConnect)
    context_.unconfirmed_requests.on_silence(application_);
  std::erase_if(unconfirmed_, [](const auto& permit) { return permit.expired(); });
  fiber_.wake_if_due(now);
}

}  // namespace seawall::proxy
