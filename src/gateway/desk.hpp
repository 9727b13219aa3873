// Rules on each request that a worker wants to send: admission screens it, the ledger claims its key if it
// has one, and admission gives it a permit. The desk holds what it got until the worker reports, or dies. For
// a request that takes a detour it holds nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <queue>

#include "admission/admission.hpp"
#include "gateway/detours.hpp"
#include "gateway/redirect_trace.hpp"
#include "ledger/ledger.hpp"
#include "proxy/crew.hpp"
#include "proxy/limbo.hpp"

namespace seawall::gateway {

class Desk {
 public:
  /// Gives the next message to a worker, or null if it has died.
  using Outbox = std::function<proxy::wire::ToWorker*(proxy::WorkerId)>;

  Desk(Loop& loop, admission::Admission& admission, ledger::Ledger& ledger, proxy::Limbo& limbo,
       Detours& detours, Outbox outbox);

  void on_question(proxy::WorkerId worker, const proxy::wire::Question& question,
                   const admission::Request& request);
  /// Claims the key of a request that will soon be asked about, and holds it for a second at most.
  void on_forecast(proxy::WorkerId worker, const proxy::wire::Question& forecast);
  /// Refuses excess requests whose time is up while their keys are still being claimed, if `can_free_keys`.
  void tick(Instant now, bool can_free_keys);
  void on_report(proxy::WorkerId worker, const proxy::wire::Report& report);
  void on_silence(proxy::WorkerId worker, const proxy::wire::Silence& silence);
  void on_ended(proxy::WorkerId worker, std::uint64_t ticket) { places_.erase(CaseId(worker, ticket)); }
  void on_uploaded(proxy::WorkerId worker, std::uint64_t ticket);
  /// Any of its requests may have arrived, or may yet.
  void on_death(proxy::WorkerId worker);

  /// Of the requests that are not known to have been read.
  [[nodiscard]] proxy::WeakPermits permits() const;
  /// False while keyed requests would fare better at another gateway.
  [[nodiscard]] bool can_claim() const { return ledger_.available(); }
  /// Requests that have been asked about and have not ended.
  [[nodiscard]] size_t in_flight() const { return cases_.size(); }
  /// Requests that an application is working on, streams included.
  [[nodiscard]] size_t at_applications() const { return places_.size(); }

 private:
  using CaseId = std::pair<proxy::WorkerId, std::uint64_t>;

  struct Case {
    admission::Request request;
    admission::Decision screened;
    std::uint32_t hops = 0;
    bool is_claiming = false;
    std::optional<ledger::Claim> claim;
    std::shared_ptr<admission::Permit> permit;  ///< Until the request is known to have been read.
    /// The request under its `trace_key`, if it is keyed.
    std::unique_ptr<proxy::wire::Question> trace;
    std::unique_ptr<RedirectTrace> redirect;
  };

  using Deadline = std::pair<Instant, CaseId>;

  struct Forecast {
    proxy::wire::Question foretold;
    std::optional<ledger::Claim> claim;
    std::optional<proxy::wire::Question> question;  ///< If it came before the ledger's verdict.
  };

  void claim(CaseId id, const proxy::wire::Question& question);
  void look_for_trace(CaseId id, const proxy::wire::Question& trace, ledger::Verdict otherwise);
  void on_early_claim(CaseId id, ledger::Decision decision);
  void on_claim(CaseId id, ledger::Decision decision);
  void ask_permit(CaseId id, const Case& open_case);
  void on_permit(CaseId id, admission::Decision decision, admission::Grant grant);
  /// Refuses it so if that gateway is out of reach.
  void detour(CaseId id, std::optional<config::NodeId> gateway, proxy::Refusal otherwise, bool move_on);
  void detour(CaseId id, admission::Decision decision);
  void refuse(CaseId id, proxy::Refusal refusal, bool move_on = false);
  proxy::wire::Ruling& rule(CaseId id);
  void release_continued(Instant now);

  admission::Admission& admission_;
  ledger::Ledger& ledger_;
  proxy::Limbo& limbo_;
  Detours& detours_;
  Outbox outbox_;
  absl::flat_hash_map<CaseId, Case> cases_;                                // only those of live workers
  absl::flat_hash_map<CaseId, std::unique_ptr<admission::Place>> places_;  // a stream's outlasts its case
  absl::flat_hash_map<CaseId, Forecast> forecasts_;
  std::deque<Deadline> forecast_deadlines_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> claim_deadlines_;
  absl::flat_hash_map<CaseId, proxy::SharedPermit> watched_;  // of requests that were given up unread
  std::deque<Deadline> continued_;
  Timer next_continued_;
  Lifetime lifetime_;
};

}  // namespace seawall::gateway
