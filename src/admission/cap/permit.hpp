// A shard's right to send one request. It counts against the cap until a second after the application has
// proved that it read the request.
#pragma once

#include "admission/counts.hpp"
#include "admission/request.hpp"

namespace seawall::admission {

class ShardEnd;

class Permit {
 public:
  /// Make one for each `go` of Shard::request().
  Permit(ShardEnd& shard, const Request& request);
  Permit(Permit&& other) noexcept;
  Permit& operator=(Permit&&) = delete;
  /// If nothing was sent, another request may have the permit at once. If the request may lie unread, the
  /// permit is held until the supervisor's probes say that the application has caught up.
  ~Permit();

  /// Call it before the first byte is written.
  void mark_sent(const Endpoint& application);
  /// It has waited a while with no sign that it was read. Give `own_end` if it has arrived whole.
  void report_silence(const std::optional<Endpoint>& own_end);
  /// It counts as read since it arrived at the application's host. Its silence may still be reported.
  void report_delivered(Instant arrived);
  /// Its server has it already, perhaps before the time that report_delivered() gave.
  void report_accepted();
  /// The application has said 100.
  void report_continued();
  /// Its answer has begun.
  void report_read();
  /// It has been read or never will be. From then on, no call does anything.
  void settle();

 private:
  void settle(Instant read);

  ShardEnd* shard_;     // null once it is settled
  ShardEnd* listener_;  // for its silence
  Request request_;
  Instant delivered_;
  Endpoint application_;
  Counts::Sent* sent_ = nullptr;
  std::uint64_t number_ = 0;      // under which the supervisor lists its connection
  Permit** continued_ = nullptr;  // its place in the shard's line
};

}  // namespace seawall::admission
