// One stream and its exchange, on a fiber of their own. It lasts until both have ended, whoever reset it.
#pragma once

#include "proxy/h2/reply.hpp"
#include "proxy/request/exchange.hpp"

namespace seawall::proxy {

class H2Stream {
 public:
  H2Stream(Context& context, H2Link& link, StreamOrder& order, const IpAddress& address, std::int32_t id);
  H2Stream(const H2Stream&) = delete;
  H2Stream& operator=(const H2Stream&) = delete;
  ~H2Stream();

  [[nodiscard]] std::int32_t id() const { return id_; }
  H2Channel& channel() { return *channel_; }
  H2Request& request() { return request_; }
  void reset(std::uint32_t error);
  void on_end_received();
  void on_close();

  /// One that has been reset already ends at once.
  void start(std::shared_ptr<Service>& service, Sender sender, History history);
  [[nodiscard]] bool has_started() const { return has_started_; }
  /// Call it a few times a second.
  void sweep(Instant now, bool is_exempt);
  /// For how long its client has sent none of its body, or taken none of its answer, as of the last sweep.
  [[nodiscard]] Duration stall() const { return stall_; }
  /// Whether its exchange is over.
  [[nodiscard]] bool is_done() const { return is_done_; }
  [[nodiscard]] bool is_over() const { return is_done_ && channel_->is_closed(); }
  /// Nothing once its exchange is over.
  std::optional<Exchange::Phase> phase() {
    return exchange_ ? std::optional(exchange_->phase()) : std::nullopt;
  }
  Work work(Instant begun_before) {
    if (exchange_) return exchange_->work(begun_before);
    return {request_.began() < begun_before ? Work::Kind::transfer : Work::Kind::none};
  }
  bool is_endless() { return !work(Fiber::kNever); }
  /// Whether it was answered, or admitted and then awaited for a while. The cap bounds such streams.
  [[nodiscard]] bool was_served() const { return was_served_; }
  [[nodiscard]] bool moves_on() const { return reply_.moves_on(); }

 private:
  Task<> run();

  Context& context_;
  H2Link& link_;
  std::int32_t id_;
  Fiber fiber_;
  Wakeups::Sleeper sleeper_;
  StreamOrder::Place place_;
  H2Channel* channel_ = nullptr;
  Stream stream_;  // owns channel_
  H2Request request_;
  H2Reply reply_;
  std::optional<Exchange> exchange_;
  Instant moved_;
  Duration stall_{};
  bool has_started_ = false;
  bool is_done_ = false;
  bool was_served_ = false;
  bool is_watched_ = false;
  Task<> task_;
};

}  // namespace seawall::proxy
