#include "proxy/h2/stream.hpp"

namespace seawall::proxy {
namespace {

/// For the rest of a request that has its answer. Some clients take a reset for a failure, whatever its code.
constexpr Duration kLinger = 10s;
/// A client that cancels an admitted request after this long has run out of patience, and is not flooding.
constexpr Duration kFairWait = 100ms;

}  // namespace

H2Stream::H2Stream(Context& context, H2Link& link, StreamOrder& order, const IpAddress& address,
                   std::int32_t id)
    : context_(context),
      link_(link),
      id_(id),
      sleeper_(context.wakeups, fiber_),
      place_(order, fiber_, sleeper_),
      channel_(new H2Channel(context.poller, link, id, sleeper_)),
      stream_(std::unique_ptr<Transport>(channel_), nullptr),
      request_(context, fiber_, address, link, order, place_, *channel_, stream_),
      reply_(request_, *channel_),
      moved_(request_.began()) {
  stream_.attach(&fiber_);
}

H2Stream::~H2Stream() {
  if (is_watched_) context_.sockets.forget(stream_);
}

void H2Stream::reset(std::uint32_t error) {
  channel_->reset(error);
  place_.abandon();
}

void H2Stream::on_end_received() {
  channel_->on_end_received();
  place_.on_end();
}

void H2Stream::on_close() {
  channel_->on_close();
  place_.abandon();
}

void H2Stream::start(std::shared_ptr<Service>& service, Sender sender, History history) {
  has_started_ = true;
  sleeper_.unlink();
  if (channel_->was_reset() || !request_.has_head()) {
    channel_->reset(NGHTTP2_PROTOCOL_ERROR);
    place_.leave();
    is_done_ = true;
    return;
  }
  history.turn = &place_;
  exchange_.emplace(context_, service, fiber_, request_, reply_, std::move(sender), history);
  task_ = run();
  task_.start();
}

Task<> H2Stream::run() {
  co_await exchange_->run();
  was_served_ = reply_.status() != 0
                    ? !exchange_->was_refused()
                    : exchange_->was_admitted() && Clock::now() - request_.began() >= kFairWait;
  place_.leave(exchange_->is_in_doubt());
  exchange_.reset();
  if (!channel_->is_shut()) {
    channel_->abort();
  } else if (!channel_->has_received_end() && !request_.is_stream()) {
    co_await request_.skip_tail(Clock::now() + kLinger);
  }
  is_done_ = true;
  link_.writer.wake_soon();
}

void H2Stream::sweep(Instant now, bool is_exempt) {
  fiber_.wake_if_due(now);
  if (!is_exempt && !std::exchange(is_watched_, true))
    context_.sockets.watch(stream_, SocketMemory::Peer::client, source_of(request_.address()),
                           request_.route());
  const bool has_unsent =
      channel_->unacknowledged_bytes() > 0 || (channel_->is_shut() && !channel_->has_sent_end());
  const bool awaits_body = !channel_->has_received_end() && !request_.is_long();
  if (channel_->has_moved() || channel_->was_reset() || (!has_unsent && !awaits_body)) moved_ = now;
  if (is_done_ && channel_->has_connection_moved()) moved_ = now;
  stall_ = now - moved_;
  if (is_done_ && stall_ >= kClientPatience) channel_->abort();
}

}  // namespace seawall::proxy
