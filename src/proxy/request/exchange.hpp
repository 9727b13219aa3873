// One request and its answer: read it, ask for its admission, then refuse it, replay it, or pass it on
// to an application or another origin. It knows nothing of how the client frames them.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/request/history.hpp"
#include "proxy/request/relay.hpp"
#include "proxy/worker/work.hpp"

namespace seawall::proxy {

class Exchange final : Relay::Policy {
 public:
  enum class Phase : std::uint8_t {
    reading,
    waiting,    ///< For the verdict or the application, with the request whole.
    answering,  ///< With a known length.
    streaming,
  };

  /// `service` is where the newest version is kept. A request gets the one that holds when it has been read.
  /// Without TLS, its Host may put another service there.
  Exchange(Context& context, std::shared_ptr<Service>& service, Fiber& fiber, IncomingRequest& request,
           Reply& reply, Sender sender, History history);

  Task<Next> run();
  [[nodiscard]] Phase phase();
  /// The connection ends after this answer.
  void make_last() { reply_.end_with(reply_.next().value_or(Ending::finished)); }
  /// As ClientConnection::work().
  [[nodiscard]] Work work(Instant begun_before);
  [[nodiscard]] bool was_refused() const { return refusal_.has_value(); }
  [[nodiscard]] bool was_admitted() const { return was_asked_ && !refusal_; }
  [[nodiscard]] bool was_refused_for_room() const { return refusal_ && is_for_room(*refusal_); }
  /// Whether the silent host of a detour may yet run it, whatever its client has been told.
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }
  /// Whether a refusal would have closed the connection, but for the requests behind it.
  [[nodiscard]] bool owes_move() const { return refusal_ && reply_.moves_on(); }
  /// The 503, if this request had to wait for it.
  [[nodiscard]] std::optional<Refusal> waited_in_vain() const { return waited_in_vain_; }

 private:
  [[nodiscard]] bool is_guest() const { return history_.passage != nullptr; }
  /// Here or on a detour, from the question until the answer has gone to the ledger.
  [[nodiscard]] bool holds_claim() const;

  Task<Next> serve();
  void count();
  void note_result(Outcome outcome, const std::optional<Trouble>& trouble);
  void log(Next next);
  Task<std::optional<Trouble>> read_request();
  std::optional<Trouble> check_host();
  Task<> await_turn();
  void pass_turn(Placed placed = Placed::all);
  Task<std::optional<Trouble>> await_acknowledgement();
  Query describe(Duration waited, bool found_no_application);
  /// For a bad key, or the last hop.
  Task<Next> answer_alone();
  void ask(Duration waited = {}, bool found_no_application = false);
  Task<Next> obey_verdict();
  Task<Next> answer_repeat(const std::string& stored_bytes);
  Task<Next> forward();
  Task<Next> take_detour(Verdict::Detour route);
  /// After its stream was refused, with its head still here.
  Task<Next> take_back(bool is_too_large);
  Task<Next> ask_again(bool found_no_application);
  void abandon(Pool::Lease lease, bool is_delivered);
  void on_uploaded() override {
    if (ticket_) ticket_->report_uploaded();
  }
  void on_silence(const std::optional<Endpoint>& own_end) override { ticket_->report_silence(own_end); }
  void on_delivered(Instant arrived) override { ticket_->report_delivered(arrived); }
  void on_continue() override { ticket_->report_continued(); }
  void on_placed(Placed placed) override { pass_turn(placed); }
  bool on_head(const Head& head, bool ends_at_once) override;
  [[nodiscard]] bool withholds(const Head& head) const override;
  void on_answer(const Answer* copy) override;
  [[nodiscard]] bool frees_key() const override { return ticket_ && ticket_->leaves_key_unused(); }
  Task<bool> await_release() override { return ticket_->await_release(fiber_); }
  /// For a refusal that came after the question.
  Task<Next> refuse_after_wait(Trouble trouble);
  Task<Next> refuse(Trouble trouble);

  Context& context_;
  std::shared_ptr<Service>& newest_service_;
  std::shared_ptr<Service> service_;
  Fiber& fiber_;
  Sender sender_;
  History history_;
  IncomingRequest& request_;
  std::unique_ptr<Ticket> ticket_;  // null once the request has been given up
  Reply& reply_;
  Instant asked_;
  bool held_back_ = false;
  std::optional<std::uint64_t> refused_by_;  // the host of its last detour
  std::optional<std::uint64_t> silent_host_;
  bool stays_home_ = false;
  SentFields sent_fields_;
  bool has_bad_key_ = false;
  bool is_last_hop_ = false;
  bool is_call_ = false;  // of gRPC
  int refused_streams_ = 0;
  bool is_in_doubt_ = false;   // a silent host may yet run it, so no refusal can say that it will not run
  bool keyed_ = false;         // until the application declines
  bool leaves_trace_ = false;  // its answer is a redirect that declines
  std::string key_;
  Relay* relay_ = nullptr;  // while it runs
  int status_ = 0;          // of the application's Outcome
  Outcome result_;          // of what the client got
  std::optional<Refusal> refusal_;
  bool is_counted_ = false;  // it is a valid request of this gateway's own client
  bool from_bot_ = false;
  bool was_asked_ = false;
  std::optional<Refusal> waited_in_vain_;

  // For the access log.
  std::string_view outcome_;
  std::optional<Endpoint> application_;
  Instant decided_;
  Instant sent_;
};

}  // namespace seawall::proxy
