// The application's side of one request: sending it, once, and reading the answer. Both go on at the same
// time, since an application may begin to answer before it has read the request.
#pragma once

#include "proxy/worker/incoming_request.hpp"

namespace seawall::proxy {

class Call {
 public:
  /// `application` may be the pipe to another gateway.
  Call(Context& context, Fiber& fiber, Stream& application, IncomingRequest& request);

  /// Reads the answer's next head, which may be an interim one.
  Task<std::optional<Trouble>> read_head();
  /// Adds to the answer's body, or completes it. `blocked` if nothing came by `until`, and `failed` if the
  /// answer was cut or nothing moved for as long as `patience`. With `for_client`, its reset is a failure
  /// too.
  Task<Io> read_more(Instant until, Duration patience, bool for_client);

  /// Passes on what it can of the request without waiting. Returns whether anything moved.
  bool upload();
  [[nodiscard]] bool is_uploading() const { return is_uploading_; }
  /// For an application that has answered and reads on.
  Task<> finish_upload();
  [[nodiscard]] bool sent_whole() const { return sent_whole_; }
  [[nodiscard]] bool upload_was_cut() const { return upload_was_cut_; }

  Parser& answer() { return answer_; }

  /// Called when the last byte of the request has been written, and again until it has arrived if it is lost.
  std::function<void()> on_written;
  /// Called as soon as the exchange is over and has left the connection clean, with the idle timeout that the
  /// application announced. The call no longer touches the stream.
  std::function<void(std::optional<Duration>)> on_reusable;

 private:
  void take_tail();
  void check_arrival();
  Io try_read();
  void parse();

  Context& context_;
  Fiber& fiber_;
  Stream& application_;
  IncomingRequest& request_;

  Framing framing_;
  std::string outgoing_;
  std::string_view unsent_;  // the end of outgoing_
  bool is_uploading_ = true;
  bool was_held_up_ = false;  // by the application, which is not the client's fault
  Instant next_check_ = Instant::max();
  bool was_lost_ = false;
  bool sent_whole_ = false;
  bool upload_was_cut_ = false;
  std::optional<Trouble> client_trouble_;

  Parser answer_;
  bool has_final_head_ = false;
  std::optional<Duration> idle_timeout_;
};

}  // namespace seawall::proxy
