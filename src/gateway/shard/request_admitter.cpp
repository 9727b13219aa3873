#include "gateway/shard/request_admitter.hpp"

#include "gateway/shard/redirect_trace.hpp"
#include "ledger/claim/holds.hpp"
#include "proxy/keys/stored_answer.hpp"

namespace seawall::gateway {
namespace {

using proxy::Refusal;
using proxy::Verdict;

/// While its key is held, a retry of the request elsewhere gets 409.
constexpr Duration kEarlyClaimLife = 1s;
constexpr Duration kCheckPeriod = 100ms;
/// Such a wait for a permit shows that room is short, whatever other origins report.
constexpr Duration kNotableWait = 250ms;
/// One for room, and one more to the origin that must repeat a lost request.
constexpr std::uint32_t kMostHops = 2;

ledger::KeyedRequest keyed_request(std::string_view service, const proxy::Keyed& keyed, bool is_partial) {
  return {.service = service,
          .key = keyed.key,
          .account = keyed.account,
          .credential = keyed.credential,
          .method = keyed.method,
          .target = keyed.target,
          .body = keyed.body_digest,
          .host = keyed.host,
          .fields = keyed.fields,
          .edition = keyed.edition,
          .is_partial = is_partial,
          .earlier_credentials = {keyed.earlier_credentials.begin(), keyed.earlier_credentials.end()},
          .cookies = keyed.cookies,
          .may_seek_challenge = keyed.may_seek_challenge,
          .holders = keyed.holders,
          .earlier_body = keyed.earlier_body_digest};
}

bool reaches_most_gateways(node::ShardNode& node) {
  const size_t others =
      std::ranges::count_if(node.mesh().peers(config::Role::gateway), &mesh::Peer::reachable);
  return 2 * (others + 1) > node.config().gateways().size();
}

Refusal refusal_for(ledger::Verdict verdict) {
  switch (verdict) {
    case ledger::Verdict::running:
      return Refusal::key_running;
    case ledger::Verdict::outcome_lost:
      return Refusal::key_outcome_lost;
    case ledger::Verdict::answer_withheld:
    case ledger::Verdict::off_chain:
      return Refusal::key_answer_withheld;
    case ledger::Verdict::in_use:
      return Refusal::key_in_use;
    case ledger::Verdict::mismatch:
      return Refusal::key_mismatch;
    default:
      return Refusal::ledger_unavailable;
  }
}

Refusal refusal_for(admission::Decision decision) {
  switch (decision.kind) {
    case admission::Decision::Kind::slow_down:
      return Refusal::slow_down;
    case admission::Decision::Kind::busy:
      return Refusal::gateway_busy;
    case admission::Decision::Kind::no_application:
      return Refusal::no_application;
    default:
      return Refusal::over_cap;
  }
}

}  // namespace

class RequestAdmitter::Case final : public proxy::Ticket {
 public:
  explicit Case(RequestAdmitter& admitter)
      : Ticket(admitter.decided), admitter_(admitter), admission_(admitter.admission_.shard()) {}

  ~Case() override {
    if (holds_) holds_->on_none = nullptr;
    give_up();
  }

  void give_up() override {
    permit_.reset();
    free_unused_key();
    if (holds_) holds_->is_withdrawn = true;
    if (std::exchange(has_place_, false)) {
      admission_.finish(request_);
      if (admission_.waiting() > 0) admission_.schedule(Clock::now());
      --admitter_.report_.levels.at_applications;
    }
    close();
  }

  Key watch_key() override {
    if (!holds_) return Key::free;
    if (holds_->is_stuck) return Key::stuck;
    if (holds_->attempts == 0) return Key::free;
    holds_->on_none = [this] { stir(); };
    return Key::held;
  }

  void claim_early(std::string_view service, proxy::Keyed keyed) {
    service_ = service;
    keyed_ = std::move(keyed);
    is_early_ = true;
    claim();
  }

  void check_deadline(Instant now, bool can_free_keys) {
    if (now < deadline_) return;
    if (!is_open_) return drop_claim();
    if (screened_.is_refusal()) return refuse_as_screened(now);
    admitter_.watched_.erase(this);
    if (can_free_keys && admission_.is_crowded(request_.service, screened_.weight)) refuse(Refusal::over_cap);
  }

  void mark_sent(const Endpoint& application) override {
    if (permit_) permit_->mark_sent(application);
    if (claim_) claim_->mark_sent();
  }

  void report_uploaded() override {
    if (has_place_) admission_.mark_uploaded(request_);
    admission_.schedule(Clock::now());
  }

  void report_silence(const std::optional<Endpoint>& own_end) override {
    if (permit_) permit_->report_silence(own_end);
  }

  void leave_key_unused(int status) override { key_unused_by_ = status; }
  [[nodiscard]] bool leaves_key_unused() const override { return key_unused_by_.has_value(); }

  void report_delivered(Instant arrived) override {
    if (permit_) permit_->report_delivered(arrived);
  }

  void report_accepted() override {
    if (permit_) permit_->report_accepted();
  }

  void report_continued() override {
    if (!std::exchange(is_known_read_, true) && permit_) permit_->report_continued();
  }

  void report_received() override {
    is_known_read_ = true;
    if (has_place_) admission_.mark_answered(request_);
    if (permit_) permit_->report_read();
    free_unused_key();
    if (!claim_) unanswered_.unlink();
  }

  [[nodiscard]] bool is_known_read() const override { return is_known_read_; }

  std::shared_ptr<void> take_place() override {
    if (!std::exchange(has_place_, false)) return nullptr;
    --admitter_.report_.levels.at_applications;
    return {&admission_, [request = request_](admission::Shard* shard) { shard->finish(request); }};
  }

  std::function<void(bool)> report_watched() override {
    free_unused_key();
    close();
    const auto permit = std::make_shared<std::optional<admission::Permit>>(std::move(permit_));
    permit_.reset();
    return [permit](bool is_settled) {
      if (is_settled && *permit) (*permit)->settle();
      permit->reset();
    };
  }

  void report_answered(int status, std::optional<std::string> stored) override {
    report_received();
    if (stored && follows_redirect_) proxy::mark_as_followers(*stored);
    if (claim_) claim_->complete(stored, status, request_.source.value);
    if (redirect_ && stored) redirect_->set_answer(std::move(*stored));
    close();
  }

  void report_rejected() override { admitter_.admission_.shard().count_rejected(request_, screened_); }

 private:
  void consider(proxy::Query query) override {
    const Instant now = Clock::now();
    if (query.is_inherited) {
      request_ = admitter_.describe(query, now);
      admission_.occupy(request_);
      has_place_ = true;
      ++admitter_.report_.levels.at_applications;
      return decide({});
    }
    is_open_ = true;
    is_passthrough_ = query.is_passthrough;
    ++admitter_.report_.levels.requests;
    admitter_.report_.counts.later_requests += query.is_first || query.passage != nullptr ? 0 : 1;
    request_ = admitter_.describe(query, now);
    const RequestTraits traits(admitter_.trait_key_, query);
    if (request_.is_weighed()) request_.traits = traits.digests();
    if (const auto refusal = admitter_.judge(query, request_.exempt, now)) {
      screened_.is_from_bot = refusal == Refusal::blocked;
      return refuse(*refusal, screened_.is_from_bot &&
                                  admitter_.admission_.shard().count_blocked(request_, now, traits));
    }
    if (query.silent_host) silent_host_ = mesh::Address::from_number(*query.silent_host).node;
    hops_ = query.passage != nullptr ? query.passage->hops() : 0;
    const Duration ledger_lag = query.keyed ? admitter_.ledger_.lag(now) : Duration();
    const Duration lag =
        std::max({now - query.behind_since, ledger_lag, admitter_.node_.mesh().input_lag(now)});
    screened_ = admitter_.admission_.shard().screen(request_, lag, now, &traits);
    if (screened_.is_refusal()) return refuse_as_screened(now);

    if (is_early_ && (query.keyed != keyed_ || query.service != service_ || query.long_body)) drop_claim();
    if (is_early_) admitter_.watched_.erase(this);
    const bool takes_detour = screened_.kind == admission::Decision::Kind::detour;
    // The host would take a claim that is still being made for a running request, so a detour waits for it.
    if (!claiming_ && takes_detour) return take_detour(screened_);
    service_ = query.service;
    if (!query.keyed || claim_) return ask_permit();
    // One whose time is up already is admission's to judge, once its key is claimed.
    deadline_ = screened_.deadline;
    if (deadline_ > now) admitter_.watch(*this);
    if (claiming_) return;
    keyed_ = std::move(*query.keyed);
    is_partial_ = query.long_body;
    is_early_ = false;
    claim();
  }

  void refuse_as_screened(Instant now) {
    if (now >= screened_.not_before) return refuse(refusal_for(screened_), screened_.move_client);
    drop_claim();
    deadline_ = screened_.not_before;
    admitter_.watch(*this);
  }

  void claim() {
    if (!holds_) holds_ = std::make_shared<ledger::Holds>();
    ledger::KeyedRequest request = keyed_request(service_, keyed_, is_partial_);
    request.holds = holds_;
    admitter_.ledger_.claim(request, claiming_.emplace().guard([this](ledger::Decision decision) {
      claiming_.reset();
      claim_ = std::move(decision.claim);
      follows_redirect_ = decision.follows_redirect;
      is_open_ ? on_claim(std::move(decision)) : hold_early_claim();
    }));
  }

  void hold_early_claim() {
    deadline_ = Clock::now() + kEarlyClaimLife;
    if (claim_) admitter_.watch(*this);
  }

  void on_claim(ledger::Decision decision) {
    if (screened_.kind == admission::Decision::Kind::detour) return take_detour(screened_);
    // Any early verdict but a yes may be out of date by the request's turn.
    if (std::exchange(is_early_, false) && !claim_) return claim();
    if (decision.verdict == ledger::Verdict::mismatch || decision.verdict == ledger::Verdict::off_chain ||
        (decision.verdict == ledger::Verdict::in_use && keyed_.may_seek_challenge))
      return look_for_trace(decision.verdict);
    obey(std::move(decision));
  }

  [[nodiscard]] ledger::KeyedRequest under_trace_key() {
    ledger::KeyedRequest request = keyed_request(service_, keyed_, is_partial_);
    request.key = trace_key_ = keyed_.trace_key();
    return request;
  }

  // A trace only changes what a request is told. It never lets one run.
  void look_for_trace(ledger::Verdict otherwise) {
    ledger::KeyedRequest request = under_trace_key();
    request.only_looks = true;
    admitter_.ledger_.claim(request, claiming_.emplace().guard([this, otherwise](ledger::Decision decision) {
      claiming_.reset();
      if (decision.verdict == ledger::Verdict::mismatch) decision.verdict = otherwise;
      obey(std::move(decision));
    }));
  }

  void obey(ledger::Decision decision) {
    admitter_.watched_.erase(this);
    if (claim_) return ask_permit();
    admission_.withdraw(request_, screened_);
    if (decision.verdict == ledger::Verdict::run_elsewhere)
      return take_detour(admitter_.gateway_at(decision.origin), Refusal::key_outcome_lost, false);
    // Sites give new connections to the gateways that have the ledger.
    if (decision.verdict == ledger::Verdict::unavailable)
      return refuse(Refusal::ledger_unavailable, !admitter_.ledger_.available());
    if (decision.verdict != ledger::Verdict::replay) return refuse(refusal_for(decision.verdict));
    close();
    decide({.kind = Verdict::Kind::replay, .stored_answer = std::move(decision.answer)});
  }

  // A request waits for its verdict whatever its client does, so only the shard's end can take this away.
  void ask_permit() {
    const Instant now = Clock::now();
    admitter_.admission_.shard().request(
        request_, screened_,
        [this, now](admission::Decision decision) {
          screened_.lacks_room |=
              (request_.is_multiplexed || request_.guest) && Clock::now() - now >= kNotableWait;
          on_permit(decision);
        },
        now);
    admission_.schedule(now);
  }

  void on_permit(admission::Decision decision) {
    if (decision.kind == admission::Decision::Kind::detour) return take_detour(decision);
    if (decision.is_refusal()) return refuse(refusal_for(decision), decision.move_client);
    request_.granted = decision.granted;
    permit_.emplace(admitter_.admission_, request_);
    if (is_passthrough_) admitter_.admission_.on_link_admitted(request_.service);
    if (request_.kind == admission::Request::Kind::brief && !unanswered_.is_linked()) {
      unanswered_.since = screened_.screened;
      unanswered_.service = &service_;
      admitter_.unanswered_.push_back(unanswered_);
    }
    has_place_ = true;
    ++admitter_.report_.levels.at_applications;
    decide({.move_on = decision.move_client, .lacks_room = screened_.lacks_room});
  }

  void take_detour(admission::Decision decision) {
    const auto is_usable = [this](config::NodeId id) {
      return id != silent_host_ && admitter_.router_.reach(id).has_value();
    };
    std::optional<config::NodeId> host = decision.gateway;
    if (!is_usable(*host))
      host = admitter_.admission_.shard().find_other_host(request_, decision.weight, is_usable);
    take_detour(host.value_or(decision.gateway), Refusal::no_application, decision.move_client);
  }

  /// Refuses it so if that gateway is out of reach.
  void take_detour(std::optional<config::NodeId> gateway, Refusal otherwise, bool move_on) {
    const auto host = gateway && hops_ < kMostHops ? admitter_.router_.reach(*gateway) : std::nullopt;
    if (!host) return refuse(otherwise, true);
    Verdict::Detour detour{host->address};
    detour.frees_key = claim_.has_value();
    detour.passage.set_hops(hops_ + 1);
    detour.passage.set_weight(screened_.weight);
    detour.passage.set_spent_ms(
        (admission::kLongWait - (screened_.deadline - Clock::now()) + host->round_trip) / 1ms);
    ++admitter_.report_.counts.detours;
    close();  // which frees its key for the host
    decide({.kind = Verdict::Kind::detour,
            .detour = std::move(detour),
            .move_on = move_on,
            .lacks_room = screened_.lacks_room});
  }

  void refuse(Refusal refusal, bool move_on = false) {
    close();
    decide({.kind = Verdict::Kind::refuse,
            .refusal = refusal,
            .move_on = move_on,
            .from_bot = screened_.is_from_bot,
            .lacks_room = screened_.lacks_room});
  }

  void free_unused_key() {
    if (!claim_ || !key_unused_by_) return;
    if (ledger::sends_elsewhere(key_unused_by_)) redirect_.emplace(admitter_.ledger_, under_trace_key());
    claim_->mark_unsent();
    claim_.reset();
  }

  /// One that is still being made is released when it comes.
  void drop_claim() {
    claim_.reset();
    claiming_.reset();
    admitter_.watched_.erase(this);
  }

  void close() {
    unanswered_.unlink();
    drop_claim();
    redirect_.reset();
    if (std::exchange(is_open_, false)) --admitter_.report_.levels.requests;
  }

  RequestAdmitter& admitter_;
  admission::TimedShard& admission_;
  bool is_open_ = false;  ///< From the question to the end of the answer.
  admission::Request request_;
  admission::Decision screened_;
  std::uint32_t hops_ = 0;
  std::optional<config::NodeId> silent_host_;
  bool is_passthrough_ = false;

  std::string service_;
  proxy::Keyed keyed_;
  std::string trace_key_;  // only once it is needed
  bool is_partial_ = false;
  bool is_early_ = false;
  std::shared_ptr<ledger::Holds> holds_;  ///< From its first claim.
  std::optional<Lifetime> claiming_;
  std::optional<ledger::Claim> claim_;
  bool follows_redirect_ = false;
  Instant deadline_;
  std::optional<int> key_unused_by_;  ///< An answer's status.
  std::optional<RedirectTrace> redirect_;

  std::optional<admission::Permit> permit_;
  Unanswered unanswered_;
  bool has_place_ = false;
  bool is_known_read_ = false;
};

RequestAdmitter::RequestAdmitter(node::ShardNode& node, admission::ShardEnd& admission,
                                 ledger::ShardEnd& ledger, const detour::Router& router,
                                 IsProtected is_protected, ShardReport& report)
    : node_(node),
      admission_(admission),
      ledger_(ledger),
      router_(router),
      is_protected_(std::move(is_protected)),
      report_(report),
      deadlines_(node.loop(), [this](Instant now) { check_deadlines(now, reaches_most_gateways(node_)); }) {}

std::unique_ptr<proxy::Ticket> RequestAdmitter::new_ticket() {
  return std::make_unique<Case>(*this);
}

std::unique_ptr<proxy::Ticket> RequestAdmitter::claim_early(std::string_view service, proxy::Keyed keyed) {
  if (!admission_.shard().has_room(admission_.number_of(service))) return nullptr;
  auto early = std::make_unique<Case>(*this);
  early->claim_early(service, std::move(keyed));
  return early;
}

// It was of no more use to its client than one that a rule has dropped, and counts like that.
Verdict RequestAdmitter::judge_own(const proxy::Query& query) {
  const Instant now = Clock::now();
  admission::Request request = describe(query, now);
  Verdict verdict;
  if (const auto refusal = judge(query, request.exempt, now))
    verdict = {.kind = Verdict::Kind::refuse, .refusal = *refusal, .from_bot = refusal == Refusal::blocked};
  if (!request.is_weighed()) return verdict;
  const RequestTraits traits(trait_key_, query);
  request.traits = traits.digests();
  verdict.move_on = admission_.shard().count_blocked(request, now, traits);
  return verdict;
}

admission::Request RequestAdmitter::describe(const proxy::Query& query, Instant now) const {
  using Kind = admission::Request::Kind;
  const bool is_guest = query.passage != nullptr;
  // It has waited in the tunnel's socket and for its turn.
  const Duration behind = node_.mesh().input_lag(now) + std::max(now - query.behind_since, Duration());
  return {.source = admission_.source_for(query.client, now),
          .service = admission_.number_of(query.service),
          .route = query.route,
          .kind = query.long_body  ? Kind::upload
                  : query.may_last ? Kind::lasting
                                   : Kind::brief,
          .first = query.is_first,
          // A client with a certificate is never taken for a flooder.
          .eager = query.eager && !query.certified,
          .follows_refusal = query.follows_refusal,
          .exempt = is_protected_(query.client),
          .is_multiplexed = query.head != nullptr && query.head->version == 20,
          .peak_streams = query.peak_streams,
          .streams_behind = query.backlog.behind,
          .follows_shortage = query.backlog.lacked_room,
          .may_detour = !is_guest && !query.is_passthrough,
          .found_no_application = query.found_no_application,
          .refused_by = query.refused_by ? std::optional(mesh::Address::from_number(*query.refused_by).node)
                                         : std::nullopt,
          .stays_home = query.stays_home,
          .spent = behind + query.held + query.waited + (is_guest ? query.passage->spent_ms() : 0) * 1ms,
          .waited_for_turn = query.backlog.waited,
          .guest = is_guest ? std::optional<admission::Weight>(query.passage->weight()) : std::nullopt};
}

std::optional<config::NodeId> RequestAdmitter::gateway_at(std::string_view origin) const {
  const config::Origin* found = node_.config().find_origin(origin);
  for (size_t i = 0; found != nullptr && i < found->gateways.size(); ++i) {
    const config::NodeId id = found->gateways[(node_.id().index + i) % found->gateways.size()].id;
    if (router_.reach(id)) return id;
  }
  return std::nullopt;
}

ServiceLevels RequestAdmitter::count_unanswered(Instant now) const {
  ServiceLevels counts;
  for (const Unanswered& each : unanswered_) {
    if (now - each.since < 5s) break;
    ++counts[stable_hash(*each.service)];
  }
  return counts;
}

void RequestAdmitter::watch(Case& waiting) {
  if (watched_.empty()) deadlines_.set_no_later_than(Clock::now() + kCheckPeriod);
  watched_.insert(&waiting);
}

std::string RequestAdmitter::account_of(std::string_view credential) const {
  return RequestTraits(trait_key_, {.credential = credential}).text_of(admission::Trait::credential);
}

std::string_view RequestAdmitter::name_of_site(std::uint32_t site) const {
  const config::Member* member = node_.config().find_member({site});
  return member != nullptr ? std::string_view(member->name) : "";
}

void RequestAdmitter::check_deadlines(Instant now, bool can_free_keys) {
  for (auto next = watched_.begin(); next != watched_.end();) (*next++)->check_deadline(now, can_free_keys);
  if (!watched_.empty()) deadlines_.set(Clock::now() + kCheckPeriod);
}

}  // namespace seawall::gateway
