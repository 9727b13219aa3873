// Has the keys of pipelined requests claimed while the one before them waits for its own claim. They still
// run one at a time and in order, but they share one round trip to the ledger's voters.
#pragma once

#include <deque>

#include "proxy/http/request.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class Lookahead {
 public:
  explicit Lookahead(Context& context) : context_(context) {}

  /// `input` is what has arrived behind the request that is waiting, whose key is `key`.
  void scan(std::string_view input, std::string_view key, const Service& service, const Sender& sender);
  /// Call it for each request that is read. Gives the ticket that has its claim, if any has.
  std::unique_ptr<Ticket> pop();
  [[nodiscard]] bool empty() const { return seen_.empty(); }

 private:
  struct Seen {
    size_t bytes = 0;
    std::string key;
    std::unique_ptr<Ticket> ticket;
  };

  Context& context_;
  std::deque<Seen> seen_;
};

}  // namespace seawall::proxy
