// Writes one answer to a client as HTTP/1.1: its framing, and whether the connection outlives it.
#pragma once

#include "proxy/worker/incoming_request.hpp"

namespace seawall::proxy {

/// How the connection ends, or nothing if it can take another request.
using Next = std::optional<Ending>;

class Reply {
 public:
  Reply(Context& context, IncomingRequest& request)
      : context_(context), request_(request), client_(request.client()) {}

  /// The connection ends after this answer.
  void end_with(Ending ending) { next_ = ending; }
  /// It ends unless a request is already waiting behind this one, so that the client tries elsewhere.
  void move_on() { moves_on_ = true; }
  [[nodiscard]] bool moves_on() const { return moves_on_; }

  Task<Next> send_whole(Answer answer);

  /// A 1xx answer, which an HTTP/1.0 client is spared. Should the client be gone, the next send finds out.
  Task<> send_interim(const Head& head);
  /// After a 101, parts go out as they are until the connection ends.
  void begin_tunnel(const Head& head);
  /// For an answer in parts. The head leaves with the first of them.
  void begin(Head head, std::optional<std::uint64_t> length);
  /// Returns an ending if the client is gone, or has taken nothing for as long as `patience`.
  Task<Next> send_part(std::string_view part, bool is_last, Duration patience,
                       const std::vector<Field>& trailers);
  /// Once the last part has been sent.
  [[nodiscard]] Next next() const { return broken_ ? broken_ : next_; }

  /// Whether it has begun without a length, and so may never end.
  [[nodiscard]] bool is_open_ended() const {
    return framing_.kind == Framing::Kind::chunked || framing_.kind == Framing::Kind::until_close;
  }
  /// Whether it is a tunnel, or says that it is a stream of events.
  [[nodiscard]] bool is_endless() const { return is_endless_; }
  /// Whether it has more to send than the socket takes.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  /// 0 until the answer has begun.
  [[nodiscard]] int status() const { return status_; }
  [[nodiscard]] std::uint64_t sent_bytes() const { return sent_bytes_; }

  /// Called while the client takes nothing, so that the other direction flows. Returns whether it moved.
  std::function<bool()> while_blocked;

 private:
  /// Decides whether the connection stays open, and says so in the head.
  void settle_connection(Head& head);
  Task<Next> flush(Duration patience);

  Context& context_;
  IncomingRequest& request_;
  Stream& client_;
  Framing framing_;
  std::string unsent_;
  Next next_;
  Next broken_;  // nothing is sent after that
  bool moves_on_ = false;
  bool is_blocked_ = false;
  bool is_endless_ = false;
  int status_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace seawall::proxy
