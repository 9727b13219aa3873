// The application's side of one request: sending it, once, and reading the answer.
#pragma once

#include "proxy/worker/incoming_request.hpp"

namespace seawall::proxy {

class Call {
 public:
  /// The lease holds a connection, and must outlive this.
  Call(Context& context, Fiber& fiber, Pool::Lease& lease, IncomingRequest& request);

  /// Sends the request and reads the head of its answer. After any trouble the request may have arrived.
  Task<std::optional<Trouble>> send_and_read_head();
  /// Adds to the answer's body, or completes it. False if the answer was cut.
  Task<bool> read_more();
  /// Call once the answer is whole. Keeps the connection for another request if it is in a clean state.
  void finish();

  Parser& answer() { return answer_; }
  [[nodiscard]] bool sent_whole() const { return sent_whole_; }

 private:
  Task<std::optional<Trouble>> send_request();
  /// Parses what has arrived, skipping interim answers.
  void parse();
  /// Whether the application has answered or hung up, which ends an upload early.
  bool interrupted();

  Context& context_;
  Fiber& fiber_;
  Pool::Lease& lease_;
  Stream& application_;
  IncomingRequest& request_;
  Parser answer_;
  std::optional<Duration> idle_timeout_;
  bool sent_whole_ = false;
  int interim_answers_ = 0;
};

}  // namespace seawall::proxy
