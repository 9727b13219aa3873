// Where one request's answer goes. Each protocol toward clients has its own framing behind this.
#pragma once

#include <functional>

#include "proxy/http/message.hpp"
#include "proxy/http/request_id.hpp"
#include "proxy/io/stream.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

/// How the connection ends, or nothing if it can take another request.
using Next = std::optional<Ending>;

class WebSocket;
struct Seat;

class Reply {
 public:
  /// The connection ends after this answer.
  void end_with(Ending ending) { next_ = ending; }
  /// It ends unless a request is already waiting behind this one, so that the client tries elsewhere.
  void move_on() { moves_on_ = true; }
  [[nodiscard]] bool moves_on() const { return moves_on_; }

  virtual Task<Next> send_whole(Answer answer) = 0;
  /// `ending` applies if the connection cannot go on after it.
  virtual Task<Next> refuse(Refusal refusal, Ending ending) = 0;
  /// A 1xx answer, if the client can read one. Should it be gone, the next send finds out.
  virtual Task<> send_interim(const Head& head) = 0;
  /// After a 101, parts go out as they are. Returns what the client sends from then on.
  virtual Stream& begin_tunnel(Head head) = 0;
  /// For an answer in parts. The head leaves with the first of them.
  virtual void begin(Head head, std::optional<std::uint64_t> length) = 0;
  /// Returns an ending if the client is gone, or has taken nothing for as long as `patience`.
  virtual Task<Next> send_part(std::string_view part, bool is_last, Duration patience,
                               const std::vector<Field>& trailers) = 0;
  /// Removes from the front of `part` what can go without a wait. If the client is gone, send_part() will
  /// say.
  virtual void offer_part(std::string_view& part) = 0;
  /// Once the last part has been sent.
  [[nodiscard]] Next next() const { return broken_ ? broken_ : next_; }

  /// Whether it has begun without a length, and so may never end.
  [[nodiscard]] virtual bool is_open_ended() const = 0;
  /// Whether it is a tunnel, or says that it is a stream of events.
  [[nodiscard]] bool is_endless() const { return is_endless_; }
  /// Whether it has more to send than the socket takes.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  /// 0 until the answer has begun.
  [[nodiscard]] int status() const { return status_; }
  [[nodiscard]] Instant began() const { return began_; }
  [[nodiscard]] std::uint64_t sent_bytes() const { return sent_bytes_; }

  /// Called while the client takes nothing, so that the other direction flows. Returns whether it moved.
  std::function<bool()> while_blocked;
  WebSocket* websocket = nullptr;  ///< While it carries one.
  const Seat* seat = nullptr;      ///< For a WebSocket. A guest has none.
  RequestId request_id = RequestId::draw();

 protected:
  ~Reply() = default;

  /// Call it with each final head, before that is written.
  void mark_begun(Head& head) {
    head.set(kRequestIdField, request_id.text());
    status_ = head.status;
    began_ = Clock::now();
  }

  Next next_;
  Next broken_;  ///< Nothing is sent after that.
  bool moves_on_ = false;
  bool is_blocked_ = false;
  bool is_endless_ = false;
  std::uint64_t sent_bytes_ = 0;

 private:
  int status_ = 0;
  Instant began_;
};

}  // namespace seawall::proxy
