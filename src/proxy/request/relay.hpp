// Moves one request to an application and its answer to the client, with the origins' addresses hidden. It
// decides nothing about keys or the cap: it tells the request's policy what happened.
#pragma once

#include "proxy/hiding/body_masker.hpp"
#include "proxy/hiding/range.hpp"
#include "proxy/http/request.hpp"
#include "proxy/request/paced_search.hpp"
#include "proxy/request/reply.hpp"
#include "proxy/upstream/call.hpp"
#include "proxy/worker/decoder_memory.hpp"

namespace seawall::proxy {

class Relay {
 public:
  class Policy {
   public:
    /// The end of a long body has been sent.
    virtual void on_uploaded() = 0;
    /// The application has said nothing for a while. `own_end` is the connection's, if all of the request has
    /// arrived.
    virtual void on_silence(const std::optional<Endpoint>& own_end) = 0;
    /// Its host has acknowledged all of the request. Only for a service that counts on that.
    virtual void on_delivered(Instant arrived) = 0;
    /// It has sent an interim answer, with all of the request at hand.
    virtual void on_continue() = 0;
    /// As Call::on_placed. Only with `holds_turn`.
    virtual void on_placed(Placed placed) = 0;
    /// The application's final head has come. Returns whether the ledger awaits the answer, which is then
    /// copied, and read to its end with or without a client.
    /// With `ends_at_once`, on_answer() follows without a wait. It is called again for a late head, as
    /// OutcomeReader gives one.
    virtual bool on_head(const Head& head, bool ends_at_once) = 0;
    /// Whether the client must get outcome_unknown in place of the answer with that head.
    [[nodiscard]] virtual bool withholds(const Head& head) const = 0;
    /// The answer is whole, and the client has yet to get its end. `copy` is what
    /// the client gets, if one was wanted and it fits the ledger. Not called for an answer that is cut.
    /// A success is whole only once its request has been delivered. See Call::owes_body().
    virtual void on_answer(const Answer* copy) = 0;
    /// Whether what it has heard of the answer leaves the key unused. The client then gets no more of it
    /// until await_release() has said that the key is free.
    [[nodiscard]] virtual bool frees_key() const = 0;
    virtual Task<bool> await_release() = 0;

   protected:
    ~Policy() = default;
  };

  /// The lease holds a connection, and must outlive this. With `holds_turn`, other requests wait for this
  /// one, so the application is asked to confirm the head of a long one.
  Relay(Context& context, const Service& service, Fiber& fiber, Pool::Lease& lease, const Sender& sender,
        IncomingRequest& request, Reply& reply, bool holds_turn, bool asks_to_close);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  /// Before run(), for a request whose outcome must not be lost to a server's reload. Only over HTTP/2.
  Task<> announce() { return call_.announce(lease_.time_to_hear_close()); }
  /// Nothing if the client has the whole answer. A trouble has a refusal only if none of it was sent.
  Task<std::optional<Trouble>> run(Policy& policy);
  /// Whether on_answer() has been called.
  [[nodiscard]] bool has_reported() const { return policy_ == nullptr; }
  /// Whether all of the request has arrived at the application's host.
  bool delivered_request() { return call_.is_delivered(); }
  /// Whether the answer is what the whole request got, though the application may have left a body unread
  /// that was all here. One that came before any of the request had arrived was about the idle connection.
  bool answers_whole_request() {
    const bool may_be_whole = !request_.is_long() || (call_.may_be_whole() && outcome().status >= 300);
    return call_.is_delivered() || (may_be_whole && call_.has_begun_to_arrive());
  }
  [[nodiscard]] bool has_begun_to_arrive() const { return call_.has_begun_to_arrive(); }
  /// Whether the client broke its request off, or let it stall, before the answer was whole.
  [[nodiscard]] bool upload_was_cut() const { return call_.upload_was_cut(); }
  Task<> break_off() { return call_.break_off(); }
  [[nodiscard]] bool has_sent_message() const { return call_.has_sent_message(); }
  [[nodiscard]] Outcome outcome() const { return call_.outcome(); }
  /// If the answer is withheld, the policy's copy is as it came, and may name any of these.
  [[nodiscard]] std::span<const IpAddress> unmasked_addresses() const { return unmasked_addresses_; }

 private:
  enum class Flow : std::uint8_t { goes_on, paused, whole, cut };

  /// Passes interim answers on.
  Task<std::optional<Trouble>> read_final_head();
  /// Reads on until the body's length is known, or no more may be held. False if the body was cut.
  Task<bool> read_for_length();
  Head take_head();
  void take_body();
  /// The client does not get the answer. Its request has run all the same, so the policy does.
  Task<Trouble> withhold();
  void mask_fields(std::vector<Field>& fields);
  Instant hold_until();
  bool may_hold_more(Instant began);
  /// One step of the body through the masker, after a read if it needs one. `paused` once it is past `until`.
  Task<Flow> advance(Instant until);
  void describe_changes(Head& head) const;
  Task<std::optional<Trouble>> relay_whole(Policy& policy);
  Task<std::optional<Trouble>> relay_in_parts(Policy& policy);
  /// Passes on what the client takes of the copy without a wait.
  void offer_copy();
  /// When to give up an answer that is read only for the ledger, and may have no end.
  Instant give_up_at();
  Task<std::optional<Trouble>> relay_websocket();
  /// Only the first call counts.
  void report(const Answer& answer);

  [[nodiscard]] bool has_changed() const {
    return field_masker_.has_changed() || (body_ && body_->has_changed());
  }
  /// For how long the body may pause.
  [[nodiscard]] Duration patience() const {
    return std::max(context_.application_timeout, is_live_ ? context_.idle_timeout : 0s);
  }

  Context& context_;
  const Service& service_;
  Fiber& fiber_;
  Pool::Lease& lease_;
  IncomingRequest& request_;
  Reply& reply_;
  bool holds_turn_;
  Viewer viewer_;
  TextMasker field_masker_;
  Range range_;
  Call call_;
  HeldBytes held_;
  DecoderMemory window_;
  PacedSearch search_{fiber_, request_};
  bool has_given_back_ = false;  // the lease's connection

  Policy* policy_ = nullptr;  // until it has heard of the answer's end
  Instant began_ = Clock::now();
  bool is_awaited_ = false;              // by the ledger
  bool keeps_copy_ = false;              // it also fits there
  Answer copy_;                          // of an answer in parts
  size_t passed_bytes_ = 0;              // of its body, to the client
  Instant alone_since_ = Fiber::kNever;  // no client gets any more of it
  std::optional<Answer> original_;       // while it may have to be stored unmasked
  std::vector<IpAddress> unmasked_addresses_;
  Head head_;
  bool is_live_ = false;
  bool awaits_delivery_ = false;  // before the answer may end
  bool has_cut_client_ = false;
  std::optional<BodyMasker> body_;
  BodyMasker::Step step_ = BodyMasker::Step::went_on;
};

}  // namespace seawall::proxy
