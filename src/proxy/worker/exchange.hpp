// One request and its answer: read it, ask the main process, then refuse it, replay it or pass it on.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/worker/call.hpp"
#include "proxy/worker/lookahead.hpp"

namespace seawall::proxy {

class Exchange {
 public:
  /// How the connection ends, or nothing if it can take another request.
  using Next = std::optional<Ending>;

  /// What the connection's past says about this request.
  struct History {
    bool is_first = false;
    Manner manner = Manner::ordinary;
    /// It has already waited, behind a request that waited in vain and got this.
    std::optional<Refusal> waited_behind;
    bool follows_refusal = false;
    bool owes_move = false;
  };

  Exchange(Context& context, std::shared_ptr<Service> service, Fiber& fiber, Stream& client,
           const IpAddress& client_address, History history, std::unique_ptr<Lookahead>& lookahead);

  Task<Next> run();
  [[nodiscard]] bool told_to_slow_down() const { return outcome_ == to_string(Refusal::slow_down); }
  [[nodiscard]] bool was_refused() const { return refused_; }
  /// Whether a refusal would have closed the connection, but for the requests behind it.
  [[nodiscard]] bool owes_move() const { return refused_ && move_on_; }
  /// The 503, if this request had to wait for it.
  [[nodiscard]] std::optional<Refusal> waited_in_vain() const { return waited_in_vain_; }

 private:
  Task<Next> serve();
  Task<std::optional<Trouble>> read_request();
  Task<std::optional<Trouble>> await_acknowledgement();
  void ask();
  void look_ahead();
  Task<Next> replay(const std::string& stored_bytes);
  Task<Next> forward();
  Task<Next> relay(Call& call);
  Task<Next> relay_in_parts(Call& call, Head head);
  Task<Next> refuse(Trouble trouble);
  Task<Next> send_whole(Answer answer);

  [[nodiscard]] Viewer viewer();
  std::optional<std::string> for_ledger(const Answer& answer);
  /// Decides whether the connection stays open, and says so in the head.
  void settle_connection(Head& head);
  Task<Next> send(std::string_view bytes, Duration patience);

  Context& context_;
  std::shared_ptr<Service> service_;
  Fiber& fiber_;
  Stream& client_;
  Sender sender_;
  History history_;
  std::unique_ptr<Lookahead>& lookahead_;  // the connection's, while it has requests queued
  Instant began_ = Clock::now();
  IncomingRequest request_;
  Ticket ticket_;
  HeldBytes held_answer_;
  bool keyed_ = false;
  std::string key_;
  bool move_on_ = history_.owes_move;
  bool refused_ = false;
  std::optional<Refusal> waited_in_vain_;
  Next next_;

  std::string_view outcome_;
  int status_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace seawall::proxy
