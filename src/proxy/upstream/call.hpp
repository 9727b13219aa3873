// The application's side of one request: sending it, once, and reading the answer. Both go on at the same
// time, since an application may begin to answer before it has read the request.
#pragma once

#include "proxy/http/parser.hpp"
#include "proxy/request/history.hpp"
#include "proxy/request/incoming_request.hpp"
#include "proxy/request/outcome.hpp"

namespace seawall::proxy {

inline Parser::From sender_of(const Stream& stream) {
  return stream.pipe() != nullptr ? Parser::From::gateway : Parser::From::outside;
}

/// What a request asks of its server, beyond what its client did.
struct Asks {
  bool to_continue = false;  ///< To say when it has read the head. The body does not wait for that.
  bool to_close = false;
};

class Call {
 public:
  /// `application` may be the pipe to another gateway.
  Call(Context& context, const Service& service, Fiber& fiber, Stream& application, IncomingRequest& request,
       Asks asks = {});

  /// Before anything else: so many bytes of the head have been sent already.
  void skip(size_t bytes) { unsent_.remove_prefix(bytes); }
  /// Or, over HTTP/2: gives the server so long to turn the request away while it has none of it to act on.
  Task<> announce(Duration wait);

  /// Reads the answer's next head, which may be an interim one. A call without a key ends when its client
  /// cancels it. Any other request is heard out, since its application would work on.
  Task<std::optional<Trouble>> read_head();
  /// Adds to the answer's body, or completes it. `blocked` if nothing came by `until`, and `failed` if the
  /// answer was cut or nothing moved for as long as `patience`. With `for_client`, its reset is a failure
  /// too.
  Task<Io> read_more(Instant until, Duration patience, bool for_client);

  /// Passes on what it can of the request without waiting. Returns whether anything moved, which
  /// includes that the application has taken more of what was sent earlier.
  bool upload();
  [[nodiscard]] bool is_uploading() const { return is_uploading_; }
  /// Whether the answer so far is a success for a body that its application lacks. Its client must then not
  /// get the answer's end before finish_upload() has succeeded.
  bool owes_body();
  /// Once the answer is whole. False if that body will never be delivered.
  Task<bool> finish_upload();
  /// For an upload that was cut, so that its application does not take the part that it has for the whole.
  Task<> break_off();
  /// Whether the application's host has acknowledged the request's last byte.
  bool is_delivered();
  /// Whether that host is known to have any of it.
  [[nodiscard]] bool has_begun_to_arrive() const;
  /// Whether its end has been offered for sending. The application may then have it, though its host has not
  /// said so.
  [[nodiscard]] bool may_be_whole() const { return has_offered_end_; }
  /// Whether the client had broken the request off, or let it stall, when the application gave up on it.
  [[nodiscard]] bool upload_was_cut() const { return upload_was_cut_; }
  /// Whether a long body consists of messages, of which one has gone whole. A server acts on each as it
  /// comes.
  [[nodiscard]] bool has_sent_message() const;

  Parser& answer() { return answer_; }
  /// OutcomeReader describes both. The status is 0 until a valid final head has come.
  [[nodiscard]] Outcome outcome() const { return reader_.outcome(); }
  std::optional<Head> take_late_head();

  /// Called before each wait of read_more().
  std::function<void()> before_wait;
  /// Called once if the application has said nothing for a while.
  std::function<void()> on_silence;
  /// Called once if the request is delivered well before its answer, with about the time at which it arrived.
  std::function<void(Instant)> on_delivered;
  /// Called as the application gets the request, up to `all`. That can be after the answer's head.
  std::function<void(Placed)> on_placed;
  /// Called once the end of a long body has been sent.
  std::function<void()> on_uploaded;
  /// Called at the answer's final head, with its time. Returns whether the connection may be kept.
  std::function<bool(const Head&, Instant, bool had_body)> on_answer;
  /// Called at a success over HTTP/2, with the time until which its handler may still be reading the body.
  std::function<void(Instant)> on_accepted;
  /// Called as soon as the exchange is over and has left the connection clean, with the time of the answer's
  /// head and the idle timeout that it announced. The call no longer touches the stream.
  std::function<void(Instant, std::optional<Duration>)> on_reusable;

 private:
  void add_body(std::string_view more, bool is_last);
  void take_tail();
  bool send_more();
  void on_client_trouble(Trouble trouble);
  bool has_taken_more();
  bool does_without_body();
  /// For how long the other end may do nothing.
  [[nodiscard]] Duration timeout() const;
  [[nodiscard]] bool awaits_client() const { return is_uploading_ && unsent_.empty() && !holds_tail_; }
  [[nodiscard]] bool has_body() const {
    return framing_.kind == Framing::Kind::chunked || !request_.start_of_body().empty();
  }
  void on_application_gave_up();
  [[nodiscard]] bool is_body_safe_to_leave() const;
  [[nodiscard]] bool may_read_on() const;
  [[nodiscard]] bool is_cancelled() const;
  bool is_placed();
  void report_placed();
  /// Whether an acknowledgement would call on_delivered or on_placed.
  [[nodiscard]] bool awaits_acknowledgement() const;
  /// Waits for any event, or until `next_look`, when it looks for the acknowledgement.
  Task<> watch_delivery(Instant& next_look);
  /// Has the kernel probe the server's host if `patience` is long. Returns when to call it again.
  Instant watch_host_from(Instant start, Duration patience);
  void on_final_head();
  void choose_ending();
  Io try_read();
  Io on_read(Io result);
  /// Before it gives up. `done` if anything has moved in either direction.
  Io take_last_look();
  void parse();

  Context& context_;
  Fiber& fiber_;
  Stream& application_;
  IncomingRequest& request_;

  detour::Pipe* pipe_;  // of a detour
  bool may_cancel_;
  Framing framing_;
  std::string outgoing_;
  std::string_view unsent_;  // the end of outgoing_
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t body_bytes_ = 0;  // that have been sent, or are in outgoing_
  bool holds_tail_ = false;       // while the request may yet be refused, so that it can be sent again
  bool has_offered_end_ = false;
  bool is_uploading_ = true;
  bool was_held_up_ = false;  // by the application, which is not the client's fault
  Instant last_sent_;
  Instant next_count_ = Fiber::kNever;  // of the bytes that are unacknowledged
  size_t unacknowledged_ = 0;           // at the last count
  bool watches_host_ = false;
  bool sent_whole_ = false;
  bool is_delivered_ = false;
  Asks asks_;
  bool has_continued_ = false;
  bool has_spoken_ = false;         // with a head of any kind
  bool would_be_orphaned_ = false;  // by this process's death, in place of being reset
  bool upload_was_cut_ = false;
  std::optional<Trouble> client_trouble_;

  Parser answer_;
  OutcomeReader reader_;
  int final_status_ = 0;  // until its head has come
  Instant answered_;
  bool may_reuse_ = false;
  bool is_live_ = false;
  bool is_call_ = false;  // of gRPC, whose client may wait for the status before it ends its side
  std::optional<Duration> idle_timeout_;
};

}  // namespace seawall::proxy
