#include "node/call_queue.hpp"

namespace seawall::node {
namespace {

/// Reads may take this long before the loop has a rest.
constexpr Duration kCredit = 10ms;
constexpr Duration kLongestWait = 10s;

http::Response too_many() {
  return http::Response::error(429, "too many of your reads are waiting; try again shortly");
}

}  // namespace

CallQueue::CallQueue(Loop& loop, const http::Router& router)
    : router_(router), next_run_(loop, [this](Instant now) { run(now); }) {}

void CallQueue::dispatch(const http::Request& request, const http::Respond& respond) {
  if (request.method != "GET") return router_.dispatch(request, respond);
  const Instant now = Clock::now();
  const http::Request without_body{request.method, request.path,     request.query, "",
                                   request.user,   request.may_write};
  if (!reads_.push({request.user, without_body, respond, now + kLongestWait})) return respond(too_many());
  next_run_.set_no_later_than(std::max(now, paid_off_ - kCredit));
}

void CallQueue::run(Instant now) {
  while (!reads_.empty() && paid_off_ <= now + kCredit) {
    const Read read = reads_.pop();
    now > read.deadline ? read.respond(too_many()) : router_.dispatch(read.request, read.respond);
    const Instant began = std::exchange(now, Clock::now());
    // A pause of the process is no reason for a long rest.
    paid_off_ = std::max(paid_off_, began) + 2 * std::min<Duration>(now - began, 1s);
  }
  if (!reads_.empty()) next_run_.set(paid_off_);
}

}  // namespace seawall::node
