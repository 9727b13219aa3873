// One request and its answer: read it, ask the main process, then refuse it, replay it, or pass it on
// to an application or another origin.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/worker/lookahead.hpp"
#include "proxy/worker/relay.hpp"

namespace seawall::proxy {

class Exchange final : Relay::Policy {
 public:
  /// What the connection's past says about this request.
  struct History {
    bool is_first = false;
    bool eager = false;  ///< It came the moment that the client had the last answer.
    /// It has already waited, behind a request that waited in vain and got this.
    std::optional<Refusal> waited_behind;
    bool follows_refusal = false;
    bool owes_move = false;
    bool follows_shortage = false;  ///< That refusal was for lack of room, and told its client to wait.
    /// For a guest, which its home has prepared and will answer if it is refused.
    const detour::wire::Passage* passage = nullptr;
  };

  enum class Phase : std::uint8_t {
    reading,
    waiting,    ///< For the ruling or the application, with the request whole.
    answering,  ///< With a known length.
    streaming,
  };

  /// `service` is where the newest version is kept. A request gets the one that holds when it has been read.
  Exchange(Context& context, const std::shared_ptr<Service>& service, Fiber& fiber, Stream& client,
           Sender sender, History history, std::unique_ptr<Lookahead>& lookahead);

  Task<Next> run();
  [[nodiscard]] Phase phase();
  /// The connection ends after this answer.
  void make_last() { reply_.end_with(reply_.next().value_or(Ending::finished)); }
  [[nodiscard]] bool waits_for_reader() const { return reply_.is_blocked(); }
  /// Whether a drain should wait for it. An event stream always has bytes on their way, and never ends.
  [[nodiscard]] bool holds_drain() {
    return phase() != Phase::streaming || !reply_.is_endless() || waits_for_reader();
  }
  [[nodiscard]] bool was_refused() const { return refusal_.has_value(); }
  /// As against an answer that says what is wrong with the request or its key.
  [[nodiscard]] bool was_refused_for_room() const;
  /// Whether a refusal would have closed the connection, but for the requests behind it.
  [[nodiscard]] bool owes_move() const { return refusal_ && reply_.moves_on(); }
  /// The 503, if this request had to wait for it.
  [[nodiscard]] std::optional<Refusal> waited_in_vain() const { return waited_in_vain_; }

 private:
  [[nodiscard]] bool is_guest() const { return history_.passage != nullptr; }

  Task<Next> serve();
  Task<std::optional<Trouble>> read_request();
  Task<std::optional<Trouble>> await_acknowledgement();
  wire::Question& ask();
  Task<Next> obey_ruling();
  void look_ahead();
  Task<Next> answer_repeat(const std::string& stored_bytes);
  Task<Next> forward();
  Task<Next> take_detour(const wire::Ruling::Detour& ruling);
  Task<Next> ask_again(bool found_no_application);
  void abandon(Pool::Lease lease, bool is_delivered);
  void on_uploaded() override { ticket_.report_uploaded(); }
  void on_silence(const std::optional<Endpoint>& own_end) override { ticket_.report_silence(own_end); }
  void on_continue() override { ticket_.report_continued(); }
  bool on_head(const Head& head, bool ends_at_once) override;
  [[nodiscard]] bool withholds(const Head& head) const override;
  void on_answer(const Answer* copy) override;
  /// For a refusal that came after the question.
  Task<Next> refuse_after_wait(Trouble trouble);
  Task<Next> refuse(Trouble trouble);

  Context& context_;
  const std::shared_ptr<Service>& newest_service_;
  std::shared_ptr<Service> service_;
  Fiber& fiber_;
  Stream& client_;
  Sender sender_;
  History history_;
  std::unique_ptr<Lookahead>& lookahead_;  // the connection's, while it has requests queued
  Instant began_ = Clock::now();
  IncomingRequest request_;
  Ticket ticket_;
  Reply reply_;
  Instant asked_;
  std::optional<std::uint32_t> refused_by_;  // the host of its first detour
  bool held_back_ = false;
  bool has_bad_key_ = false;
  bool is_in_doubt_ = false;   // a silent host may yet run it, so no refusal can say that it will not run
  bool keyed_ = false;         // until the application declines
  bool leaves_trace_ = false;  // its answer is a redirect that declines
  std::string key_;
  Relay* relay_ = nullptr;  // while it runs
  int status_ = 0;          // of the application's answer
  std::optional<Refusal> refusal_;
  std::optional<Refusal> waited_in_vain_;

  std::string_view outcome_;
};

}  // namespace seawall::proxy
