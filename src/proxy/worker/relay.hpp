// Moves one request to an application and its answer to the client, with the origins' addresses hidden. It
// decides nothing about keys or the cap: it tells the request's policy what happened.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/worker/call.hpp"
#include "proxy/worker/reply.hpp"

namespace seawall::proxy {

class Relay {
 public:
  class Policy {
   public:
    /// The application's final head has come. Returns whether to keep a copy of the answer.
    virtual bool on_head(const Head& head, bool is_whole_answer) = 0;
    /// The answer is whole, or has outgrown the copy, and the client has yet to get its end. `copy` is what
    /// the client gets, if one was wanted and it fits the ledger. Not called for an answer that is cut.
    virtual void on_answer(const Answer* copy) = 0;

   protected:
    ~Policy() = default;
  };

  /// The lease holds a connection, and must outlive this.
  Relay(Context& context, const Service& service, Fiber& fiber, Pool::Lease& lease, const Sender& sender,
        IncomingRequest& request, Reply& reply);

  /// Nothing if the client has the whole answer. A trouble has a refusal only if none of it was sent.
  Task<std::optional<Trouble>> run(Policy& policy);
  /// False if the request's end was never written, so that the application cannot have had all of it.
  [[nodiscard]] bool sent_whole_request() const { return call_.sent_whole(); }

 private:
  Task<std::optional<Trouble>> relay_in_parts(Head head);
  [[nodiscard]] Viewer viewer();

  Context& context_;
  const Service& service_;
  const Sender& sender_;
  IncomingRequest& request_;
  Reply& reply_;
  Call call_;
  HeldBytes held_;
};

}  // namespace seawall::proxy
